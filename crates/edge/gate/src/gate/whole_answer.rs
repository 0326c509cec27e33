//! An answer that is all in memory, and the form in which the store keeps it for a retry.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use hyper::{HeaderMap, StatusCode, http::response::Parts};
use meterline_protocol::{Amount, encode};

use super::served::Served;
use crate::{
    http::{self, Body, Response},
    x402::Bill,
};

/// The largest body that is stored with its charge. One that waits for money is stored at any size.
/// It is more than sockets buffer, so a larger answer cannot be lost whole without the gateway seeing that.
pub const MAX_STORED_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WholeAnswer {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
    pub bill: Option<Bill>,
}

/// The body follows it. Instances of two releases may share a store, so add variants and change none.
#[derive(BorshSerialize, BorshDeserialize)]
enum StoredHead<Name = String, Value = Vec<u8>> {
    V1 { status: u16, headers: Vec<(Name, Value)>, bill_json: Vec<u8> },
}

impl WholeAnswer {
    pub fn new(head: Parts, body: Bytes) -> Self {
        Self { status: head.status, headers: head.headers, body, bill: None }
    }

    /// One of the gateway's own errors, whose body is at hand.
    pub async fn of_error(response: Response) -> Self {
        let (head, body) = response.into_parts();
        let body = http_body_util::BodyExt::collect(body).await.expect("it is in memory");
        Self::new(head, body.to_bytes())
    }

    pub fn encode(&self) -> Bytes {
        let headers = self.headers.iter();
        let mut bytes = encode(&StoredHead::V1 {
            status: self.status.as_u16(),
            headers: headers.map(|(name, value)| (name.as_str(), value.as_bytes())).collect(),
            bill_json: serde_json::to_vec(&self.bill).expect("keys are strings"),
        });
        bytes.extend_from_slice(&self.body);
        bytes.into()
    }

    pub fn decode(stored: &Bytes) -> anyhow::Result<Self> {
        let mut rest = &stored[..];
        let StoredHead::V1 { status, headers, bill_json } = <StoredHead>::deserialize(&mut rest)?;
        let header = |(name, value): (String, Vec<u8>)| Ok((name.parse()?, value.try_into()?));
        Ok(Self {
            status: status.try_into()?,
            headers: headers.into_iter().map(header).collect::<anyhow::Result<_>>()?,
            body: stored.slice_ref(rest),
            bill: serde_json::from_slice(&bill_json)?,
        })
    }

    pub fn into_served(self, charge: Amount) -> Served {
        let body = http::full(self.body.clone());
        self.into_served_with(body, charge)
    }

    /// Its head and its bill, before a body that comes in another way.
    pub fn into_served_with(self, body: Body, charge: Amount) -> Served {
        let mut response = Response::new(body);
        (*response.status_mut(), *response.headers_mut()) = (self.status, self.headers);
        Served { bill: self.bill, ..Served::new(response, charge) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::x402::Text;

    #[test]
    fn a_stored_answer_comes_back_whole() {
        let response = hyper::Response::builder().status(201).header("set-cookie", "a=1");
        let response = response.header("set-cookie", &b"b=\xe9"[..]).body(()).unwrap();
        let bill = Bill { call: None, charged: Text(Amount(7)), credit: Text(Amount(0)) };
        for body in [&b""[..], b"\xff\0work"] {
            let mut answer = WholeAnswer::new(response.clone().into_parts().0, body.into());
            answer.bill = Some(bill.clone());
            assert_eq!(WholeAnswer::decode(&answer.encode()).unwrap(), answer);
        }
    }
}
