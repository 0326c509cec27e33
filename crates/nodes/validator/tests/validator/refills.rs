//! A validator gets back whatever it loses, with no operator.

use std::{fs, path::PathBuf, time::Duration};

use meterline_host::{Net, Tls, frame};
use meterline_protocol::{
    AccountIndex, Amount, Hash, ProviderId, Root,
    validator::{HEARTBEAT, Leaves, MAX_FRAME, PairTotals, Refusal, Reply, Request, Stage},
};
use tokio::task::JoinHandle;

use crate::{
    Fleet, HUB, assert_proves,
    harness::{Validator, eventually},
};

/// The contents of a store's files.
pub type Backup = Vec<(PathBuf, Vec<u8>)>;

pub fn back_up(validator: &Validator) -> Backup {
    let read = |file: PathBuf| Some((file.clone(), fs::read(file).ok()?));
    validator.files().into_iter().filter_map(read).collect()
}

#[derive(Clone, Copy, Debug)]
enum Loss {
    Wiped,
    Rewound,
    /// One bit is flipped in the first object.
    CheckpointDamaged,
    /// The same, but the checksum is made to fit, so only the root shows that the leaves are false.
    CheckpointForged,
    ChangesForged,
    ChangesTruncated,
    ChangesMissing,
}

const LOSSES: [Loss; 5] = [
    Loss::Wiped,
    Loss::Rewound,
    Loss::CheckpointDamaged,
    Loss::ChangesTruncated,
    Loss::ChangesMissing,
];

/// Only a start finds these, since a running validator checks its store by the checksums alone.
const FORGERIES: [Loss; 2] = [Loss::CheckpointForged, Loss::ChangesForged];

impl Loss {
    /// The store must hold a checkpoint and the changes of at least two later epochs.
    fn befall(self, validator: &Validator, old: &Backup) {
        let mut files = back_up(validator);
        match self {
            Self::Wiped => validator.wipe(),
            Self::Rewound => {
                validator.wipe();
                old.iter().for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
            }
            Self::CheckpointDamaged => {
                files[0].1[500] ^= 1;
                fs::write(&files[0].0, &files[0].1).unwrap();
            }
            Self::CheckpointForged => forge(&files[0]),
            Self::ChangesForged => forge(files.last().unwrap()),
            Self::ChangesTruncated => fs::write(&files[1].0, &files[1].1[..100]).unwrap(),
            Self::ChangesMissing => fs::remove_file(&files[1].0).unwrap(),
        }
    }
}

fn forge((file, bytes): &(PathBuf, Vec<u8>)) {
    let mut body = bytes[..bytes.len() - size_of::<Hash>()].to_vec();
    *body.last_mut().unwrap() ^= 1;
    let name = file.file_name().unwrap().as_encoded_bytes();
    let checksum = Hash::of(&[name, &body]);
    fs::write(file, [&body[..], &checksum.0].concat()).unwrap();
}

/// Lands three roots, and returns the last, with validator 0's store as it was after the first.
async fn three_roots(fleet: &mut Fleet, signers: &[usize]) -> (Root, Backup) {
    fleet.land(signers).await;
    let backup = back_up(&fleet.validators[0]);
    fleet.land(signers).await;
    (fleet.land(signers).await, backup)
}

#[tokio::test]
async fn a_lost_store_is_refilled_by_a_peer_even_for_a_frozen_hub() {
    let losses = LOSSES.into_iter().chain(FORGERIES);
    for (loss, is_frozen) in losses.flat_map(|loss| [(loss, false), (loss, true)]) {
        let mut fleet = Fleet::started(2).await;
        let (mut root, backup) = three_roots(&mut fleet, &[0, 1]).await;
        fleet.validators[0].kill().await;
        loss.befall(&fleet.validators[0], &backup);
        if is_frozen {
            fleet.freeze();
        }
        fleet.start(0).await;
        let refilled = fleet.validators[0].until_it_holds(&root).await;
        assert_eq!(
            (refilled.counters.refills, refilled.status.faulty),
            (1, !is_frozen),
            "{loss:?}"
        );
        if !is_frozen {
            root = fleet.land(&[0]).await;
        }
        assert_eq!(fleet.validators[0].vitals().hubs[0].problem(), None);

        // Its own store is whole again.
        fleet.validators[1].kill().await;
        fleet.validators[0].kill().await;
        fleet.start(0).await;
        assert_proves(&fleet.validators[0], &root).await;
    }
}

#[tokio::test]
async fn a_store_rewound_to_before_a_signature_counts_as_faulty() {
    let mut fleet = Fleet::started(1).await;
    let (_, backup) = (fleet.land(&[0]).await, back_up(&fleet.validators[0]));
    let offer = fleet.seal(HUB);
    fleet.validators[0].offer(offer.root, &offer.frames(16)).await.unwrap();
    fleet.validators[0].kill().await;
    Loss::Rewound.befall(&fleet.validators[0], &backup);
    fleet.start(0).await;
    assert!(fleet.validators[0].vitals().hubs[0].status.faulty);
}

#[tokio::test]
async fn a_store_lost_under_a_running_validator_is_written_again() {
    let trial = async |loss: Loss| {
        let mut fleet = Fleet::started(1).await;
        let (root, backup) = three_roots(&mut fleet, &[0]).await;
        loss.befall(&fleet.validators[0], &backup);
        let checkpoint = format!("{:010}-{:010}-{}-00000-last", root.epoch.0, 0, root.id());
        let is_checkpoint = |file: &PathBuf| file.to_string_lossy().ends_with(&checkpoint);
        let files = || fleet.validators[0].files();
        eventually("it is repaired", async || files().into_iter().find(is_checkpoint)).await;
        fleet.validators[0].kill().await;
        fleet.start(0).await;
        assert_proves(&fleet.validators[0], &root).await;
    };
    futures_util::future::join_all(LOSSES.map(trial)).await;
}

#[tokio::test]
async fn a_validator_that_signs_nothing_keeps_up_from_the_changes_alone() {
    let mut fleet = Fleet::started(2).await;
    let first = fleet.land(&[0]).await;
    let whole = fleet.validators[1].until_it_holds(&first).await.counters.bytes_received;
    for _ in 0..3 {
        let root = fleet.land(&[0]).await;
        fleet.validators[1].until_it_holds(&root).await;
        assert_proves(&fleet.validators[1], &root).await;
    }
    assert!(fleet.validators[1].vitals().hubs[0].counters.bytes_received < 2 * whole);
}

/// A refill's frames for the changes of one root, with one total raised by `error`.
fn leaves_of(offer: &crate::world::Offer, error: u64) -> [Leaves; 2] {
    let mut pairs: Vec<(ProviderId, AccountIndex, Amount)> =
        offer.pairs.iter().map(|pair| (pair.provider, pair.account, pair.total)).collect();
    pairs.sort();
    pairs[0].2.0 += error;
    let mut frame = PairTotals::default();
    pairs.into_iter().for_each(|(provider, account, total)| frame.push(provider, account, total));
    [Leaves::Accounts(offer.accounts.clone()), Leaves::Pairs(frame)]
}

#[tokio::test]
async fn the_hub_refills_a_validator_whose_peer_lies() {
    let mut fleet = Fleet::new(2);
    let offer = fleet.seal(HUB);
    fleet.ledger.post(offer.root);
    let liar = &fleet.validators[1];
    let mut listener = Tls::default().listen(&liar.info.address, &liar.key).await.unwrap();
    let lie = leaves_of(&offer, 1).map(Reply::Leaves);
    let lying = tokio::spawn(async move {
        loop {
            let Ok((mut stream, _)) = listener.accept().await.secure().await else { continue };
            for reply in lie.iter().chain([&Reply::RefillEnd(offer.root)]) {
                let _ = frame::send(&mut stream, reply).await;
            }
            let mut frames = frame::Reader::new(MAX_FRAME);
            while frames.next::<Request>(&mut stream).await.is_ok() {}
        }
    });
    fleet.start(0).await;
    let validator = &fleet.validators[0];
    let unposted = Root { seen: meterline_protocol::Height(9), ..offer.root };
    let attempts = [
        (1, offer.root, Err(Refusal::WrongLeaves)),
        (0, unposted, Err(Refusal::WrongLeaves)),
        (0, offer.root, Ok(Reply::Refilled)),
    ];
    for (error, root, expected) in attempts {
        let mut hub = validator.until_it_asks_the_hub().await;
        for frame in leaves_of(&offer, error) {
            hub.send(&Request::Leaves(frame)).await;
        }
        hub.send(&Request::RefillEnd(root)).await;
        assert_eq!(hub.reply().await, expected);
    }
    assert_proves(validator, &offer.root).await;
    lying.abort();
}

/// A peer that gave only true leaves, but of one old root at a time, could otherwise keep a
/// validator behind for as long as it liked, and so make every quorum depend on itself.
#[tokio::test]
async fn a_peer_that_refills_one_old_root_at_a_time_is_not_asked_again() {
    let mut fleet = Fleet::new(3);
    fleet.start(2).await;
    let mut offers = Vec::new();
    for _ in 0..5 {
        let offer = fleet.seal(HUB);
        fleet.validators[2].offer(offer.root, &offer.frames(16)).await.unwrap();
        fleet.ledger.post(offer.root);
        fleet.validators[2].until_it_holds(&offer.root).await;
        offers.push(offer);
    }

    // The honest peer is away until the liar has been asked, so the liar is the first to help.
    fleet.validators[2].kill().await;
    let liar = &fleet.validators[1];
    let mut listener = Tls::default().listen(&liar.info.address, &liar.key).await.unwrap();
    fleet.start(0).await;
    let mut first = listener.accept().await.secure().await.unwrap().0;
    let heartbeats = async {
        loop {
            frame::send(&mut first, &Reply::Working(Stage::Checking)).await.unwrap();
            tokio::time::sleep(HEARTBEAT).await;
        }
    };
    tokio::select! {
        () = fleet.start(2) => {}
        () = heartbeats => {}
    }

    let trickle = async {
        let mut stream = first;
        for offer in &offers {
            let leaves = leaves_of(offer, 0).map(Reply::Leaves);
            for reply in leaves.iter().chain([&Reply::RefillEnd(offer.root)]) {
                frame::send(&mut stream, reply).await.unwrap();
            }
            stream = listener.accept().await.secure().await.unwrap().0;
        }
    };
    tokio::select! {
        refilled = fleet.validators[0].until_it_holds(&offers[4].root) => {
            assert_eq!(refilled.counters.refills, 2);
        }
        () = trickle => panic!("the liar was asked for every root"),
    }
}

/// The simulation's dead-hub seed 877334634. A validator that stays empty counts as faulty, and if
/// its peers lose their disks meanwhile, the last root is gone.
#[tokio::test]
async fn a_peer_that_only_says_it_is_working_does_not_hold_up_a_refill() {
    let mut fleet = Fleet::new(3);
    fleet.start(2).await;
    let root = fleet.land(&[2]).await;

    // The honest peer is away until the liar has been asked.
    fleet.validators[2].kill().await;
    let liar = &fleet.validators[1];
    let mut listener = Tls::default().listen(&liar.info.address, &liar.key).await.unwrap();
    fleet.start(0).await;
    let mut stream = listener.accept().await.secure().await.unwrap().0;
    let stalling = tokio::spawn(async move {
        while frame::send(&mut stream, &Reply::Working(Stage::Checking)).await.is_ok() {
            tokio::time::sleep(HEARTBEAT).await;
        }
    });
    fleet.start(2).await;
    // The liar's own request times out only after a minute.
    let refilled = fleet.validators[0].until_it_holds(&root);
    tokio::time::timeout(Duration::from_secs(30), refilled).await.expect("it waited for the liar");
    stalling.abort();
}

/// Accepts validator 0's request for a refill in the place of validator 1, and returns the task that
/// sends `leaves` again and again. They are true leaves, so only the missing end gives the liar away.
async fn start_beside_a_trickling_peer(fleet: &mut Fleet, leaves: Leaves) -> JoinHandle<()> {
    let liar = &fleet.validators[1];
    let mut listener = Tls::default().listen(&liar.info.address, &liar.key).await.unwrap();
    fleet.start(0).await;
    let mut stream = listener.accept().await.secure().await.unwrap().0;
    tokio::spawn(async move {
        while frame::send(&mut stream, &Reply::Leaves(leaves.clone())).await.is_ok() {
            tokio::time::sleep(HEARTBEAT / 10).await;
        }
    })
}

#[tokio::test]
async fn a_peer_that_trickles_leaves_does_not_hold_up_a_refill_from_another() {
    let mut fleet = Fleet::new(3);
    fleet.start(2).await;
    let offer = fleet.seal(HUB);
    fleet.validators[2].offer(offer.root, &offer.frames(16)).await.unwrap();
    fleet.ledger.post(offer.root);
    fleet.validators[2].until_it_holds(&offer.root).await;

    // The honest peer is away until the liar has been asked.
    fleet.validators[2].kill().await;
    let [_, pairs] = leaves_of(&offer, 0);
    let trickling = start_beside_a_trickling_peer(&mut fleet, pairs).await;
    fleet.start(2).await;
    // The liar's own request times out only after a minute.
    let refilled = fleet.validators[0].until_it_holds(&offer.root);
    tokio::time::timeout(Duration::from_secs(30), refilled).await.expect("it waited for the liar");
    trickling.abort();
}

#[tokio::test]
async fn a_peer_that_trickles_leaves_does_not_hold_up_a_refill_from_the_hub() {
    let mut fleet = Fleet::new(3);
    let offer = fleet.seal(HUB);
    fleet.ledger.post(offer.root);
    let [_, pairs] = leaves_of(&offer, 0);
    let trickling = start_beside_a_trickling_peer(&mut fleet, pairs).await;

    let asked = fleet.validators[0].until_it_asks_the_hub();
    let asked = tokio::time::timeout(Duration::from_secs(30), asked).await;
    let mut hub = asked.expect("it waited for the liar");
    for frame in leaves_of(&offer, 0) {
        hub.send(&Request::Leaves(frame)).await;
    }
    hub.send(&Request::RefillEnd(offer.root)).await;
    assert_eq!(hub.reply().await, Ok(Reply::Refilled));
    assert_proves(&fleet.validators[0], &offer.root).await;
    trickling.abort();
}
