//! What actions cost, and that nothing grows until it locks money in.

use meterline_protocol::{ledger::*, relay::RelayInfo, *};
use meterline_solana_layout::{data::Table, *};

use crate::{ledger::*, story::*, vm::*, world::*};

/// About a third of what one transaction may use.
const MOST_UNITS: u64 = 500_000;

fn within_bounds(vm: &mut Vm, name: &'static str, call: &Call) -> Done {
    let done = honestly(vm, name, call);
    assert!(done.units < MOST_UNITS, "{name} takes {} units", done.units);
    done
}

/// It prints the table in `solana/README.md`.
#[test]
fn costs() {
    let mut table = String::new();
    let mut send = |vm: &mut Vm, name: &'static str, call: &Call| {
        let bytes = |vm: &Vm| vm.owned().iter().map(|it| 128 + it.1.data.len() as i64).sum::<i64>();
        let (before, done) = (bytes(vm), within_bounds(vm, name, call));
        let mark = 128 + vm.account(call.accounts[4].address).data.len() as i64;
        if !name.is_empty() {
            let (size, kept) = (call.transaction_bytes(), (bytes(vm) - before - mark).max(0));
            table += &format!("| {name} | {} | {size} | {kept} |\n", done.units);
        }
        done
    };
    let mut story = Story::new(USUAL, &mut send);
    story.all();
    let fund = story.ledger.fund(other_key(999).public(), 1).units;
    let marks = story
        .ledger
        .vm
        .owned()
        .into_iter()
        .filter(|it| Rent::due_to(&it.1.data, story.ledger.now()).is_some());
    let marks = Vec::from_iter(marks.map(|it| it.0));
    let sweep = story.ledger.vm.send(&Call::sweep(program(), wallet(0), &marks)).unwrap().units;
    println!(
        "\n{table}`Fund` takes {fund} units, and a `Sweep` of {} accounts {sweep}",
        marks.len()
    );
}

#[test]
fn the_longest_proofs_fit() {
    let (accounts, providers) = (MAX_ACCOUNTS.ilog2(), MAX_PROVIDERS.ilog2());
    Story::new([accounts, providers, accounts], &mut within_bounds).all();
}

#[test]
fn a_hub_keeps_only_its_newest_roots() {
    let mut send = honestly;
    let mut story = Story::new(USUAL, &mut send);
    story.until_the_freeze();
    let mut sizes = Vec::new();
    for _ in 0..KEPT_ROOTS + 3 {
        story.ledger.act(RICH, story.next_root(1)).unwrap();
        let roots = story.ledger.vm.account(at(Seed::Roots(HubId(1))));
        sizes.push((roots.data.len(), roots.lamports));
    }
    story.ledger.audit();
    assert_eq!(sizes[sizes.len() - 3], sizes[sizes.len() - 1]);
    let call = story.ledger.call_for(RICH, story.next_root(1));
    let units = within_bounds(&mut story.ledger.vm, "a root", &call).units;
    println!(
        "\nWith {KEPT_ROOTS} roots in {:?} bytes and lamports, the next takes {units} units",
        sizes.pop().unwrap()
    );
}

#[test]
fn only_live_hubs_count_against_the_limit() {
    let mut send = honestly;
    let mut story = Story::new(USUAL, &mut send);
    story.until_the_freeze();
    let ledger = &mut story.ledger;
    let admit = |n| Action::AdmitHub(admission(other_key(n).public()));
    for n in ledger.book().hub_counts().1..MAX_HUBS {
        ledger.act(ADMIN, admit(1000 + n as u32)).unwrap();
    }
    assert_eq!(ledger.act(ADMIN, admit(999)), Err(Failure::TooManyHubs));
    ledger.act(HUB_OWNER, Action::Freeze { hub: HubId(9) }).unwrap();
    ledger.act(ADMIN, admit(999)).unwrap();

    let rows = vec![Leaves::default().row(0, 1, 0); MAX_ROWS + 1];
    let call = ledger.call_for(RICH, Action::Claim { provider: PROVIDER, rows });
    assert_eq!(ledger.execute(&call), Fate::Rejected(Rejection::TooLarge));
    ledger.audit();
}

/// Changes bytes of a row, to skip the millions of transactions that would lead there.
fn patch(vm: &mut Vm, seed: Seed, old: &[u8], new: &[u8]) {
    let mut data = vm.account(at(seed)).data;
    let start = data.windows(old.len()).rposition(|it| it == old).unwrap();
    data.splice(start..start + old.len(), new.iter().copied());
    vm.put(at(seed), program(), data);
}

#[test]
fn no_id_is_given_whose_proofs_would_not_fit() {
    let mut send = honestly;
    let mut story = Story::new(USUAL, &mut send);
    story.until_the_freeze();
    let ledger = &mut story.ledger;

    patch(&mut ledger.vm, Seed::Head, &encode(&[5u32, 3, 1]), &encode(&[5, 3, MAX_PROVIDERS - 1]));
    let providers = [ADMIN, STRANGER].map(|sender| {
        let mut call = ledger.call_for(sender, Action::RegisterProvider { payee: key(RICH) });
        for (account, id) in call.accounts.iter_mut().rev().zip([MAX_PROVIDERS - 1, MAX_PROVIDERS])
        {
            account.address = at(Seed::Provider(ProviderId(id)));
        }
        call
    });
    let hub = ledger.book().hub(HubId(1)).unwrap();
    let row =
        |most: u32, accounts: u32| encode(&(most, hub.admitted, hub.deposited, hub.pool, accounts));
    patch(
        &mut ledger.vm,
        Seed::Hub(hub.id),
        &row(hub.max_pairs, hub.accounts),
        &row(u32::MAX, MAX_ACCOUNTS - 1),
    );
    let open = Action::OpenAccount { hub: hub.id, signer: key(RICH), deposit: Amount(1) };
    let accounts = [RICH, STRANGER].map(|sender| ledger.call_for(sender, open.clone()));
    for [last, one_more] in [providers, accounts] {
        assert!(matches!(ledger.vm.send(&last).unwrap().report.unwrap().outcome, Some(Ok(_))));
        ledger.vm.refuses(&one_more, Fault::FULL);
    }
}

/// A hub's owner chooses the size of its row, and a payer can have every provider reserve.
#[test]
fn nobody_can_make_an_account_too_large_to_pay_out() {
    let mut send = honestly;
    let mut story = Story::new(USUAL, &mut send);
    story.before_the_roots();
    let relay = |n| RelayInfo { key: other_key(n).public(), address: "r".into() };
    story
        .ledger
        .act(HUB_OWNER, Action::SetHubRelays { hub: HUB, relays: (100..150).map(relay).collect() })
        .unwrap();
    let addresses = vec!["a".repeat(MAX_ADDRESS); MAX_ADDRESSES];
    story.ledger.act(HUB_OWNER, Action::SetHubAddresses { hub: HUB, addresses }).unwrap();
    story.roots();

    let address = at(Seed::Account { owner: key(PAYER), hub: HUB, signer: key(0) });
    let mut data = story.ledger.vm.account(address).data;
    data.extend(encode(&(Table::Reserving as u8, 0u16, Vec::from_iter(1..MAX_PROVIDERS))));
    story.ledger.vm.put(address, program(), data);
    for (action, due) in [(story.present(11), 10), (story.reserve(5, 31), 0), (story.settle(), 20)]
    {
        let call = story.ledger.call_for(PROVIDERS[0], action);
        let outcome = within_bounds(&mut story.ledger.vm, "an exit", &call).report.unwrap().outcome;
        assert!(
            matches!(outcome, Some(Ok(Effect::Presented { paid, .. })) if paid.0 == due),
            "{outcome:?}"
        );
    }
}
