//! A gateway's traffic, as its store sees it. The tests and the benchmark share it.

use std::sync::LazyLock;

use futures_util::future::try_join_all;
use meterline_keeper::{
    Error,
    sales::{Day, Item, Totals},
    store::{Attempt, Change, Deposit, Purpose, Store},
};
use meterline_protocol::{
    AccountId, Amount, Epoch, Group, GroupProof, Hash, LedgerId, ProviderId, PublicKey, Receipt,
    SecretKey, Signature, Statement, Submission, Voucher,
};

pub const LEDGER: LedgerId = LedgerId([1; 8]);
pub const PROVIDER: ProviderId = ProviderId(0);
/// Each payment is this step, of which `CHARGE` is spent. The rest stays as credit.
pub const STEP: Amount = Amount(1000);
pub const CHARGE: i64 = 990;

/// A busy hub's group of receipts, most of which are for other providers.
static GROUP: LazyLock<Group> =
    LazyLock::new(|| Group::sign(&[Hash::default(); 512], &SecretKey::from_seed([1; 32])));
static ITEM: LazyLock<Item> = LazyLock::new(|| Item::new("POST /v1/chat", Some("tiny")));

pub fn signer(account: AccountId) -> PublicKey {
    PublicKey(Hash::of(&[&meterline_protocol::encode(&account)]).0)
}

/// Takes a payment from each of `payers`, which share a hub and get neighbouring receipts, and
/// charges it. `total` must rise from one call to the next. Returns the receipts.
pub async fn sell(
    store: &Store,
    payers: &[AccountId],
    total: Amount,
    epoch: Epoch,
    day: Day,
) -> Result<Vec<(Voucher, Receipt)>, Error> {
    let mut submissions = Vec::new();
    for &account in payers {
        let signature = Signature(rand::random());
        let voucher = Voucher { account, provider: PROVIDER, total, signature };
        let submission =
            Submission { voucher, attempt: rand::random::<u64>().into(), price: Some(STEP) };
        store.append(Change::Attempted(Attempt { submission, signer: None }));
        submissions.push(submission);
    }
    store.written().await?;

    let receipts = receipt(&submissions, epoch);
    let deposit = |(voucher, receipt): &(Voucher, Receipt)| {
        store.deposit(Deposit {
            voucher: *voucher,
            receipt: receipt.clone(),
            purpose: Purpose::Credit,
            rooted: Epoch(0),
            limit: Amount::MAX,
        })
    };
    try_join_all(receipts.iter().map(deposit)).await?;
    for &account in payers {
        let totals = Totals { charged: CHARGE, calls: 1, written_off: 0 };
        store.append(Change::Sold { day, item: ITEM.clone(), account, totals });
    }
    Ok(receipts)
}

/// Makes receipts of the right shape and size. The store checks no signature.
fn receipt(submissions: &[Submission], epoch: Epoch) -> Vec<(Voucher, Receipt)> {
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
    (first..).zip(submissions).map(receipt).collect()
}
