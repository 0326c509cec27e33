//! Lets a paid call's response leave in a resumed stream only if that call is charged.
//!
//! A gateway that ends during a call leaves it uncharged, but the server may go on and keep the
//! response. So the call's alias holds a ticket, by which any instance finds the call again. A server
//! may write the id after the result, so each event is held until it is whole.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures_util::stream::try_unfold;
use http_body_util::{BodyExt, StreamBody};
use hyper::{Method, body::Frame, header::HeaderValue, http::request::Parts};
use meterline_orders::{CallId, Command, Verdict};
use meterline_protocol::{Amount, PublicKey, SecretKey, encode};
use sha2::{Digest, Sha256};
use tokio::time::sleep;

use super::{
    Gate, call_alias::IdRestorer, call_end::MAX_STORE_DELAY, charge::FundedCall, lines::Answer,
    routes::Price, tool_call::SESSION, tool_notes::News,
};
use crate::{
    billing::{AnswerReader, Message, RpcError, Said},
    http::{Body, BodyError},
};

/// This outlasts a failover of the store.
const MAX_TRIES: usize = 30;
/// A response has one, but its tool may repeat others.
const MAX_TICKETS: usize = 8;
/// How often a silent stream looks whether the gateway is stopping.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// A tool may repeat what its caller wrote, so nobody must be able to make a ticket for another's call.
pub struct TicketKey(Vec<u8>);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Ticket {
    signer: PublicKey,
    call: CallId,
    price: Amount,
    has_free_errors: bool,
}

impl Ticket {
    pub fn new(funds: &FundedCall, message: &Message) -> Self {
        let (signer, call) = (funds.running.signer(), funds.running.id());
        Self { signer, call, price: funds.funded(), has_free_errors: message.has_free_errors }
    }
}

impl TicketKey {
    /// All of a provider's instances have the same one.
    pub fn new(hot_key: &SecretKey) -> Self {
        Self(encode(&hot_key.sign(b"the key of tool calls' tickets")))
    }

    pub fn seal(&self, ticket: Ticket) -> Vec<u8> {
        let bytes = encode(&ticket);
        [&bytes[..], &Sha256::digest([&self.0[..], &bytes].concat())[..8]].concat()
    }

    /// Also says whether it has this key's seal. One from before a change of the hot key has not.
    fn open(&self, sealed: &[u8]) -> Option<(Ticket, bool)> {
        Ticket::deserialize(&mut &*sealed).ok().map(|it| (it, self.seal(it) == sealed))
    }
}

impl Gate {
    /// Whether it resumes a stream, or may reply to a running tool. A gateway that is stopping serves those.
    pub(super) fn continues_a_tool_call(&self, head: &Parts) -> bool {
        let resumes = head.method == Method::GET && head.headers.contains_key("last-event-id");
        let may_reply = !head.headers.contains_key(crate::x402::SIGNATURE)
            && head.headers.get(SESSION).is_some_and(|it| !self.tools.in_session(it).is_empty());
        let catalogs = self.catalogs.read();
        let route = catalogs.current.routes.find(&head.method, head.uri.path()).ok().flatten();
        (resumes || may_reply) && route.is_some_and(|it| matches!(it.price, Price::PerTool(_)))
    }

    /// `answer` is the stream of events that a `GET` has opened.
    pub(super) fn guard_results(
        self: &Arc<Self>,
        answer: Answer,
        session: Option<HeaderValue>,
    ) -> Body {
        let (gate, reader, unread) = (self.clone(), AnswerReader::new(true), Bytes::new());
        let next = |mut stream: SessionStream| async move {
            Ok(stream.next_event().await?.map(|event| (Frame::data(event), stream)))
        };
        StreamBody::new(try_unfold(SessionStream { gate, answer, session, reader, unread }, next))
            .boxed_unsync()
    }

    /// Charges a call that was interrupted, if it still can. Returns whether the call is paid for.
    async fn charge_resumed(
        &self,
        Ticket { signer, call, price, .. }: Ticket,
        is_sealed: bool,
    ) -> Result<bool, BodyError> {
        let _place = self.open_requests.take(signer).ok_or("too many requests are under way")?;
        let run = async |command: Command| {
            for _ in 0..MAX_TRIES {
                match self.instance.keeper.orders().run(signer, command.clone(), None).await {
                    Ok(reply) => return Ok(reply),
                    Err(_) => sleep(MAX_STORE_DELAY).await,
                }
            }
            Err("the store is away")
        };
        let is_free = |verdict: &Verdict| matches!(verdict, Verdict::Closed { closed, .. } if closed.charge == Amount::ZERO);
        let known = run(Command::Read { call }).await?;
        if !is_sealed || (is_free(&known.verdict) && known.standing.credit < price) {
            return Ok(!is_free(&known.verdict));
        }
        Ok(!is_free(&run(Command::Checkpoint { call, charge: price }).await?.verdict))
    }
}

struct SessionStream {
    gate: Arc<Gate>,
    answer: Answer,
    session: Option<HeaderValue>,
    reader: AnswerReader,
    unread: Bytes,
}

impl SessionStream {
    async fn next_event(&mut self) -> Result<Option<Bytes>, BodyError> {
        let Self { gate, answer, session, reader, unread } = self;
        let (mut event, memory) = (Vec::new(), gate.fetched_answers.reserve(None));
        while event.is_empty() || reader.is_in_event {
            if unread.is_empty() {
                let frame = tokio::select! {
                    biased;
                    () = memory.evicted() => return Err("there is no memory for an event".into()),
                    frame = answer.frame() => frame,
                    // A client listens for ever, and opens its stream again at another instance.
                    () = sleep(LOOK_INTERVAL), if event.is_empty() => {
                        if gate.instance.is_stopping() && gate.tools.all().is_empty() {
                            return Ok(None);
                        }
                        continue;
                    }
                };
                let Some(frame) = frame else { return Ok(None) };
                *unread = frame?.into_data().unwrap_or_default();
            }
            let length = reader.push_one_event(unread);
            event.extend_from_slice(&unread.split_to(length));
            memory.resize(event.len());
        }
        // A tool may put its question here, and then waits for its payer.
        if let Some(session) = session.as_ref().filter(|_| std::mem::take(&mut reader.has_asked)) {
            gate.tools.in_session(session).iter().for_each(|it| it.state.lock().was_asked = true);
            gate.post(session, News::Asked).await;
        }
        let mut tickets = BTreeMap::new();
        let event = IdRestorer::default().restore_and_report(&{ event }, true, |id, sealed| {
            tickets
                .extend(gate.tickets.open(sealed).map(|it| (sealed.to_vec(), (it, id.to_vec()))));
        });
        let Some(said) = reader.response else { return Ok(Some(event)) };
        let is_first = std::mem::replace(reader, AnswerReader::new(true)).interim == 0;
        if tickets.values().any(|((_, is_sealed), _)| *is_sealed) {
            tickets.retain(|_, ((_, is_sealed), _)| *is_sealed);
        }
        if tickets.len() > MAX_TICKETS {
            return Err("a response names too many calls".into());
        }
        for ((ticket, is_sealed), id) in tickets.into_values() {
            let is_free =
                said == Said::Refusal || (said == Said::ToolError && ticket.has_free_errors);
            if !(is_free && is_first || gate.charge_resumed(ticket, is_sealed).await?) {
                let why = "the call was cut off and not charged, so its response is withheld";
                let error = RpcError::new(serde_json::from_slice(&id)?, "meterline_closed", why);
                return Ok(Some(format!("data: {}\n\n", error.to_json()).into()));
            }
        }
        Ok(Some(event))
    }
}
