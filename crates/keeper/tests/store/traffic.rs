//! A gateway's traffic, as its store sees it. The tests and the benchmark share it.

use std::sync::LazyLock;

use futures_util::future::try_join_all;
use meterline_host::{Os, System};
use meterline_orders::{
    Allowance, CallId, Command, Finding, Item, Order, Payment, Purpose, Take, Verdict,
};
use meterline_payments::{Store, Unavailable};
use meterline_protocol::{
    AccountId, Amount, Epoch, Group, GroupProof, Hash, LedgerId, ProviderId, PublicKey, Receipt,
    SecretKey, Signature, Statement, Submission, Voucher,
};

pub const LEDGER: LedgerId = LedgerId([1; 8]);
pub const PROVIDER: ProviderId = ProviderId(0);
/// Each payment is this step, of which `CHARGE` is spent. The rest stays as credit.
pub const STEP: Amount = Amount(1000);
pub const CHARGE: Amount = Amount(990);

/// A busy hub's group of receipts, most of which are for other providers.
static GROUP: LazyLock<Group> =
    LazyLock::new(|| Group::sign(&[Hash::default(); 512], &SecretKey::from_seed([1; 32])));
pub static ITEM: LazyLock<Item> = LazyLock::new(|| Item::new("POST /v1/chat", Some("tiny")));

pub fn signer(account: AccountId) -> PublicKey {
    PublicKey(Hash::of(&[&meterline_protocol::encode(&account)]).0)
}

/// Takes an order for each of these payments, in two commits, and returns their calls. A call's id
/// is `ahead_ms` after the present.
pub async fn order(
    store: &impl Store,
    payments: &[(Voucher, Receipt)],
    purpose: &Purpose,
    ahead_ms: u64,
) -> Result<Vec<(PublicKey, CallId)>, Unavailable> {
    let order = async |(voucher, receipt): (Voucher, Receipt)| {
        let [first, second] = takes((voucher, receipt), purpose, ahead_ms);
        let Order { signer, call, .. } = first.order;
        store.run(signer, Command::Take(first.into()), None).await?;
        let verdict = store.run(signer, Command::Take(second.into()), None).await?.verdict;
        assert!(matches!(verdict, Verdict::Started(_) | Verdict::Settled { .. }), "{verdict:?}");
        Ok((signer, call))
    };
    try_join_all(Vec::from_iter(payments.iter().cloned().map(order))).await
}

/// The commands of one order, before and after its receipt.
pub fn takes(
    (voucher, receipt): (Voucher, Receipt),
    purpose: &Purpose,
    ahead_ms: u64,
) -> [Take; 2] {
    let signer = signer(voucher.account);
    let call = CallId::new(Os.unix_ms() + ahead_ms, rand::random());
    let first = Take {
        order: Order {
            signer,
            voucher,
            call,
            seq: 1,
            limit: STEP,
            unanswered: Vec::new(),
            reserve: None,
        },
        purpose: purpose.clone(),
        token: rand::random(),
        payment: Payment::Unsent(receipt.statement.attempt.0),
        is_signer_known: true,
        findings: vec![Finding::NoReceipt],
        allowance: Allowance { limit: Amount::MAX, rooted: Epoch(0) },
    };
    let findings = vec![Finding::Receipt((voucher, receipt).into())];
    let second = Take { payment: Payment::Reached, findings, ..first.clone() };
    [first, second]
}

/// A step up to `total` by each of `payers`, which share a hub and get neighbouring receipts. Those
/// have the right shape and size. The store checks no signature.
pub fn payments(payers: &[AccountId], total: Amount, epoch: Epoch) -> Vec<(Voucher, Receipt)> {
    let submissions = Vec::from_iter(payers.iter().map(|&account| {
        let signature = Signature(rand::random());
        let voucher = Voucher { account, provider: PROVIDER, total, signature };
        Submission { voucher, attempt: rand::random::<u64>().into(), price: None }
    }));
    let statement = |Submission { voucher, attempt, .. }: &Submission| Statement {
        ledger: LEDGER,
        account: voucher.account,
        provider: PROVIDER,
        previous: voucher.total - STEP,
        total: voucher.total,
        epoch,
        attempt: *attempt,
    };
    let hashes = Vec::from_iter(submissions.iter().map(|it| statement(it).hash()));
    let first = rand::random_range(0..=512 - submissions.len());
    let run = GROUP.prove(first..first + submissions.len());
    let group =
        Group::rebuild(&hashes, &GroupProof { signature: Signature(rand::random()), ..run });
    let group = group.expect("the proof has the run's shape");
    let receipt = |(place, submission): (usize, &Submission)| {
        let proof = group.prove(place..place + 1);
        (submission.voucher, Receipt { statement: statement(submission), proof })
    };
    (first..).zip(&submissions).map(receipt).collect()
}
