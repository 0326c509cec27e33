//! Puts stores' [anchors](meterline_protocol::anchor) into the log, many to an entry.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use meterline_escrow::{Command, Kept};
use meterline_protocol::{
    ProviderId,
    anchor::{Anchor, Keep, Part},
    encode,
    hub::Denied,
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep_until},
};

use crate::Hub;

/// Anchors pay no fee. So a replica proposes one entry at a time, at most this often...
const SPACING: Duration = Duration::from_millis(2);
/// ...with about this many anchors at most...
const MAX_ENTRY: usize = 4096;
/// ...and with no more than this many of one provider's.
const MAX_WAITING: usize = 16;

type Waiting = Vec<(Keep, oneshot::Sender<Kept>)>;

#[derive(Default)]
pub struct Queue {
    waiting: Mutex<BTreeMap<ProviderId, Waiting>>,
    news: Notify,
}

impl Queue {
    fn add(&self, keep: Keep) -> Option<oneshot::Receiver<Kept>> {
        let mut all = self.waiting.lock();
        let own = all.entry(keep.provider).or_default();
        let (reply, kept) = (own.len() < MAX_WAITING).then(oneshot::channel)?;
        own.push((keep, reply));
        self.news.notify_one();
        Some(kept)
    }

    /// Providers take turns, from `next` on.
    fn take(&self, next: &mut ProviderId) -> Waiting {
        let (mut all, mut entry) = (self.waiting.lock(), Vec::new());
        while entry.len() < MAX_ENTRY
            && let Some((&provider, _)) = all.range(*next..).next().or(all.first_key_value())
        {
            entry.extend(all.remove(&provider).into_iter().flatten());
            *next = ProviderId(provider.0.wrapping_add(1));
        }
        entry
    }
}

/// With a `token`, only the anchor that has it.
pub async fn read(
    hub: &Hub,
    provider: ProviderId,
    part: Part,
    token: Option<u64>,
) -> Result<Vec<Anchor>, Denied> {
    let is_wanted = move |it: &Anchor| token.is_none_or(|token| token == it.token);
    let held =
        hub.replica.read(move |it| it.escrow.anchors(provider, part).filter(is_wanted).collect());
    held.await.map_err(|_| Denied::Again)
}

/// Returns the anchor that the hub holds instead, if any.
pub async fn keep(hub: &Hub, keep: Keep) -> Result<Vec<Anchor>, Denied> {
    let Some(kept) = hub.anchors.add(keep) else {
        // A denial would make a relay ask again for all of its providers.
        let held = read(hub, keep.provider, keep.part, Some(keep.anchor.token)).await?;
        return if held.is_empty() { Err(Denied::Again) } else { Ok(held) };
    };
    match kept.await {
        Ok(Kept::Yes) => Ok(Vec::new()),
        Ok(Kept::Instead(held)) => Ok(vec![held]),
        Ok(Kept::UnknownProvider | Kept::HubEnded) | Err(_) => Err(Denied::Again),
    }
}

pub async fn run(hub: &Hub) -> Infallible {
    let mut next = ProviderId(0);
    loop {
        let (keeps, replies): (Vec<_>, Vec<_>) = hub.anchors.take(&mut next).into_iter().unzip();
        if keeps.is_empty() {
            hub.anchors.news.notified().await;
            continue;
        }
        let began = Instant::now();
        let verdicts = hub.replica.propose(encode(&Command::Anchors(keeps)).into()).await;
        for (reply, kept) in replies.into_iter().zip(verdicts.unwrap_or_default().anchors) {
            let _ = reply.send(kept);
        }
        sleep_until(began + SPACING).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_takes_a_few_places_and_every_provider_has_its_turn() {
        let (queue, mut next) = (Queue::default(), ProviderId(0));
        let add = |id| {
            let (provider, part, anchor) = (ProviderId(id), Part(0), Anchor::default());
            queue.add(Keep { provider, part, anchor, replaces: None }).is_some()
        };
        assert_eq!((0..1000).filter(|_| add(0)).count(), MAX_WAITING);
        assert!((1..=MAX_ENTRY as u32).all(add));
        assert_eq!(queue.take(&mut next).len(), MAX_ENTRY);
        assert!((0..MAX_ENTRY as u32 / 2).all(|id| add(id) && add(id)));
        let second = queue.take(&mut next);
        assert!(second.iter().any(|it| it.0.provider == ProviderId(MAX_ENTRY as u32)));
    }
}
