//! The folder that release 0.2.0 left, and the history that it was made from.

use std::{fs, path::Path};

use meterline_client::{Error, Provider};
use meterline_ledger_client::Ledger;
use meterline_mirror::solana::{Call, address_of, wire};
use meterline_protocol::{
    AccountId, Amount, Attestation, Height, HubId, ProviderId, encode,
    ledger::{Action, Admission, Failure, Transaction, provider_key_message},
};

use crate::{
    solana::{Faults, Node, PROGRAM},
    within,
    world::{World, key, pass},
};

const ADMIN: u8 = 100;
const OWNER: u8 = 1;
const OLD_HOT_KEY: u8 = 2;
const VALIDATOR: u8 = 3;

fn carry_own(world: &World, sender: u8, action: Action) {
    let (sender, state) = (key(sender), world.solana.state_at(u64::MAX));
    let signed = Transaction::sign(&sender, state.head.ledger, Height(100), 0, action);
    let call = Call::execute(PROGRAM, address_of(&sender), state.chain.book(), &signed);
    let blockhash = encode(&[world.solana.finalized(); 4]).try_into().unwrap();
    world.solana.land(&wire::sign(&[call], &[&sender], blockhash).bytes);
}

/// Never change this: the sample holds its outcomes.
pub async fn history() -> World {
    let world = World::new();
    for party in [ADMIN, OWNER, OLD_HOT_KEY, VALIDATOR] {
        world.fund(&key(party), 1_000_000_000);
    }
    let (ledger, provider) = (world.solana.state_at(0).head.ledger, ProviderId(0));
    let (owner, amount) = (key(OWNER).public(), Amount(500));
    let account: AccountId = "0/0".parse().unwrap();
    let admit = |hot| {
        Action::AdmitHub(Admission {
            key: key(hot).public(),
            owner,
            addresses: vec!["hub:1".into()],
            relays: Vec::new(),
            validators: vec![key(VALIDATOR).public()],
            quorum: 1,
            max_pairs: 100,
        })
    };
    let new_key = Attestation::sign(&key(4), &provider_key_message(ledger, provider));
    let (since, until) = (Amount::ZERO, amount);
    let (address, proof_address) = ("v:1".into(), "v:2".into());
    for (sender, action) in [
        (VALIDATOR, Action::RegisterValidator { address, proof_address }),
        (ADMIN, admit(10)),
        (ADMIN, admit(11)),
        (OLD_HOT_KEY, Action::RegisterProvider { payee: owner }),
        (OWNER, Action::SwapProviderKey { provider, new_key }),
        (OLD_HOT_KEY, Action::RegisterProvider { payee: key(5).public() }),
        (OWNER, Action::OpenAccount { hub: HubId(0), signer: owner, deposit: amount }),
        (OWNER, Action::RequestWithdrawal { account, amount }),
        (OWNER, Action::Redeposit { from: account, since, until, hub: HubId(1), amount }),
    ] {
        carry_own(&world, sender, action);
    }
    pass(10).await;
    world
}

#[tokio::test(start_paused = true)]
async fn a_mirror_goes_on_from_the_folder_or_the_history_of_an_earlier_release() {
    let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/0.2.0/checkpoint");
    let world = history().await;
    let pruned = Faults { pruned_to: world.solana.finalized(), ..Faults::default() };
    pass(60).await;
    fs::create_dir(world.folder(0)).unwrap();
    fs::copy(sample, world.folder(0).join("checkpoint")).unwrap();
    let _from_the_folder = world.start(0, &[Node::new(&world.solana, 0, pruned)]);
    let _from_the_history = world.start(1, &[world.node()]);
    for ledger in [world.client(&[0]), world.client(&[1])] {
        let owned = within(20, ledger.accounts_of(key(OWNER).public())).await.unwrap().unwrap();
        let shown = Vec::from_iter(owned.iter().map(|it| (it.deposited.0, it.requests)));
        assert_eq!(shown, [(500, 1), (500, 0)]);
        let again = ledger.provider_of(key(OLD_HOT_KEY).public()).await.unwrap();
        assert_eq!(again.unwrap().id, ProviderId(1));
    }
}

#[tokio::test(start_paused = true)]
async fn no_client_acts_with_a_replaced_key_that_was_registered_before_the_upgrade() {
    let world = history().await;
    let _mirror = world.start(0, &[world.node()]);
    let resumed = Provider::resume(&world.full_client(0), key(OLD_HOT_KEY)).await;
    let barred = Failure::ReplacedKey { provider: ProviderId(0) };
    assert_eq!(resumed.err(), Some(Error::Ledger(barred.into())));
}

/// Release 0.2.0 has replaced key 4 too, and its thief tries to register it.
async fn thief_registers(carries_its_own: bool) -> bool {
    let (world, provider) = (history().await, ProviderId(0));
    let (_mirror, ledger) = (world.start(0, &[world.node()]), world.client(&[0]));
    let new_key = Attestation::sign(&key(6), &provider_key_message(ledger.id(), provider));
    world.fund(&key(4), 1_000_000);
    ledger.execute(&key(OWNER), Action::SwapProviderKey { provider, new_key }).await.unwrap();
    let register = Action::RegisterProvider { payee: key(4).public() };
    match carries_its_own {
        true => carry_own(&world, 4, register),
        false => drop(ledger.execute(&key(4), register).await),
    }
    pass(20).await;
    assert!(Provider::resume(&world.full_client(0), key(4)).await.is_err());
    ledger.provider_of(key(4).public()).await.unwrap().is_some()
}

#[tokio::test(start_paused = true)]
async fn a_mirror_does_not_register_a_key_that_the_earlier_release_replaced() {
    assert!(!thief_registers(false).await);
}

// known limit: journal/bugs/solana/old-key-gets-past-the-ledgers-door.md
#[tokio::test(start_paused = true)]
async fn nothing_is_sold_with_an_old_key_that_its_thief_has_registered_through_any_mirror() {
    let world = history().await;
    let pruned = Faults { pruned_to: world.solana.finalized(), ..Faults::default() };
    let _without_history = world.start(0, &[Node::new(&world.solana, 0, pruned)]);
    let _with_history = world.start(1, &[world.node()]);
    for client in [world.full_client(0), world.full_client(1)] {
        let stolen = client.ledger().provider_of(key(OLD_HOT_KEY).public()).await.unwrap();
        assert_eq!(stolen.unwrap().payee, key(5).public());
        for payee in [None, Some(key(OWNER).public())] {
            assert!(Provider::resume_to_sell(&client, key(OLD_HOT_KEY), payee).await.is_err());
        }
        let ours = Provider::resume_to_sell(&client, key(4), Some(key(OWNER).public())).await;
        assert_eq!(ours.unwrap().id(), ProviderId(0));
    }
}

// known limit: journal/bugs/solana/old-key-gets-past-the-ledgers-door.md
#[tokio::test(start_paused = true)]
async fn no_client_resumes_with_an_old_key_that_its_thief_has_carried_to_the_program() {
    assert!(thief_registers(true).await);
}
