//! A root that takes many frames to send and several objects to store.

use std::sync::Arc;

use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, Epoch, Hash, Height, Node, PairLeaf, ProviderId,
    ProviderLeaf, Root,
    validator::{Leaves, PairTotals, Reply, Request},
};

use crate::{
    HUB, assert_proves,
    harness::{ScriptedLedger, Validator},
    world::{Chain, LEDGER},
};

/// There are this many accounts and providers, and every account has paid 10 to every provider.
const PARTIES: u32 = 1100;
const TOTAL: Amount = Amount(10);
const SPENT: Amount = Amount(TOTAL.0 * PARTIES as u64);

fn root_and_leaves() -> (Root, Vec<Leaves>) {
    fn same_for_all<L: Copy>(leaf: L) -> Vec<(u32, L)> {
        (0..PARTIES).map(|key| (key, leaf)).collect()
    }
    let account = AccountLeaf { deposited: SPENT, spent: SPENT, released: Amount::ZERO };
    let pairs = Node::root_of(&same_for_all(PairLeaf { total: TOTAL })).unwrap();
    let root = Root {
        ledger: LEDGER,
        hub: HUB,
        epoch: Epoch(1),
        previous: Hash::default(),
        seen: Height(0),
        accounts: Node::root_of(&same_for_all(account)).unwrap(),
        providers: Node::root_of(&same_for_all(ProviderLeaf { pairs })).unwrap(),
    };
    let accounts = || (0..PARTIES).map(AccountIndex);
    let mut frames = vec![Leaves::Accounts(accounts().map(|index| (index, account)).collect())];
    for provider in (0..PARTIES).map(ProviderId) {
        let mut frame = PairTotals::default();
        accounts().for_each(|account| frame.push(provider, account, TOTAL));
        frames.push(Leaves::Pairs(frame));
    }
    (root, frames)
}

#[tokio::test]
async fn a_large_root_is_refilled_stored_in_parts_and_lost_with_any_one_of_them() {
    let mut chain = Chain::default();
    let mut genesis: Vec<_> = (0..PARTIES).map(|_| chain.register()).collect();
    genesis.extend((0..PARTIES).map(|_| chain.open(SPENT.0)));
    chain.blocks.push(genesis);
    let [mut source, mut validator] = [0, 1].map(Validator::new);
    let ledger = Arc::new(ScriptedLedger::default());
    ledger.admit(chain, vec![source.info.clone(), validator.info.clone()], PARTIES * PARTIES);
    let (root, frames) = root_and_leaves();
    ledger.post(root);

    source.start(&ledger).await;
    let mut hub = source.until_it_asks_the_hub().await;
    for frame in frames {
        hub.send(&Request::Leaves(frame)).await;
    }
    hub.send(&Request::RefillEnd(root)).await;
    assert_eq!(hub.reply().await, Ok(Reply::Refilled));

    for lost_part in [0, 1] {
        validator.start(&ledger).await;
        assert_eq!(validator.until_it_holds(&root).await.counters.refills, 1);
        validator.kill().await;
        assert_eq!(validator.files().len(), 2);
        std::fs::remove_file(&validator.files()[lost_part]).unwrap();
    }
    validator.start(&ledger).await;
    assert_eq!(validator.until_it_holds(&root).await.counters.refills, 1);

    source.kill().await;
    validator.kill().await;
    validator.start(&ledger).await;
    assert_proves(&validator, &root).await;
}
