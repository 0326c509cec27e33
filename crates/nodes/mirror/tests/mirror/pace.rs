//! Nodes whose slots are quick or slow, or that limit their callers' rates.

use std::time::Duration;

use meterline_ledger_client::Ledger;
use meterline_mirror::solana::{Address, Call, address_of, await_finalized, slot_time, wire};
use meterline_protocol::{Amount, Height, encode, ledger::Rejection};
use tokio::join;

use crate::{
    FUNDS, funded, pay,
    solana::{Faults, Node, PROGRAM},
    within,
    world::{World, key, pass},
};

#[tokio::test(start_paused = true)]
async fn a_mirror_gets_past_many_unnumbered_transactions_under_a_rate_limit() {
    let (world, stranger) = (funded().await, key(9));
    for number in 0..300_u64 {
        let unused = Address(encode(&[number; 4]).try_into().unwrap());
        let sweep = Call::sweep(PROGRAM, address_of(&stranger), &[unused]);
        let blockhash = encode(&[world.solana.finalized(); 4]).try_into().unwrap();
        world.solana.land(&wire::sign(&[sweep], &[&stranger], blockhash).bytes);
    }
    world.fund(&key(3), 7);
    pass(10).await;
    let faults = Faults { fetches_a_second: Some(100), ..Faults::default() };
    let _mirror = world.start(0, &[Node::new(&world.solana, 0, faults)]);
    assert_eq!(within(20, world.client(&[0]).balance(key(3).public())).await, Some(Ok(Amount(7))));
}

#[tokio::test(start_paused = true)]
async fn slots_are_timed_closely_although_the_node_is_held_up() {
    let world = World::new();
    let node = world.node();
    let hold_up = async {
        pass(1).await;
        node.faults.lock().stuck_at = Some(world.solana.finalized());
        pass(10).await;
        node.faults.lock().stuck_at = None;
    };
    let measured = join!(slot_time(&*node), hold_up).0.unwrap();
    assert!((200..=210).contains(&measured.as_millis()), "{measured:?}");
}

#[tokio::test(start_paused = true)]
async fn slow_slots_are_waited_for_and_a_standstill_is_not() {
    let node = World::new().node();
    node.faults.lock().stuck_at = Some(0);
    let a_slot_a_second = async {
        for slot in 1..=232 {
            pass(1).await;
            node.faults.lock().stuck_at = Some(slot);
        }
    };
    assert_eq!(join!(await_finalized(&*node, |slot| slot == 232), a_slot_a_second).0, Ok(()));
    assert!(within(130, await_finalized(&*node, |slot| slot > 232)).await.unwrap().is_err());
}

#[tokio::test(start_paused = true)]
async fn one_node_that_lags_or_is_slow_hides_no_final_block_from_a_newcomer() {
    for count in [2, 3] {
        for (lag, latency) in
            [(28, Duration::ZERO), (9, Duration::ZERO), (0, Duration::from_secs(1))]
        {
            let world = funded().await;
            let nodes = Vec::from_iter((0..count).map(|_| world.node()));
            let _mirror = world.start(0, &nodes);
            for step in 0..30 {
                *nodes[0].faults.lock() =
                    Faults { lag: lag.min(step), latency, ..Faults::default() };
                pass(1).await;
            }
            for _ in 0..10 {
                let known = world.final_height();
                assert!(
                    within(1, world.client(&[0]).reach(Height(0))).await.unwrap().unwrap() >= known
                );
                pass(1).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_is_too_slow_to_greet_is_not_ready() {
    let world = funded().await;
    let faults = Faults { latency: Duration::from_secs(1), ..Faults::default() };
    let _mirror = world.start(0, &[Node::new(&world.solana, 0, faults)]);
    pass(30).await;
    assert!(!world.serves(0).await);
}

#[tokio::test(start_paused = true)]
async fn a_block_has_solanas_date_whenever_it_is_replayed() {
    let world = funded().await;
    let (_mirror, (landed, state)) =
        (world.start(0, &[world.node()]), world.solana.log.lock()[0].clone());
    let block = world.client(&[0]).block(state.head.height_at(landed.slot)).await.unwrap().unwrap();
    assert_eq!(block.header.unix_ms, 1000 * u64::from(landed.unix_s.unwrap()));
}

#[tokio::test(start_paused = true)]
async fn a_command_ends_when_a_transaction_that_nobody_can_carry_has_expired() {
    let world = funded().await;
    let faults = Faults { drops_sends: true, ..Faults::default() };
    let _mirror = world.start(0, &[Node::new(&world.solana, 0, faults)]);
    let sent = within(330, world.impatient_client(0).execute(&key(1), pay(2, 1))).await;
    assert_eq!((sent, world.balance(&key(1))), (Some(Err(Rejection::Expired.into())), FUNDS));
}
