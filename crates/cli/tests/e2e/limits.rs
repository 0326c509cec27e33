//! An owner pauses a hub's new accounts, and raises its limit on pairs.

use meterline_client::{Outcome, Reason};
use meterline_cluster::{Group, Launch, Plan};
use meterline_protocol::{HubId, Refusal};

use crate::{
    claiming::Terminal,
    rig::{PRICE, PROGRAM, Rig, buy, eventually},
};

#[tokio::test]
async fn a_paused_hub_gets_no_new_account_until_it_is_resumed() {
    let rig = Rig::start_with(Plan::local(2, 1).unwrap(), Launch::new(PROGRAM)).await;
    let terminal = Terminal::at(&rig);
    let key = rig.fleet.layout().owner_key_file(HubId(1));
    let owner = format!("--hub 1 --key {}", key.display());
    terminal.run(&format!("hub pause-accounts {owner}"), 0).await;
    assert!(terminal.run("status", 0).await.contains("hub 1 (new accounts paused)"));
    // Hub 1 has the fewest accounts.
    terminal.run("deposit 5 --key shop", 0).await;
    assert!(terminal.run("deposit 5 --hub 1 --key shop", 1).await.contains("paused"));
    terminal.run(&format!("hub resume-accounts {owner}"), 0).await;
    terminal.run("deposit 5 --hub 1 --key shop", 0).await;
    let accounts = rig.fleet.ledger().accounts_of(rig.providers[0].public()).await.unwrap();
    assert!(accounts.iter().map(|account| account.id.hub.0).eq([0, 1]));
}

#[tokio::test]
async fn a_full_hub_takes_new_pairs_once_its_limit_is_raised_and_they_are_paid() {
    let mut plan = Plan::local(1, 1).unwrap();
    plan.hubs[0].max_pairs = 2;
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    let (terminal, provider) = (Terminal::at(&rig), rig.provider(0));
    for payer in 0..2 {
        buy(&rig.payer(payer).await, &rig.provider(1)).await;
    }
    let voucher = rig.payer(0).await.pay(provider.id(), PRICE).await.unwrap();
    let full = Outcome::Refused(Reason::Hub(Refusal::HubFull));
    assert_eq!(provider.accept(voucher, Some(PRICE)).await, full);

    let proposal = terminal.json("hub propose-max-pairs 3 --hub 0").await;
    let key = rig.fleet.layout().owner_key_file(HubId(0));
    let mut raise = format!("hub raise-max-pairs --key {} {proposal}", key.display());
    for validator in rig.fleet.members(Group::Validators).take(3) {
        let key = validator.folder.join("validator.key");
        let approve = format!("validator approve {proposal} --key {}", key.display());
        raise += &format!(" {}", terminal.json(&approve).await);
    }
    terminal.run(&raise, 0).await;
    eventually("the hub takes the third pair", async || {
        provider.accept(voucher, Some(PRICE)).await != full
    })
    .await;
    rig.assert_paid(PRICE).await;
}
