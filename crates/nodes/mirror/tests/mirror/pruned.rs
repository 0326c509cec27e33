//! A mirror whose nodes have the program's accounts, and not its history.

use meterline_client::Provider;
use meterline_ledger_client::{Error, Ledger};
use meterline_protocol::{
    AccountId, Amount, Attestation, Height, HubId, ProviderId,
    feed::{Cursor, Event},
    ledger::{Action, Effect, Failure, Repayment, StorePosition, provider_key_message},
};

use crate::{
    FEE, FUNDS, funded, pay,
    samples::history,
    solana::{Faults, Node},
    within,
    world::{Mirror, World, key, pass},
};

fn start_pruned(world: &World) -> Mirror {
    let faults = Faults { pruned_to: world.solana.finalized(), ..Faults::default() };
    world.start(0, &[Node::new(&world.solana, 0, faults)])
}

#[tokio::test(start_paused = true)]
async fn a_mirror_with_no_checkpoint_starts_from_a_node_that_prunes() {
    let world = history().await;
    let (mut mirror, _whole) = (start_pruned(&world), world.start(1, &[world.node()]));
    let shown = async |mirror| {
        let (ledger, mut parties) = (world.client(&[mirror]), Vec::new());
        for key in (1..=6).map(|party| key(party).public()) {
            let (balance, records) = (ledger.balance(key).await, ledger.records_of(key).await);
            parties.push((
                balance,
                records,
                ledger.provider_of(key).await,
                ledger.validator(key).await,
            ));
        }
        (parties, ledger.hubs().await.unwrap())
    };
    assert_eq!(within(60, shown(0)).await, Some(shown(1).await));

    let (ledger, from) = (world.client(&[0]), Cursor { height: world.final_height(), offset: 0 });
    let (account, amount) = ("0/0".parse::<AccountId>().unwrap(), Amount(5));
    for (sender, action) in
        [(1, Action::Deposit { account, amount }), (2, pay(3, world.balance(&key(2)) - FEE))]
    {
        within(60, ledger.execute(&key(sender), action)).await.unwrap().unwrap();
        pass(30).await;
        mirror.kill().await;
        mirror = start_pruned(&world);
        assert_eq!(within(60, shown(0)).await, Some(shown(1).await));
        let events = ledger.feed(HubId(0), from).await.unwrap().unwrap().events;
        assert_eq!(events[1..], [Event::Deposited { account: account.index, amount }]);
    }
    let first = Cursor { height: Height(0), offset: 0 };
    let events =
        async |mirrors| world.client(mirrors).feed(HubId(0), first).await.unwrap().unwrap().events;
    assert_eq!(within(60, events(&[0])).await, None, "it must not pass for empty");
    assert_eq!(within(60, events(&[0, 1])).await, Some(events(&[1]).await));
}

#[tokio::test(start_paused = true)]
async fn a_float_its_ceiling_and_the_count_of_refunds_outlast_the_history() {
    let (world, provider, account) = (history().await, ProviderId(0), "0/0".parse().unwrap());
    let (whole, ledger) = (world.start(1, &[world.node()]), world.client(&[1]));
    let (amount, zero) = (Amount(70), Amount::ZERO);
    let position = StorePosition { store: 7, generation: 0, records: 0 };
    let (origin, before, seen, totals) = (7, zero, zero, zero);
    let repayment =
        Box::new(Repayment { provider, position, origin, account, amount, before, seen, totals });
    let hot_key = Attestation::sign(&key(4), &repayment.message(ledger.id()));
    world.fund(&key(4), FUNDS);
    for (sender, action) in [
        (3, Action::FundFloat { provider, amount }),
        (1, Action::SetRefundCeiling { provider, ceiling: Amount(9) }),
        (4, Action::NameStore { store: Some(7) }),
        (3, Action::Repay { repayment, hot_key }),
    ] {
        ledger.execute(&key(sender), action).await.unwrap();
    }
    whole.kill().await;
    pass(5).await;
    let (_mirror, ledger) = (start_pruned(&world), world.client(&[0]));
    assert_eq!(ledger.refunded(provider, account).await, Ok(amount + Amount(FEE)));
    let set = ledger.execute(&key(4), Action::SetFloat { provider, target: Amount(50) }).await;
    assert_eq!(set, Ok(Effect::FloatSet { provider, target: Amount(50), released: Amount(20) }));
    let float = ledger.float(provider).await.unwrap().unwrap();
    assert_eq!((float.held, float.ceiling), (Amount(50), Amount(9)));
}

#[tokio::test(start_paused = true)]
async fn a_transaction_in_the_lost_history_does_not_pass_for_expired() {
    let world = funded().await;
    let (_whole, ledger) = (world.start(1, &[world.node()]), world.client(&[1]));
    let transaction = ledger.sign(&key(1), pay(2, 1)).await.unwrap();
    ledger.send(&transaction).await.unwrap();
    pass(5).await;
    let _mirror = start_pruned(&world);
    let again = within(400, world.client(&[0]).send(&transaction)).await;
    assert!(matches!(again, Some(Err(Error::Undecided(_)))), "{again:?}");
    assert_eq!(world.balance(&key(2)), FUNDS + 1);
}

#[tokio::test(start_paused = true)]
async fn a_restore_does_not_wait_for_one_node_of_three() {
    let world = funded().await;
    let faults =
        |chance| Faults { chance, pruned_to: world.solana.finalized(), ..Faults::default() };
    let _mirror =
        world.start(0, &[0.0, 0.0, 1.0].map(|it| Node::new(&world.solana, 0, faults(it))));
    assert_eq!(
        within(60, world.client(&[0]).balance(key(1).public())).await,
        Some(Ok(Amount(FUNDS)))
    );
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug: journal/bugs/solana/feeds-are-lost-with-the-history.md"]
async fn a_hubs_feed_outlasts_all_checkpoints_and_all_history() {
    let world = history().await;
    let (_mirror, first) = (start_pruned(&world), Cursor { height: Height(0), offset: 0 });
    assert!(within(60, world.client(&[0]).feed(HubId(0), first)).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn without_the_history_only_a_key_that_the_earlier_release_replaced_is_forgotten() {
    let (world, provider) = (history().await, ProviderId(0));
    let (whole, ledger) = (world.start(1, &[world.node()]), world.client(&[1]));
    let new_key = Attestation::sign(&key(6), &provider_key_message(ledger.id(), provider));
    world.fund(&key(4), FUNDS);
    ledger.execute(&key(1), Action::ReplaceProviderKey { provider, new_key }).await.unwrap();
    whole.kill().await;
    pass(5).await;
    let (_mirror, client) = (start_pruned(&world), world.full_client(0));
    let register = Action::RegisterProvider { payee: key(4).public() };
    let registered = client.ledger().execute(&key(4), register).await;
    assert_eq!(registered, Err(Failure::ReplacedKey { provider }.into()));
    // Whoever has dropped the old key from its settings is paid as before.
    let resumed = Provider::resume_to_sell(&client, key(6), Some(key(1).public())).await;
    let info = resumed.unwrap().info().await.unwrap();
    assert_eq!((info.id, info.payee), (provider, key(1).public()));
}

#[tokio::test(start_paused = true)]
async fn without_the_history_no_client_acts_for_the_thief_of_an_old_key() {
    let world = history().await;
    let _mirror = start_pruned(&world);
    assert!(Provider::resume(&world.full_client(0), key(2)).await.is_err());
    let (client, ours, thiefs) = (world.full_client(0), key(1).public(), key(5).public());
    let named = Provider::resume_to_sell(&client, key(2), Some(ours)).await;
    assert_eq!(named.err(), Some(meterline_client::Error::WrongPayee(thiefs)));
    // The present key cannot be told from that one, so it sells only with a payee, and always claims.
    assert_eq!(Provider::resume(&client, key(4)).await.err(), Some(Error::NoHistory.into()));
    Provider::resume_to_sell(&client, key(4), Some(ours)).await.unwrap();
    Provider::resume_to_settle(&client, key(4)).await.unwrap();
}
