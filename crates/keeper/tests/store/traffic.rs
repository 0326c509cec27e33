//! A gateway's traffic, as its store sees it. The tests and the benchmark share it.

use std::sync::LazyLock;

use futures_util::future::try_join_all;
use meterline_host::{Os, System};
use meterline_orders::{
    Allowance, CallId, Command, Finding, Item, Order, Payment, Purpose, Reply, Take, Verdict,
};
use meterline_payments::{Store, Unavailable};
use meterline_protocol::{
    AccountId, Amount, AttemptId, Epoch, Group, GroupProof, Hash, LedgerId, ProviderId, PublicKey,
    Receipt, SecretKey, Signature, Statement, Voucher,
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

/// Takes an order for each of these vouchers, in two commits, and returns their calls and receipts.
/// A call's id is `ahead_ms` after the present.
pub async fn order(
    store: &impl Store,
    (vouchers, epoch): (&[Voucher], Epoch),
    purpose: &Purpose,
    ahead_ms: u64,
) -> Result<(Vec<(PublicKey, CallId)>, Vec<(Voucher, Receipt)>), Unavailable> {
    let run = |take: Take| store.run(take.order.signer, Command::Take(take.into()), None);
    let offers = Vec::from_iter(vouchers.iter().map(|it| offer(*it, purpose, ahead_ms)));
    let replies = try_join_all(Vec::from_iter(offers.iter().cloned().map(run))).await?;
    let ids = replies.iter().map(|it| sent(&it.verdict));
    let paid = receipts(&Vec::from_iter(vouchers.iter().copied().zip(ids)), epoch);
    let calls = Vec::from_iter(offers.iter().map(|it| (it.order.signer, it.order.call)));
    let takes = offers.into_iter().zip(paid.clone()).map(|(offer, paid)| receipted(offer, paid));
    for Reply { verdict, .. } in try_join_all(Vec::from_iter(takes.map(run))).await? {
        assert!(matches!(verdict, Verdict::Started(_) | Verdict::Settled { .. }), "{verdict:?}");
    }
    Ok((calls, paid))
}

/// An order's command before its receipt.
pub fn offer(voucher: Voucher, purpose: &Purpose, ahead_ms: u64) -> Take {
    let signer = signer(voucher.account);
    let call = CallId::new(Os.unix_ms() + ahead_ms, rand::random());
    Take {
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
        payment: Payment::Unsent(rand::random()),
        is_signer_known: true,
        figure_key: Default::default(),
        findings: vec![Finding::NoReceipt, Finding::Asked],
        allowance: Allowance { limit: Amount::MAX, rooted: Epoch(0) },
    }
}

pub fn sent(verdict: &Verdict) -> AttemptId {
    let Verdict::Send(key) = verdict else { panic!("{verdict:?}") };
    AttemptId(key.id)
}

pub fn receipted(offer: Take, paid: (Voucher, Receipt)) -> Take {
    Take { payment: Payment::Reached, findings: vec![Finding::Receipt(paid.into())], ..offer }
}

pub fn vouchers(payers: &[AccountId], total: Amount) -> Vec<Voucher> {
    let voucher = |&account| Voucher {
        account,
        provider: PROVIDER,
        total,
        signature: Signature(rand::random()),
    };
    payers.iter().map(voucher).collect()
}

/// A bare step up to `total` by each of `payers`.
pub fn payments(payers: &[AccountId], total: Amount, epoch: Epoch) -> Vec<(Voucher, Receipt)> {
    let sent = vouchers(payers, total).into_iter().map(|it| (it, rand::random::<u64>().into()));
    receipts(&Vec::from_iter(sent), epoch)
}

/// These share a hub and get neighbouring receipts, which have the right shape and size. The store
/// checks no signature.
pub fn receipts(submissions: &[(Voucher, AttemptId)], epoch: Epoch) -> Vec<(Voucher, Receipt)> {
    let statement = |(voucher, attempt): &(Voucher, AttemptId)| Statement {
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
    let receipt = |(place, submission): (usize, &(Voucher, AttemptId))| {
        let proof = group.prove(place..place + 1);
        (submission.0, Receipt { statement: statement(submission), proof })
    };
    (first..).zip(submissions).map(receipt).collect()
}
