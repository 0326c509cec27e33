//! Keeps a paid request from the API if its payer leaves while the API is still being dialled.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
};

use hyper::http::Extensions;
use meterline_protocol::Amount;

use super::{
    busy,
    charge::{Caller, FundedCall},
    served::Served,
};

/// An extension of a request, which tells that it has a connection to the API.
#[derive(Clone, Default)]
pub struct Departure(Arc<AtomicBool>);

impl Departure {
    pub fn of(request: &mut Extensions) -> Self {
        request.get_or_insert_default::<Self>().clone()
    }

    pub fn note(&self) {
        self.0.store(true, Relaxed);
    }

    /// Runs `asking`, which sends the request. After an error none of it has been sent, so the call is
    /// left for a retry to run.
    pub async fn unless_left<T>(
        self,
        caller: &Caller,
        funds: &mut FundedCall,
        mut asking: Pin<&mut impl Future<Output = T>>,
    ) -> Result<T, Served> {
        poll_fn(|context| {
            if !self.0.load(Relaxed) && caller.has_hung_up() {
                return Poll::Ready(Err(Served::new(busy("its payer has left"), Amount::ZERO)));
            }
            let answer = asking.as_mut().poll(context);
            if self.0.load(Relaxed) {
                funds.running.begin();
            }
            answer.map(Ok)
        })
        .await
    }
}
