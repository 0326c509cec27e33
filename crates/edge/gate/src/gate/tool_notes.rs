//! What instances that share a store tell each other about sessions, since any of them may get a
//! client's stop or a server's question for a call that another runs.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use hyper::header::HeaderValue;
use meterline_keeper::Storage;
use parking_lot::Mutex;
use serde_json::Value;
use sha2::{Digest, Sha256};
use tokio::{sync::oneshot, time::sleep};

use super::{Gate, replaced_prices::now_ms, tool_list::Listed};

const MEMO: &str = "notes on sessions";
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// No note is dropped sooner, so that no flood can hide one. An instance that cannot look for this
/// long has lost its calls.
const KEEP_MS: u64 = 10_000;
const MAX_NOTES: usize = 4096;
/// The most that wait to be saved. Anyone can send stops, so they share one write at a time.
const MAX_UNSAVED: usize = 256;
/// No client repeats a cancellation, so it is tried again for longer than a failover of the store takes.
const CANCELLATION_RETRIES: u32 = 30;

#[derive(Clone, Copy)]
pub enum News<'a> {
    Cancelled(&'a Value),
    Ended,
    Asked,
}

/// A digest, since a session's id is a secret.
type Mark = [u8; 8];

fn mark(session: &HeaderValue, news: News) -> Mark {
    let news = match news {
        News::Cancelled(id) => &id.to_string(),
        News::Ended => "ended",
        News::Asked => "asked",
    };
    let digest = Sha256::digest([session.as_bytes(), news.as_bytes()].join(&b'\n'));
    *digest.first_chunk().expect("a digest is longer")
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Note {
    mark: Mark,
    at_ms: u64,
}

struct Post {
    mark: Mark,
    is_end: bool,
    retries: u32,
    outcome: Option<oneshot::Sender<bool>>,
}

#[derive(Default)]
pub struct ToolNotes {
    unsaved: Mutex<Vec<Post>>,
    writer: tokio::sync::Mutex<()>,
}

fn drop_old(notes: &mut Vec<Note>) {
    let now_ms = now_ms();
    notes.retain(|it| it.at_ms.abs_diff(now_ms) < KEEP_MS);
}

impl Post {
    fn add_to(&self, notes: &mut Vec<Note>) -> bool {
        // MCP lets a receiver ignore a cancellation, so half of the room is for ends.
        let room = if self.is_end { MAX_NOTES } else { MAX_NOTES / 2 };
        notes.retain(|it| it.mark != self.mark);
        if notes.len() >= room {
            return false;
        }
        notes.push(Note { mark: self.mark, at_ms: now_ms() });
        true
    }
}

impl Gate {
    /// Returns whether the other instances can learn of it.
    pub(super) async fn post(self: &Arc<Self>, session: &HeaderValue, news: News<'_>) -> bool {
        if !matches!(self.instance.keeper.store(), Storage::Postgres(_)) {
            return true;
        }
        let (outcome, told) = oneshot::channel();
        let is_end = matches!(news, News::Ended);
        let retries = if matches!(news, News::Cancelled(_)) { CANCELLATION_RETRIES } else { 0 };
        self.save_soon(Post { mark: mark(session, news), is_end, retries, outcome: Some(outcome) });
        told.await.unwrap_or(false)
    }

    fn save_soon(self: &Arc<Self>, post: Post) {
        let mut unsaved = self.tool_notes.unsaved.lock();
        if unsaved.is_empty() {
            tokio::spawn(self.clone().save_posts());
        }
        if unsaved.len() < MAX_UNSAVED {
            unsaved.push(post);
        }
    }

    async fn save_posts(self: Arc<Self>) {
        let _turn = self.tool_notes.writer.lock().await;
        let posts = std::mem::take(&mut *self.tool_notes.unsaved.lock());
        let saving = self.update_notes(|notes| {
            drop_old(notes);
            Vec::from_iter(posts.iter().map(|it| it.add_to(notes)))
        });
        if let Some(outcomes) = saving.await {
            for (post, is_saved) in posts.into_iter().zip(outcomes) {
                let _ = post.outcome.map(|it| it.send(is_saved));
            }
            return;
        }
        let again =
            |it: Post| Some(Post { retries: it.retries.checked_sub(1)?, outcome: None, ..it });
        let posts = Vec::from_iter(posts.into_iter().filter_map(again));
        if !posts.is_empty() {
            sleep(LOOK_INTERVAL).await;
            posts.into_iter().for_each(|it| self.save_soon(it));
        }
    }

    async fn update_notes<T>(&self, change: impl Fn(&mut Vec<Note>) -> T) -> Option<T> {
        let Storage::Postgres(database) = self.instance.keeper.store() else { return None };
        Box::pin(database.update_memo(MEMO, change)).await.ok()
    }

    /// Keeps this instance's calls and the others' notes in step.
    pub(super) async fn follow_tool_notes(self: &Arc<Self>) -> Infallible {
        loop {
            sleep(LOOK_INTERVAL).await;
            let calls = self.tools.all();
            if !calls.is_empty() {
                let marks = self.update_notes(|it| marks_of(it)).await.unwrap_or_default();
                calls.iter().for_each(|call| self.take_in(&marks, call));
            }
        }
    }

    /// Learns at once what other instances have done to this call.
    pub(super) async fn look_at_notes(self: &Arc<Self>, call: &Arc<Listed>) {
        if call.session().is_some() {
            self.take_in(&self.update_notes(|it| marks_of(it)).await.unwrap_or_default(), call);
        }
    }

    fn take_in(self: &Arc<Self>, marks: &BTreeSet<Mark>, call: &Arc<Listed>) {
        let Some(session) = call.session().filter(|_| !marks.is_empty()) else { return };
        let has = |news| marks.contains(&mark(session, news));
        call.state.lock().was_asked |= has(News::Asked);
        if has(News::Ended) {
            call.note_stop();
        }
        if [&call.id, &call.alias.as_str().into()]
            .iter()
            .any(|id| marks.contains(&mark(session, News::Cancelled(id))))
        {
            self.cancel_soon(call);
        }
    }
}

fn marks_of(notes: &[Note]) -> BTreeSet<Mark> {
    notes.iter().map(|it| it.mark).collect()
}
