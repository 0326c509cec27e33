//! What the ledger leaves on disk. If this changes, so must the version in the replica's `format.rs`.

use std::collections::BTreeSet;

use meterline_protocol::{ledger::*, *};
use meterline_settlement::{Chain, check};

use crate::{evidence::*, world::*};

const PAYER: usize = OWNERS[0][0];
const TABLES: u8 = 25;

/// A hub's life and end, block by block, with every kind of action and of evidence.
fn story() -> Vec<Vec<(usize, Action)>> {
    let (mine, amount, provider) = (account(0, 0), Amount(7), ProviderId(0));
    let leaves = Leaves::at_genesis().pay(0, 0, 10).release(0, 7);
    let register = Action::RegisterHub { addresses: vec!["hub:1".into()], bond: Amount(BOND) };
    let parties = vec![
        (RICH, Action::Transfer { to: key(PAYER), amount }),
        (RICH, register),
        (STRANGER, Action::RegisterProvider),
        (RICH, Action::OpenAccount { hub: HubId(1), signer: key(RICH), deposit: amount }),
        (RICH, Action::Deposit { account: account(1, 0), amount }),
        (PAYER, Action::RequestWithdrawal { account: mine, amount }),
    ];
    let root = vec![(HUBS[0], Action::PostRoot(leaves.root(&SHORT, 0, 1)))];
    let subjects = [
        Subject::Accounts { from: mine.index },
        Subject::Providers { from: provider },
        Subject::Pairs { provider, from: mine.index },
        Subject::Listing { account: mine.index },
    ];
    let demands = [PAYER, PAYER, PROVIDERS[0], PAYER].into_iter().zip(subjects);
    let demands = demands.map(|(by, it)| (by, Action::Demand { demand: demand(1, it), pages: 1 }));
    let answers = subjects.map(|subject| match subject {
        Subject::Listing { .. } => answer(demand(1, subject), 0, leaves.listing(0, [(0, 10)])),
        _ => answer(demand(1, subject), 0, leaves.opening(subject)),
    });
    let anyone = |actions: &[Action]| Vec::from_iter(actions.iter().map(|a| (STRANGER, a.clone())));
    let in_vain = [Action::Freeze { hub: HUB }, leaves.misstated(1, 0), leaves.present(9, vec![])];
    let claim = Action::Claim { provider, rows: vec![leaves.row(0, 1, 0), leaves.row(0, 2, 0)] };
    let wait = |blocks: u32| vec![Vec::new(); blocks as usize];
    [
        vec![parties, root, demands.collect(), answers.map(|it| (HUBS[0], it)).into()],
        vec![anyone(&in_vain), anyone(&fell([(1, &leaves), (2, &leaves)], 0, 0))],
        wait(ANSWER),
        vec![anyone(&[claim, leaves.withdrawal(mine, 1)])],
        vec![anyone(&[leaves.shorted(1, (0, 0, 11, 1))])],
        vec![anyone(&[leaves.present(0, vec![leaves.presented((0, 0, 120, 2))])])],
        wait(PRESENTATION),
        vec![anyone(&[leaves.refund(1), Action::Compensate { hub: HUB, provider }])],
    ]
    .concat()
}

#[test]
fn the_bytes_of_transactions_and_checkpoints_never_change() {
    let mut chain = Chain::new(&short_genesis()).unwrap();
    let (ledger, mut logged, mut chunks) = (chain.book().ledger(), Vec::new(), Vec::new());
    for (date, block) in (0..).zip(story()) {
        for (sender, action) in block {
            let signed = Transaction::sign(&KEYS[sender], ledger, Height(date + 1), 0, action);
            let checked = check(ledger, &encode(&signed)).unwrap();
            logged.push(checked.clone());
            chain.admit(checked).unwrap();
        }
        chunks.extend(chain.save());
        chain.make_block(date);
    }
    chunks.extend(chain.save());
    // An empty table leaves no chunk, and would not be pinned.
    let tables = BTreeSet::from_iter(chunks.iter().map(|chunk| chunk[0]));
    assert!(tables.iter().copied().eq(0..TABLES), "only these tables had rows: {tables:?}");
    assert!(chain.load(&[TABLES]).is_err(), "there is a new table: give it a row above");
    let digests = [encode(&logged), encode(&chunks)].map(|it| Hash::of(&[&it]).to_string());
    assert_eq!(
        digests,
        [
            "832af975c07253d208c82e026ac819f8c090e31c4fac704f8f49426eb4993f64",
            "8620a407eefa542964daa8db786a1302e2ad6aa6c3ce609ef4dd157a97ba4e76"
        ]
    );
}
