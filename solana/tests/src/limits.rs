//! Whatever a mirror takes must run. A client splits only what is refused as `TooLarge`, so an action
//! that fits and then exhausts the VM's heap, compute units or calls would be sent whole for ever.

use meterline_protocol::{ledger::*, relay::RelayInfo, *};
use meterline_solana_layout::*;

use crate::{ledger::*, story::*, world::*};

/// Two thirds of what one transaction may use.
const MOST_UNITS: u64 = 933_000;

/// The call with the most rows that fits.
fn longest(ledger: &mut Ledger, sender: usize, action: impl Fn(usize) -> Action) -> (usize, Call) {
    let calls = (1..).map(|rows| (rows, ledger.call_for(sender, action(rows))));
    calls.take_while(|(rows, call)| call.can_run(&action(*rows))).last().unwrap()
}

fn run(ledger: &mut Ledger, (rows, call): &(usize, Call)) -> Effect {
    let done = ledger.vm.send(call).unwrap_or_else(|why| panic!("{rows} rows: {}", why.0));
    assert!(done.units < MOST_UNITS, "{rows} rows take {} units", done.units);
    let Fate::Executed(outcome) = ledger.compare(call, &Ok(done)) else { panic!() };
    ledger.audit();
    outcome.unwrap()
}

/// Gives a hub the longest addresses, and all the relays that fit.
fn enlarge(ledger: &mut Ledger, hub: HubId) {
    let addresses = vec!["a".repeat(MAX_ADDRESS); MAX_ADDRESSES];
    ledger.act(HUB_OWNER, Action::SetHubAddresses { hub, addresses }).unwrap();
    let relays = relays();
    let set = |count| Action::SetHubRelays { hub, relays: relays[..count].to_vec() };
    let call = longest(ledger, HUB_OWNER, set);
    run(ledger, &call);
}

fn relays() -> Vec<RelayInfo> {
    let relay = |n| RelayInfo { key: other_key(n).public(), address: "r".into() };
    (100..228).map(relay).collect()
}

/// An admission holds more relays than `SetHubRelays`, which must list an account for each.
#[test]
fn a_claim_with_the_shortest_proofs_at_the_largest_hubs() {
    let mut send = honestly;
    let mut story = Story::new([0; 3], &mut send);
    story.before_the_roots();
    let (relays, addresses) = (relays(), vec!["a".repeat(MAX_ADDRESS); MAX_ADDRESSES]);
    let admit = |hub: u16, count: usize| {
        let admission = admission(other_key(hub.into()).public());
        Action::AdmitHub(Admission { relays: relays[..count].to_vec(), ..admission })
    };
    let (most, _) = longest(&mut story.ledger, ADMIN, |count| admit(5, count));
    for hub in 5..35 {
        story.ledger.act(ADMIN, admit(hub, most)).unwrap();
        let set = Action::SetHubAddresses { hub: HubId(hub), addresses: addresses.clone() };
        story.ledger.act(HUB_OWNER, set).unwrap();
        let open = Action::OpenAccount { hub: HubId(hub), signer: key(0), deposit: Amount(9) };
        story.ledger.act(PAYER, open).unwrap();
        story.ledger.pass(SLOTS);
        story.ledger.act(RICH, story.next_root(hub)).unwrap();
    }
    let rows = Vec::from_iter((5..35).map(|hub| story.claim_row(hub)));
    let claim = |count| Action::Claim { provider: PROVIDER, rows: rows[..count].to_vec() };
    let call = longest(&mut story.ledger, RICH, claim);
    let (paid, bad_rows) = (Amount(call.0 as u64), Vec::new());
    story.ledger.vm.heap_bytes = HEAP_BYTES / 4 * 3;
    assert_eq!(
        run(&mut story.ledger, &call),
        Effect::Claimed { provider: PROVIDER, paid, bad_rows }
    );
}

/// A payer knows its pairs' addresses, and gains if the provider misses the window.
#[test]
fn the_shortest_receipts_with_lamports_sent_to_their_pairs() {
    for [is_prefunded, is_rooted, has_float] in (0..8).map(|it| [1, 2, 4].map(|bit| it & bit > 0)) {
        let mut send = honestly;
        let mut story = Story::new([0; 3], &mut send);
        story.before_the_roots();
        enlarge(&mut story.ledger, HUB);
        story.ledger.pass(if is_rooted { 0 } else { SLOTS });
        for signer in (5..15).map(key) {
            let open = Action::OpenAccount { hub: HUB, signer, deposit: Amount(9) };
            story.ledger.act(PAYER, open).unwrap();
        }
        story.roots();
        if has_float {
            let set = Action::SetFloat { provider: PROVIDER, target: Amount(4) };
            story.ledger.act(PROVIDERS[0], set).unwrap();
        }
        let rows = Vec::from_iter((0..15).rev().map(|index| story.row_among(1, index, 3)));
        let (ledger, hub_key) = (&mut story.ledger, other_key(0).public());
        let call = longest(ledger, PROVIDERS[0], |count| Action::Reserve {
            hub: HUB,
            hub_key,
            provider: PROVIDER,
            rows: rows[..count].to_vec(),
        });
        for index in (0..15).filter(|_| is_prefunded) {
            let least = ledger.vm.svm.minimum_balance_for_rent_exemption(0);
            ledger.vm.give_lamports(at(Seed::Pair(account(0, index), PROVIDER)), least);
        }
        let Effect::Presented { paid, bad_rows, .. } = run(ledger, &call) else { panic!() };
        let reserved = ledger.book().reserved(PROVIDER, account(0, 0)).count();
        assert_eq!((reserved + paid.0 as usize / 3, bad_rows), (call.0, Vec::new()));
    }
}
