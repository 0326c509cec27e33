//! Nodes whose slots are quick or slow, or that limit their callers' rates.

use meterline_ledger_client::Ledger;
use meterline_mirror::solana::{Address, Call, address_of, await_finalized, slot_time, wire};
use meterline_protocol::{Amount, encode};
use tokio::join;

use crate::{
    funded,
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
