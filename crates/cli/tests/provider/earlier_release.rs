//! What release 0.2.0 sent to the ledger, and left no record of.

use meterline_client::{Error, Provider};
use meterline_fixture::Parties;
use meterline_host::keyfile;
use meterline_protocol::{
    Amount, Attestation, HubId, ProviderId,
    ledger::{ALL_FOR_A_MOVE, Action, Failure, Rejection, Terms, provider_key_message},
};

use crate::shop::{Shop, account};

#[tokio::test]
async fn a_hot_key_that_it_replaced_never_sells_for_its_thief() {
    let (payee, old, new) = (keyfile::generate(), keyfile::generate(), keyfile::generate());
    let shop = Shop::start_with(|plan| plan.add_provider(&old, &payee, Amount(1_000_000))).await;
    let (client, ledger, provider) =
        (shop.provider().client().clone(), shop.fleet.ledger(), ProviderId(1));
    ledger
        .execute(&old, Action::Transfer { to: payee.public(), amount: Amount(500_000) })
        .await
        .unwrap();
    let new_key = Attestation::sign(&new, &provider_key_message(ledger.id(), provider));
    ledger.execute(&payee, Action::SwapProviderKey { provider, new_key }).await.unwrap();

    let barred = Some(Error::Ledger(Failure::ReplacedKey { provider }.into()));
    assert_eq!(Provider::register(&client, old.clone(), old.public()).await.err(), barred);
    keyfile::write(&shop.folder().join("old.key"), &old).unwrap();
    let (code, said) = shop.try_run("replace-key --provider 0 --new-key old.key").await;
    assert!(code == 1 && said.contains("has been replaced"), "{said}");
    let registered = ledger.execute(&old, Action::RegisterProvider { payee: old.public() }).await;
    assert_eq!(registered, Err(Rejection::ReplacedKey { provider }.into()));
    assert_eq!(Provider::resume(&client, new).await.unwrap().id(), provider);
}

#[tokio::test]
async fn its_move_cuts_no_successor_off_and_its_withdrawal_does() {
    let shop = Shop::start(Terms::default()).await;
    let (client, ledger) = (shop.provider().client().clone(), shop.fleet.ledger());
    let takes_top_ups_after = async |payer: u32, amount| {
        let (owner, account) = (&shop.payers[payer as usize], account(payer));
        let fund = Action::Transfer { to: owner.public(), amount: Amount(300_000) };
        ledger.execute(&shop.key, fund).await.unwrap();
        ledger.execute(owner, Action::RequestWithdrawal { account, amount }).await.unwrap();
        let moved = client.move_account(owner, account, HubId(1)).await.unwrap();
        client.record(moved.account).await.unwrap().takes_top_ups()
    };
    let both =
        tokio::join!(takes_top_ups_after(0, ALL_FOR_A_MOVE), takes_top_ups_after(1, Amount::MAX));
    assert_eq!(both, (true, false));
}
