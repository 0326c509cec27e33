use meterline_orders::*;
use meterline_protocol::Amount;

use crate::{buying::charge, store::*};

fn escrow() -> Purpose {
    Purpose::Escrow { item: Item::new("/", None), price: Amount(10), work_ms: 1000 }
}

#[test]
fn a_payer_takes_back_only_what_its_service_has_not_confirmed_in_time() {
    for is_swept in [false, true] {
        let mut store = Store::with_credit(100);
        let calls @ [done, lost, late] = [(); 3].map(|()| store.new_call());
        calls.iter().for_each(|call| _ = store.buy(*call, 1, 10, escrow()));
        store.run(Command::Checkpoint { call: done, charge: Amount::MAX });
        assert!(!store.give_up(lost));
        assert_eq!(charge(store.buy(late, 2, 10, escrow())), Some((Ending::Settled, 10)));

        store.now_ms += 1000;
        if is_swept {
            store.run(Command::Sweep { calls: calls.into() });
        }
        assert_eq!(store.credit(), 70);
        assert!(store.give_up(done) && store.give_up(lost));
        assert_eq!(charge(store.buy(late, 3, 10, escrow())), Some((Ending::TakenBack, 0)));
        assert_eq!(store.credit(), 90);

        store.run(Command::Sweep { calls: calls.into() });
        for _ in 0..2 {
            store.run(Command::Checkpoint { call: late, charge: Amount::MAX });
            assert!(store.give_up(late));
            assert_eq!(store.credit(), 80);
        }
    }
}
