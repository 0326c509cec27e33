//! Pairs whose signatures are only on the disk.

use std::io::ErrorKind;

use meterline_escrow::FIRST_SIGNATURES_LABEL;
use meterline_protocol::{AccountIndex, HubId, ProviderId};

use crate::{
    Hub, PROVIDERS,
    checkpoints::{ACCOUNTS, PAIRS, Saved, pay, restore},
    payment,
};

fn end_epoch(hub: &mut Hub) {
    let root = hub.seal(0).unwrap();
    hub.post(root);
}

fn save(hub: &mut Hub, saved: &mut Saved) -> usize {
    saved.begin(hub, true);
    saved.finish(hub)
}

/// A hub whose pairs are all idle, and its twin, in which none is ever idle.
fn all_idle() -> (Hub, Saved, Hub) {
    let [mut hub, mut twin] = [(); 2].map(|()| Hub::with_deposits(&[1000; ACCOUNTS as usize]));
    hub.most_active = 0;
    for hub in [&mut hub, &mut twin] {
        pay(hub, 0..PAIRS, 1);
        (0..2).for_each(|_| end_epoch(hub));
    }
    let mut saved = Saved::default();
    save(&mut hub, &mut saved);
    assert_eq!(hub.escrow.idle_pair_count(), PAIRS);
    (hub, saved, twin)
}

fn unreadable(hub: &Hub) -> usize {
    let newest = |n| hub.escrow.newest(AccountIndex(n / PROVIDERS), ProviderId(n % PROVIDERS));
    (0..PAIRS).filter(|n| newest(*n).unwrap().read(HubId(0)).is_err()).count()
}

#[test]
fn a_pair_turns_idle_only_in_a_crowd_after_two_seals_and_a_durable_checkpoint() {
    let (mut hub, mut saved) = (Hub::with_deposits(&[1000; ACCOUNTS as usize]), Saved::default());
    hub.most_active = 100;
    pay(&mut hub, 0..100, 1);
    (0..2).for_each(|_| end_epoch(&mut hub));
    save(&mut hub, &mut saved);
    assert_eq!(hub.escrow.idle_pair_count(), 0, "there is room for all");

    pay(&mut hub, 90..110, 2);
    end_epoch(&mut hub);
    assert_eq!(hub.escrow.unsaved_leaving_pair_count(), 90);
    saved.begin(&mut hub, true);
    assert_eq!((hub.escrow.unsaved_leaving_pair_count(), hub.escrow.leaving_pair_count()), (0, 90));
    while hub.escrow.next_chunk().is_some() {}
    hub.tidy();
    assert_eq!(hub.escrow.idle_pair_count(), 0, "that checkpoint never became durable");

    saved.begin(&mut hub, false);
    saved.finish(&mut hub);
    assert_eq!(hub.escrow.idle_pair_count(), 90);
    assert_eq!(hub.escrow.newest_vouchers(&hub.changed).map(|it| it.len()), Some(20));
}

#[test]
fn idle_pairs_are_not_written_again_and_a_restore_reads_none_of_their_signatures() {
    let (mut hub, mut saved, _) = all_idle();
    pay(&mut hub, 0..10, 2);
    assert!(save(&mut hub, &mut saved) < 10_000);
    let chunks = saved.0.range(..FIRST_SIGNATURES_LABEL).flat_map(|(_, chunks)| chunks);
    let restored = meterline_escrow::Restore::in_one_go(2, &Vec::from_iter(chunks), 2).unwrap().0;
    assert_eq!(restored.idle_pair_count(), PAIRS - 10);
}

/// Pairs wake in the midst of checkpoints, some of which merge the layers of signatures.
#[test]
fn pairs_that_turn_idle_and_wake_answer_as_if_they_had_stayed_in_memory() {
    let (mut hub, mut saved, mut twin) = all_idle();
    let (mut totals, mut most_layers) = (2.., 0);
    for (round, size) in (0..).zip([3000, 10, 0, 6000, 700, 0, 0, 9000, 1, 5000, 0, 0]) {
        let total = totals.next().unwrap();
        for hub in [&mut hub, &mut twin] {
            pay(hub, round * 1700..round * 1700 + size, total);
            end_epoch(hub);
        }
        let expected = twin.all_newest();
        saved.begin(&mut hub, round % 5 != 4);
        let (mut first, total) = (round * 900, totals.next().unwrap());
        let mut woken = Vec::new();
        while saved.step(&mut hub).is_some() {
            pay(&mut hub, woken.push_mut(first..first + 40).clone(), total);
            first += 40;
        }
        let (mut restored, _) = restore(&saved.chunks(), round % 2 == 0).unwrap();
        assert!(restored.all_newest() == expected, "the checkpoint of round {round}");
        for hub in [&mut restored, &mut twin] {
            woken.iter().for_each(|pairs| pay(hub, pairs.clone(), total));
        }
        if round % 3 == 0 {
            hub = Hub { most_active: 0, ..restored };
        }
        assert!(hub.all_newest() == twin.all_newest(), "round {round}");
        for n in (0..PAIRS).step_by(7) {
            let retry = payment(n / PROVIDERS, n % PROVIDERS, 1, 1);
            assert_eq!(hub.pay(retry), twin.pay(retry));
        }
        assert_eq!(hub.escrow.head(), twin.escrow.head(), "the digests and the roots");
        most_layers = most_layers.max(saved.0.range(FIRST_SIGNATURES_LABEL..).count());
    }
    assert!(most_layers >= 3 && hub.escrow.idle_pair_count() > PAIRS * 3 / 4);
}

#[test]
fn a_damaged_chunk_fails_a_checkpoint_or_else_loses_only_its_own_signatures() {
    for damaged in [0..1, 7..8, 3..12, 13..14] {
        let (_, mut saved, mut twin) = all_idle();
        let (_, chunks) = saved.0.range_mut(FIRST_SIGNATURES_LABEL..).next().unwrap();
        chunks[damaged.clone()].iter_mut().for_each(Saved::damage);
        let (mut hub, _) = restore(&saved.chunks(), false).unwrap();
        assert_eq!(unreadable(&hub), 1024 * damaged.len());

        hub.escrow.begin_checkpoint(false);
        let mut completer = hub.escrow.completer(false);
        let mut drafts = std::iter::from_fn(|| hub.escrow.next_chunk())
            .filter(|(label, _)| *label >= FIRST_SIGNATURES_LABEL);
        let failure = drafts.find_map(|(_, draft)| completer.complete(&draft).err());
        assert_eq!(failure.map(|error| error.kind()), Some(ErrorKind::InvalidData));

        hub.may_lose = true;
        saved.begin(&mut hub, false);
        saved.finish(&mut hub);
        assert_eq!(unreadable(&hub), 1024 * damaged.len());
        [&mut hub, &mut twin].into_iter().for_each(|hub| pay(hub, 0..PAIRS, 2));
        assert!(hub.all_newest() == twin.all_newest());
        assert_eq!(hub.seal(0), twin.seal(0));
    }
}

#[test]
#[ignore = "known bug: journal/bugs/hubs/first-root-after-a-blackout.md"]
fn a_restart_need_not_hash_the_pairs_that_have_not_changed() {
    let (_, saved, _) = all_idle();
    let chunks = saved.0.range(..FIRST_SIGNATURES_LABEL).flat_map(|(_, chunks)| chunks);
    let seals = meterline_escrow::Restore::in_one_go(2, &Vec::from_iter(chunks), 2).unwrap().1;
    assert!(seals.iter().map(|sealed| sealed.pair_count()).sum::<u32>() < PAIRS);
}
