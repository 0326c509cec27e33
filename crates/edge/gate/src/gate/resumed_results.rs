//! Charges a tool's call when its response leaves in a stream that its client has resumed.
//!
//! A gateway that ends during a call leaves it uncharged, but the server may go on and keep the
//! response. So the call's alias holds a ticket, by which any instance finds the call again.

use std::sync::Arc;

use hyper::{Method, http::request::Parts};
use meterline_orders::{CallId, Command};
use meterline_protocol::{Amount, PublicKey, SecretKey, encode};
use sha2::{Digest, Sha256};
use tokio::time::sleep;

use super::{Gate, charge::MAX_STORE_DELAY, routes::Price, tool_call::SESSION};

/// This outlasts a failover of the store.
const MAX_TRIES: usize = 30;

/// A tool may repeat what its caller wrote, so nobody must be able to make a ticket for another's call.
pub struct TicketKey(Vec<u8>);

type Ticket = (PublicKey, CallId, [u8; 8]);

impl TicketKey {
    /// All of a provider's instances have the same one.
    pub fn new(hot_key: &SecretKey) -> Self {
        Self(encode(&hot_key.sign(b"the key of tool calls' tickets")))
    }

    pub fn ticket(&self, signer: PublicKey, call: CallId) -> Vec<u8> {
        let digest = Sha256::digest([&self.0[..], &signer.0, &call.0].concat());
        let ticket: Ticket = (signer, call, *digest.first_chunk().expect("a digest is longer"));
        encode(&ticket)
    }
}

impl Gate {
    /// Whether it resumes a stream, or may reply to a running tool. A gateway that is stopping serves those.
    pub(super) fn continues_a_tool_call(&self, head: &Parts) -> bool {
        let resumes = head.method == Method::GET && head.headers.contains_key("last-event-id");
        let may_reply = !head.headers.contains_key(crate::x402::SIGNATURE)
            && head.headers.get(SESSION).is_some_and(|it| self.aliases.has_calls_in(it));
        let catalogs = self.catalogs.read();
        let route = catalogs.current.routes.find(&head.method, head.uri.path()).ok().flatten();
        (resumes || may_reply) && route.is_some_and(|it| matches!(it.price, Price::PerTool(_)))
    }

    pub(super) fn expects_resumption(&self) -> bool {
        !self.aliases.is_empty()
            || self
                .last_left_to_resume
                .lock()
                .is_some_and(|at| at.elapsed() < self.upstream.patience)
    }

    /// It changes nothing in a call that was finished.
    pub(super) fn charge_resumed(self: &Arc<Self>, ticket: &[u8]) {
        let Ok((signer, call, _)) = borsh::from_slice::<Ticket>(ticket) else { return };
        if self.tickets.ticket(signer, call) != ticket {
            return;
        }
        let Some(place) = self.open_requests.take(signer) else { return };
        let store = self.instance.keeper.orders();
        drop(self.instance.detach(async move {
            for _ in 0..MAX_TRIES {
                let command = Command::Checkpoint { call, charge: Amount::MAX };
                if store.run(signer, command, None).await.is_ok() {
                    break;
                }
                sleep(MAX_STORE_DELAY).await;
            }
            drop(place);
        }));
    }
}
