//! Reads every keeper's anchor again and again, for as long as a start lasts.
//!
//! That goes on beside the polls of the peers. So a keeper that hangs delays neither the others nor
//! a running majority, and has its time only once. Its last reading counts until its link times out.
//! That is safe: it was taken after this start began, and the leader swaps it before the group answers.

use std::{collections::BTreeMap, convert::Infallible, future::pending, io};

use futures_util::future::join_all;
use meterline_protocol::SecretKey;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    Keeper, Keepers,
    link::{DUE_WITHIN, Link, RETRY_AFTER},
};
use crate::{fork::Claim, node::Node};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reading {
    Away,
    /// An era and an entry, if it has an anchor.
    Holds(Option<(u64, Claim)>),
}

/// What each keeper last showed, and since when.
pub(super) type Latest = BTreeMap<Keeper, (Reading, Instant)>;

pub struct Readings {
    pub(super) keepers: Keepers,
    /// By then, those who have said nothing have had their time.
    pub(super) due: Instant,
    pub(super) latest: watch::Sender<Latest>,
}

impl Readings {
    /// A replica whose Raft runs has nobody to ask.
    pub fn new(node: &Node) -> Self {
        let is_starting = node.anchoring.is_some() && node.raft.get().is_none();
        let keepers = is_starting.then(|| Keepers::recall(&*node.host.disk)).flatten();
        let (keepers, due) = (keepers.unwrap_or_default(), Instant::now() + DUE_WITHIN);
        Self { keepers, due, latest: Default::default() }
    }

    pub async fn keep_up(&self, node: &Node) -> Infallible {
        if let Some(anchoring) = &node.anchoring {
            let follow = async |keeper| loop {
                let Err(_) = self.read(node, &anchoring.key, keeper).await;
                self.note(keeper, Reading::Away);
                sleep(RETRY_AFTER).await;
            };
            join_all(self.keepers.members().into_iter().map(follow)).await;
        }
        pending().await
    }

    async fn read(&self, node: &Node, key: &SecretKey, keeper: &Keeper) -> io::Result<Infallible> {
        let mut link = Link::open(node, key, &self.keepers, keeper).await?;
        loop {
            self.note(keeper, Reading::Holds(link.held()));
            sleep(RETRY_AFTER).await;
            link.read().await?;
        }
    }

    fn note(&self, keeper: &Keeper, reading: Reading) {
        if self.latest.borrow().get(keeper).is_none_or(|(last, _)| *last != reading) {
            self.latest.send_modify(|it| _ = it.insert(keeper.clone(), (reading, Instant::now())));
        }
    }
}
