//! What the ledger lets a provider's hot key take from its float, while the ledger fails.

use futures_util::future::join_all;
use meterline_client::Outcome;
use meterline_cluster::{Group, Node};
use meterline_protocol::{
    Amount, HubId, ProviderId,
    ledger::{Action, Failure, Repayment, StorePosition},
};

use crate::rig::{BALANCE, FEE, Rig, account};

const PAID: u64 = 10_000;
/// With its fee, each refund takes a fifth of what was paid.
const REFUND: Amount = Amount(1000);

#[tokio::test]
async fn many_stores_refund_no_more_than_the_ceiling_and_the_payment_across_the_ledgers_failures() {
    let rig = Rig::start(3).await;
    let (ledger, seller, provider) = (rig.fleet.ledger(), rig.provider(0), ProviderId(0));
    let (hot, payee, stranger) = (&rig.providers[0], &rig.payees[0], &rig.payers[1]);
    let sold = seller.accept(rig.sign(account(0), 0, PAID), None).await;
    assert!(matches!(sold, Outcome::Paid(_)), "{sold:?}");
    let setup = [
        (hot, Action::NameStore { store: Some(7) }),
        (hot, Action::SetFloat { provider, target: Amount(58_000) }),
        (stranger, Action::FundFloat { provider, amount: Amount(50_000) }),
        (stranger, Action::Transfer { to: payee.public(), amount: FEE + FEE }),
    ];
    join_all(setup.map(|(key, it)| async { ledger.execute(key, it).await.unwrap() })).await;
    let allow =
        |it| ledger.execute(payee, Action::SetRefundCeiling { provider, ceiling: Amount(it) });
    allow(6000).await.unwrap();
    rig.assert_paid(FEE + Amount(2000)).await;

    let hub = rig.client().hub(HubId(0)).await.unwrap();
    let proof = seller.pair_leaves(&hub, &[account(0).index]).await.unwrap().items.remove(0).proof;
    let refund = async |origin| {
        let repayment = Box::new(Repayment {
            provider,
            position: StorePosition { store: 7, generation: 0, records: 0 },
            origin,
            account: account(0),
            amount: REFUND,
            before: Amount::ZERO,
            seen: Amount::ZERO,
            totals: Amount::ZERO,
        });
        let proof = Some((hub.newest_epoch(), Box::new(proof.clone())));
        ledger.submit(hot, Action::RepayFromFloat { repayment, proof }).await.unwrap().outcome
    };

    let leader = rig.fleet.leader(Group::Ledger).await.unwrap();
    let (outcomes, ()) = tokio::join!(join_all((0..20).map(refund)), async {
        rig.client().terms().await.unwrap();
        leader.kill();
    });
    let at_ceiling = outcomes.iter().filter(|it| matches!(it, Err(Failure::AtCeiling { .. })));
    assert_eq!((outcomes.iter().flatten().count(), at_ceiling.count()), (3, 17));

    rig.fleet.members(Group::Ledger).for_each(Node::kill);
    rig.fleet.members(Group::Ledger).for_each(|node| node.start().unwrap());
    assert!(matches!(refund(20).await, Err(Failure::AtCeiling { .. })));
    allow(u64::MAX).await.unwrap();
    let outcomes = join_all((20..40).map(refund)).await;
    let never_paid = outcomes.iter().filter(|it| matches!(it, Err(Failure::NeverPaid { .. })));
    assert_eq!((outcomes.iter().flatten().count(), never_paid.count()), (2, 18));

    assert_eq!(ledger.refunded(provider, account(0)).await, Ok(Amount(PAID)));
    assert_eq!(ledger.balance(rig.payers[0].public()).await, Ok(BALANCE + Amount(5 * REFUND.0)));
    assert_eq!(ledger.float(provider).await.unwrap().unwrap().held, Amount(48_000));
}
