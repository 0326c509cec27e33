//! An escrow that takes a peer's newest layers must be like one that took the commands.

use std::{collections::BTreeMap, io};

use meterline_escrow::Delta;
use meterline_protocol::{AccountIndex, ProviderId, PublicKey, Root, feed::Event};
use proptest::{collection::vec, prelude::*};

use crate::{
    Hub, PROVIDERS,
    checkpoints::{ACCOUNTS, Saved, pay, restore, set_horizon},
    model::{most_active, op, run},
    payment,
};

/// A hub with its checkpoint, and the round in which each layer was written.
struct Replica {
    hub: Hub,
    saved: Saved,
    written_in: BTreeMap<u64, usize>,
}

impl Replica {
    fn new(deposits: &[u64]) -> Self {
        Self { hub: Hub::with_deposits(deposits), saved: Saved::default(), written_in: [].into() }
    }

    fn checkpoint(&mut self, round: usize) {
        self.saved.finish(&mut self.hub);
        self.saved.begin(&mut self.hub, true);
        self.written_in.retain(|label, _| self.saved.0.contains_key(label));
        self.saved.finish(&mut self.hub);
        self.saved.0.keys().for_each(|label| _ = self.written_in.entry(*label).or_insert(round));
    }

    fn written_from(&self, round: usize) -> Vec<&[u8]> {
        let newer = self.saved.0.iter().filter(|(label, _)| self.written_in[label] >= round);
        newer.flat_map(|(_, chunks)| chunks).map(Vec::as_slice).collect()
    }

    fn take(&mut self, chunks: &[&[u8]]) -> io::Result<Vec<Root>> {
        let seals = Delta::in_one_go(&mut self.hub.escrow, chunks)?;
        Ok(seals.iter().map(|sealed| self.hub.root_of(sealed)).collect())
    }
}

/// Compares every row and every old statement, and then the next seal. They all take the same commands.
fn assert_alike(hubs: [&mut Hub; 3]) {
    let [first, rest @ ..] = hubs.map(|hub| {
        let (mut rows, mut retries) = (Vec::new(), Vec::new());
        for n in 0..hub.escrow.account_count() * PROVIDERS {
            let (account, provider) = (AccountIndex(n / PROVIDERS), ProviderId(n % PROVIDERS));
            let newest = hub.newest(account.0, provider.0);
            rows.push((newest, hub.escrow.balance(account), hub.escrow.provider_key(provider)));
            let older = 1..newest.map_or(0, |(voucher, _)| voucher.total.0);
            retries.extend(older.map(|old| hub.pay(payment(account.0, provider.0, old, old))));
        }
        (rows, retries, hub.seal(0), hub.changed.clone(), hub.escrow.head().clone())
    });
    assert!(rest.iter().all(|other| *other == first));
}

proptest! {
    #[test]
    fn an_escrow_that_misses_any_commands_catches_up_from_the_layers_written_since(
        // The commands, whether they are missed, and any new horizon.
        rounds in vec((vec(op(), 0..40), any::<bool>(), proptest::option::weighted(0.2, 0..20u32)), 1..8),
        pace in 1..20usize,
        most_active in [most_active(), most_active()],
    ) {
        let [mut peer, mut behind] = [(); 2].map(|()| Replica::new(&[700, 400]));
        [peer.hub.most_active, behind.hub.most_active] = most_active;
        for (round, (ops, is_missed, horizon)) in rounds.into_iter().enumerate() {
            let mut roots = Vec::new();
            horizon.inspect(|horizon| set_horizon(&mut peer.hub, *horizon));
            horizon.filter(|_| !is_missed).inspect(|horizon| set_horizon(&mut behind.hub, *horizon));
            for (n, op) in ops.into_iter().enumerate() {
                let op = op.raised_by(round as u64 * 20);
                let seen = run(&mut peer.hub, op, &mut roots);
                if !is_missed {
                    prop_assert_eq!(run(&mut behind.hub, op, &mut Vec::new()), seen);
                }
                if n % pace == 0 {
                    peer.checkpoint(round);
                }
            }
            if is_missed {
                // Its own checkpoint is under way.
                behind.saved.finish(&mut behind.hub);
                behind.saved.begin(&mut behind.hub, true);
                peer.checkpoint(round);
                let rebuilt = behind.take(&peer.written_from(round)).unwrap();
                prop_assert_eq!(&rebuilt, &roots[roots.len().saturating_sub(2)..]);
            }
            prop_assert_eq!(&behind.hub.changed, &peer.hub.changed);
            prop_assert_eq!(behind.hub.escrow.head(), peer.hub.escrow.head());
        }
        behind.checkpoint(0);
        let mut restored = restore(&behind.saved.chunks(), false).unwrap().0;
        assert_alike([&mut peer.hub, &mut behind.hub, &mut restored]);
    }
}

#[test]
fn deltas_of_many_pages_bring_every_row_and_every_statement_within_the_horizon() {
    let [mut peer, mut behind] = [(); 2].map(|()| Replica::new(&[1000; ACCOUNTS as usize]));
    set_horizon(&mut peer.hub, 20_000);
    let rounds: [&[u32]; 5] = [&[9000], &[100], &[15_000, 15_000, 12_000], &[0], &[8192, 50]];
    let mut totals = 1..;
    for (round, sizes) in rounds.into_iter().enumerate() {
        let key = PublicKey([round as u8; 32]);
        peer.hub.block(vec![Event::ProviderKeyReplaced { provider: ProviderId(1), key }]);
        for (size, total) in sizes.iter().zip(&mut totals) {
            pay(&mut peer.hub, 0..*size, total);
            peer.checkpoint(round);
        }
        let bytes = |round| peer.written_from(round).concat().len();
        assert!(sizes != [100] || bytes(round) < bytes(0) / 10, "a delta has only what changed");
        behind.take(&peer.written_from(round)).unwrap();
        behind.checkpoint(round);
    }
    let mut restored = restore(&behind.saved.chunks(), false).unwrap().0;
    assert_alike([&mut peer.hub, &mut behind.hub, &mut restored]);
}

#[test]
fn a_delta_that_skips_new_rows_or_statements_is_refused() {
    for (skipped, total) in [(100..200, 1), (0..10, 2)] {
        let [mut peer, mut behind] = [(); 2].map(|()| Replica::new(&[1000; ACCOUNTS as usize]));
        pay(&mut behind.hub, 0..100, 1);
        for (round, (pairs, total)) in
            [(0..100, 1), (skipped, total), (20..21, 3)].into_iter().enumerate()
        {
            pay(&mut peer.hub, pairs, total);
            peer.checkpoint(round);
        }
        assert!(behind.take(&peer.written_from(2)).is_err());
    }
}
