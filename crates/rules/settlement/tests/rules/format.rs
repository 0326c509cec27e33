//! What the ledger leaves on disk. If this changes, so must the version in the replica's `format.rs`.

use std::collections::BTreeSet;

use meterline_protocol::{ledger::*, *};
use meterline_settlement::{Chain, check};

use crate::{
    hubs::{approved, raise, replacement},
    world::*,
};

const PAYER: usize = OWNERS[0][0];
const TABLES: u8 = 29;

/// A hub's life and end, block by block, with every kind of action but those on its limits.
fn story() -> Vec<Vec<(usize, Action)>> {
    let mine = account(0, 0);
    let amount = Amount(20);
    let provider = ProviderId(0);
    let leaves = Leaves::at_genesis().pay(0, 0, 10).release(0, 7);
    let consent = provider_key_message(book().ledger(), ProviderId(3));
    let new_key = Attestation::sign(&KEYS[STRANGER], &consent);
    let parties = vec![
        (RICH, Action::Transfer { to: key(PAYER), amount }),
        (RICH, Action::RegisterValidator { address: "v:1".into(), proof_address: "v:2".into() }),
        (ADMIN, Action::AdmitHub(admission(key(STRANGER)))),
        (HUB_OWNER, Action::SetHubAddresses { hub: HUB, addresses: vec!["hub:1".into()] }),
        (HUB_OWNER, approved(replacement(), &VALIDATORS)),
        (RICH, Action::RegisterProvider { payee: key(RICH) }),
        (RICH, Action::NameStore { store: Some(7) }),
        (
            RICH,
            Action::AdvanceStore {
                position: StorePosition { store: 7, generation: 8, records: 9 },
            },
        ),
        (RICH, Action::SwapProviderKey { provider: ProviderId(3), new_key }),
        (RICH, Action::OpenAccount { hub: HubId(1), signer: key(RICH), deposit: amount }),
        (RICH, Action::Deposit { account: account(1, 0), amount }),
        (
            RICH,
            Action::Redeposit {
                from: account(1, 2),
                since: Amount::ZERO,
                until: amount,
                hub: HubId(1),
                amount,
            },
        ),
        (PAYER, Action::BuyPairs { account: mine, pairs: 2 }),
        (PAYER, Action::RequestWithdrawal { account: mine, amount }),
        (HUB_OWNER, Action::CloseHub { hub: HUB, successor: Some(HubId(1)) }),
    ];
    let anyone = |actions: &[Action]| Vec::from_iter(actions.iter().map(|a| (STRANGER, a.clone())));
    let claim = Action::Claim { provider, rows: vec![leaves.row(0, 1, 0), leaves.row(0, 2, 0)] };
    let mut blocks = vec![
        parties,
        vec![(HUBS[0], certified(leaves.root(&book(), 0, 1)))],
        anyone(&[Action::Freeze { hub: HUB }, claim, leaves.withdrawal(mine, 1)]),
        anyone(&[Action::ProveFraud(Box::new(leaves.fraud_proof(1, (0, 0, 11, 1))))]),
        anyone(&[leaves.present(0, vec![leaves.presented((0, 0, 120, 2))])]),
        vec![(PROVIDERS[1], leaves.reserve(1, &[(1, 1, 5, 2)]))],
        anyone(&[leaves.settle(1, 1)]),
    ];
    blocks.extend(vec![Vec::new(); PRESENTATION as usize]);
    blocks.push(anyone(&[leaves.refund(1)]));
    blocks
}

fn a_float() -> Vec<Vec<(usize, Action)>> {
    let (provider, leaves) = (ProviderId(0), Leaves::at_genesis().pay(0, 0, 10));
    let refund = leaves.repay_from_float(1, repayment(0, account(0, 0), 0));
    let actions = [
        (PROVIDERS[0], Action::NameStore { store: Some(7) }),
        (PROVIDERS[0], Action::SetFloat { provider, target: Amount(30) }),
        (HUBS[0], certified(leaves.root(&book(), 0, 1))),
        (PAYEES[0], Action::SetRefundCeiling { provider, ceiling: Amount(40) }),
        (RICH, Action::FundFloat { provider, amount: Amount(4) }),
        (PROVIDERS[0], Action::LockCounts { provider, is_locked: true }),
        (HUB_OWNER, Action::Freeze { hub: HUB }),
        (STRANGER, leaves.present(0, vec![leaves.presented((0, 0, 13, 2))])),
        (PROVIDERS[0], refund),
    ];
    actions.map(|it| vec![it]).into()
}

fn a_move_and_a_new_key() -> Vec<(usize, Action)> {
    let (ledger, provider) = (book().ledger(), ProviderId(3));
    let (from, to, zero) = (account(0, 2), account(1, 2), Amount::ZERO);
    let new_key = Attestation::sign(&KEYS[STRANGER], &provider_key_message(ledger, provider));
    let owner = Attestation::sign(&KEYS[RICH], &move_message(ledger, from, to, 9));
    let actions = [
        Action::RegisterProvider { payee: key(RICH) },
        Action::NameStore { store: Some(7) },
        repay(ledger, RICH, repayment(3, account(0, 0), 0)),
        Action::ReplaceProviderKey { provider, new_key },
        Action::OpenAccount { hub: from.hub, signer: key(RICH), deposit: Amount(5) },
        Action::OpenAccount { hub: to.hub, signer: key(RICH), deposit: zero },
        Action::BeginMove { from, hub: to.hub, withdrawals: 0, old_moves: 0 },
        Action::FinishMove {
            from,
            to,
            requests: 1,
            withdrawn: zero,
            amount: zero,
            expires: 9,
            owner,
        },
        Action::TopUp { account: to, amount: Amount(6) },
        Action::BeginMove { from: to, hub: from.hub, withdrawals: 0, old_moves: 0 },
    ];
    actions.map(|it| (RICH, it)).into()
}

/// The same, as it was before moves had an expiry and refunds a count.
fn an_old_move_and_a_new_key() -> Vec<(usize, Action)> {
    let old = |action| match action {
        Action::NameStore { .. } | Action::Repay { .. } => None,
        Action::BeginMove { from, hub, withdrawals, .. } => {
            Some(Action::OldBeginMove { from, hub, withdrawals })
        }
        Action::FinishMove { from, to, requests, withdrawn, amount, .. } => {
            let owner =
                Attestation::sign(&KEYS[RICH], &move_message(book().ledger(), from, to, 0)[..25]);
            Some(Action::OldFinishMove { from, to, requests, withdrawn, amount, owner })
        }
        other => Some(other),
    };
    a_move_and_a_new_key().into_iter().filter_map(|(sender, it)| Some((sender, old(it)?))).collect()
}

#[test]
fn the_bytes_of_a_move_without_an_expiry_never_change() {
    assert_eq!(
        record(vec![an_old_move_and_a_new_key()]).0,
        [
            "ce696283cb907472ebc12ddf0461f8ac37a9ffbef20ae5731e68c66b542dc463",
            "c84a9e0b1914e35548331953f51fa7c38d5bf313dadd14dd7e38c988956c8f21"
        ]
    );
}

/// The digests of what `story` logs and saves, and the tables that had rows.
fn record(story: Vec<Vec<(usize, Action)>>) -> ([String; 2], BTreeSet<u8>) {
    let mut chain = Chain::new(&genesis()).unwrap();
    let (ledger, mut logged, mut chunks) = (chain.book().ledger(), Vec::new(), Vec::new());
    for (date, block) in (0..).zip(story) {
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
    let digests = [encode(&logged), encode(&chunks)].map(|it| Hash::of(&[&it]).to_string());
    (digests, chunks.iter().map(|chunk| chunk[0]).collect())
}

#[test]
fn the_bytes_of_transactions_and_checkpoints_never_change() {
    let limit = PairLimit { hub: HUB, max_pairs: 200, expires: Height(9) };
    let limits = [Action::PauseAccounts { hub: HUB, paused: true }, raise(limit, &VALIDATORS)];
    let (digests, mut tables) = record(story());
    let (of_limits, more_tables) = record(vec![limits.map(|it| (HUB_OWNER, it)).into()]);
    tables.extend(more_tables);
    let (of_moves, more_tables) = record(vec![a_move_and_a_new_key()]);
    tables.extend(more_tables);
    assert_eq!(
        of_moves,
        [
            "5f7d1c0ef1fe1e0c671fe405a89d6dbe39d35b9be9d5ee3e4fd4aa82bf691050",
            "7b590ada1b796fbd231b1b3811a142956536dc331461ee604c5a702a311140d6"
        ]
    );
    let (of_floats, more_tables) = record(a_float());
    tables.extend(more_tables);
    assert_eq!(
        of_floats,
        [
            "5604399f4e73c1a26c449313ac765b23e07b64c15fcc19c0f48fa35e3944817e",
            "e31abacde94cec463fbf673a1d3bc9f6b010d740056c4837f2104964ab2bb583"
        ]
    );
    // An empty table leaves no chunk, and would not be pinned.
    assert!(tables.iter().copied().eq(0..TABLES), "only these tables had rows: {tables:?}");
    assert!(Chain::default().load(&[TABLES]).is_err(), "there is a new table: give it a row above");
    assert_eq!(
        of_limits,
        [
            "dc154b17e294422aa91fdb93947e503885d5ffa86305f818a1758f3d7dffa968",
            "1f80622811e2784f7b658543bd7c43995f16a2c59c85bbbf1213418668c98755"
        ]
    );
    assert_eq!(
        digests,
        [
            "5517c24f30ed46bc2178dc26b9f054105abcd6077365858312af63e4fb8daf62",
            "1ebc7d15333efc80703177b7fa794f8db42e73f561a707b7b63845ef84497dab"
        ]
    );
}
