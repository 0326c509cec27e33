//! Passes on a client's cancellation of a call, and its end of a session.
//!
//! A paid tool that its payer stops may have had its effect, and one that hangs must be free. Once
//! it is stopped, nobody can tell the two apart. So a stop waits for the tool's next message, or for
//! the call's end. Instances that share a store tell each other of the stops that they pass on.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures_util::future::join_all;
use hyper::{StatusCode, header::HeaderValue, http::request::Parts};
use meterline_keeper::Storage;
use parking_lot::Mutex;
use serde_json::Value;
use sha2::{Digest, Sha256};

use super::{Gate, busy, call_alias::Alias, tool_call::SESSION, upstream::passed_on};
use crate::{
    billing::Message,
    http::{self, Response},
};

const MEMO: &str = "stopped tools";
/// How many of the newest stops the store remembers.
const MAX_REMEMBERED: usize = 4096;
/// The most that wait to be saved. Anyone can send stops, so they share one write at a time.
const MAX_UNSAVED: usize = 256;

/// What a client stops.
#[derive(Clone, Copy)]
pub enum Stopping {
    Call,
    Session,
}

/// A digest, since a session's id is a secret.
type Mark = [u8; 8];

#[derive(Default)]
pub struct SharedStops {
    unsaved: Mutex<Vec<Mark>>,
    writer: tokio::sync::Mutex<()>,
}

fn mark(session: &HeaderValue, call: Option<&Value>) -> Mark {
    let call = call.map(Value::to_string).unwrap_or_default();
    let digest = Sha256::digest([session.as_bytes(), call.as_bytes()].join(&b'\n'));
    *digest.first_chunk().expect("a digest is longer")
}

impl Gate {
    pub(super) async fn cancel_call(
        self: &Arc<Self>,
        head: Parts,
        path: &str,
        id: &Value,
        body: Vec<u8>,
    ) -> Response {
        if let Some(session) = head.headers.get(SESSION) {
            if let Some((alias, hold)) = self.aliases.hold_stop(session, Some(id)).pop() {
                let (gate, path) = (self.clone(), path.to_owned());
                tokio::spawn(async move {
                    let _ = hold?.await;
                    let body = Message::cancellation_of(&alias).into();
                    gate.send_message(head, &path, body, None).await.ok().map(drop)
                });
                return http::typed(StatusCode::ACCEPTED, "application/json", "");
            }
            // MCP lets a receiver ignore a cancellation, so one that is not saved is no error.
            self.share_stop(mark(session, Some(id))).await;
        }
        passed_on(self.send_message(head, path, body.into(), None).await)
    }

    pub(super) async fn end_session(self: &Arc<Self>, head: Parts, path: &str) -> Response {
        let calls = head.headers.get(SESSION).map(|it| self.aliases.hold_stop(it, None));
        let Some(calls) = calls.filter(|it| !it.is_empty()) else {
            return self.pass_on_end(head, path).await;
        };
        let holds = Vec::from_iter(calls.into_iter().filter_map(|(_, hold)| hold));
        if !holds.is_empty() {
            let (gate, path) = (self.clone(), path.to_owned());
            tokio::spawn(async move {
                join_all(holds).await;
                gate.pass_on_end(head, &path).await;
            });
        }
        Response::default()
    }

    async fn pass_on_end(&self, head: Parts, path: &str) -> Response {
        if let Some(session) = head.headers.get(SESSION) {
            if !self.share_stop(mark(session, None)).await {
                return busy("the session cannot be ended just now");
            }
            self.aliases.note_end(session);
        }
        passed_on(self.send_message(head, path, Bytes::new(), None).await)
    }

    /// Returns whether any other instances can now learn of the stop.
    async fn share_stop(&self, mark: Mark) -> bool {
        let Storage::Postgres(database) = self.instance.keeper.store() else { return true };
        let SharedStops { unsaved, writer } = &self.shared_stops;
        let is_listed = {
            let mut unsaved = unsaved.lock();
            let has_room = unsaved.len() < MAX_UNSAVED;
            unsaved.extend(has_room.then_some(mark));
            has_room
        };
        let _turn = writer.lock().await;
        let batch = unsaved.lock().clone();
        if is_listed && !batch.contains(&mark) {
            return true;
        }
        let saving = database.update_memo(MEMO, |marks: &mut VecDeque<Mark>| {
            marks.extend(&batch);
            marks.drain(..marks.len().saturating_sub(MAX_REMEMBERED));
        });
        let Ok(()) = Box::pin(saving).await else { return false };
        unsaved.lock().drain(..batch.len());
        is_listed
    }

    pub(super) async fn was_stopped_elsewhere(&self, alias: &Alias, what: Stopping) -> bool {
        let (Storage::Postgres(database), Some(session)) =
            (self.instance.keeper.store(), &alias.session)
        else {
            return false;
        };
        let ours = match what {
            Stopping::Call => vec![mark(session, Some(&alias.id))],
            // A tool may have told its payer the alias, by which a cancellation reaches it directly.
            Stopping::Session => {
                vec![mark(session, None), mark(session, Some(&alias.text.as_str().into()))]
            }
        };
        let is_listed = |marks: &mut VecDeque<Mark>| marks.iter().any(|it| ours.contains(it));
        Box::pin(database.update_memo(MEMO, is_listed)).await.unwrap_or(false)
    }
}
