//! The searches for another connection that run while a link has one.

use std::{
    sync::Arc,
    task::{Context, Poll},
};

use futures_util::future::BoxFuture;
use meterline_protocol::PublicKey;
use tokio::sync::Notify;

use super::machine::Wishes;
use crate::route::{Connection, ReliefBackoff, Search};

type Errand = BoxFuture<'static, Connection>;

pub struct Errands {
    pub search: Search,
    endpoint: usize,
    key: PublicKey,
    escape: Option<Errand>,
    relief: Option<Errand>,
    relief_backoff: ReliefBackoff,
    homecoming: Option<Errand>,
    /// Hastens that.
    pressed: Arc<Notify>,
    /// What the homecoming has found.
    pub successor: Option<Connection>,
}

pub enum Found {
    Escape(Connection),
    Relief(Connection),
}

impl Errands {
    pub fn new(search: Search, &Connection { endpoint, key, .. }: &Connection) -> Self {
        let pressed = Arc::<Notify>::default();
        let homecoming: Errand = Box::pin(search.clone().improve(endpoint, key, pressed.clone()));
        let (escape, relief, successor) = (None, None, None);
        let (homecoming, relief_backoff) = (Some(homecoming), ReliefBackoff::default());
        Self {
            search,
            endpoint,
            key,
            escape,
            relief,
            relief_backoff,
            homecoming,
            pressed,
            successor,
        }
    }

    /// Starts the searches that are wished for, and ends the others.
    pub fn follow(&mut self, wishes: Wishes) {
        let Self { search, endpoint, key, escape, relief, relief_backoff, .. } = self;
        if wishes.is_served {
            search.served();
        }
        if wishes.is_pressed {
            self.pressed.notify_one();
        }
        if wishes.escape != escape.is_some() {
            *escape =
                wishes.escape.then(|| Box::pin(search.clone().escape(*endpoint, *key)) as Errand);
        }
        if wishes.relief != relief.is_some() {
            let begin = || search.clone().relief(*endpoint, relief_backoff.clone());
            *relief = wishes.relief.then(|| Box::pin(begin()) as Errand);
        }
    }

    /// Whether it has just found the [`Self::successor`].
    pub fn poll_homecoming(&mut self, cx: &mut Context<'_>) -> bool {
        finish(&mut self.homecoming, cx).map(|better| self.successor = Some(better)).is_some()
    }

    /// A connection to move to at once.
    pub fn poll_other(&mut self, cx: &mut Context<'_>) -> Option<Found> {
        if let Some(other) = finish(&mut self.escape, cx) {
            tracing::debug!(endpoint = self.endpoint, "leaving a slow endpoint");
            self.search.escaped();
            return Some(Found::Escape(other));
        }
        let other = finish(&mut self.relief, cx)?;
        tracing::debug!(endpoint = self.endpoint, "leaving a starved endpoint");
        self.search.relieved();
        Some(Found::Relief(other))
    }
}

fn finish(errand: &mut Option<Errand>, cx: &mut Context<'_>) -> Option<Connection> {
    let Poll::Ready(connection) = errand.as_mut()?.as_mut().poll(cx) else { return None };
    *errand = None;
    Some(connection)
}
