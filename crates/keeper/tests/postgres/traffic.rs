//! A gateway's commands, as its store sees them. The tests and the benchmark share them.

use std::sync::LazyLock;

use bytes::Bytes;
use meterline_host::{Os, System};
use meterline_keeper::{
    Error,
    postgres::{Access, Database},
};
use meterline_orders::{
    Allowance, CallId, Command, Finding, Item, Order, Payment, Purpose, Take, Verdict, Work,
};
use meterline_payments::{Store, Unavailable};
use meterline_protocol::{
    AccountId, Amount, AttemptId, Epoch, Group, Hash, LedgerId, ProviderId, PublicKey, Receipt,
    SecretKey, Signature, Statement, Voucher,
};

pub const OWNER: (LedgerId, ProviderId) = (LedgerId([1; 8]), ProviderId(0));
pub const PRICE: Amount = Amount(250);

/// A busy hub's group of receipts. The store checks no signature, so only a proof's size matters.
static GROUP: LazyLock<Group> = LazyLock::new(|| {
    Group::sign(&[(); 512].map(|()| Hash(rand::random())), &SecretKey::from_seed([1; 32]))
});

pub async fn open(url: &str) -> Result<Database, Error> {
    Database::open(&url.parse().unwrap(), OWNER, (None, None), Access::Write).await
}

pub fn signer(account: AccountId) -> PublicKey {
    PublicKey(Hash::of(&[&meterline_protocol::encode(&account)]).0)
}

pub fn voucher(account: AccountId, payments: u64) -> Voucher {
    let (total, signature) = (Amount(payments * PRICE.0), Signature(rand::random()));
    Voucher { account, provider: OWNER.1, total, signature }
}

pub fn receipt(voucher: Voucher, attempt: AttemptId, epoch: Epoch) -> Receipt {
    let Voucher { account, provider, total, .. } = voucher;
    let (ledger, previous) = (OWNER.0, total - PRICE);
    let statement = Statement { ledger, account, provider, previous, total, epoch, attempt };
    let place = rand::random_range(0..512);
    Receipt { statement, proof: GROUP.prove(place..place + 1) }
}

/// Orders a call with a voucher for that many times the price, which the hub accepts.
pub async fn start(
    store: &Database,
    account: AccountId,
    payments: u64,
    limit: Amount,
) -> Result<(CallId, Verdict), Unavailable> {
    let (signer, voucher) = (signer(account), voucher(account, payments));
    let call = CallId::new(Os.unix_ms(), rand::random());
    let mut take = Take {
        order: Order {
            voucher,
            signer,
            call,
            seq: 1,
            limit: PRICE,
            unanswered: Vec::new(),
            reserve: None,
        },
        purpose: Purpose::Start { item: Item::new("/work", None), funds: PRICE, is_whole: true },
        token: rand::random(),
        payment: Payment::Unsent(rand::random()),
        is_signer_known: true,
        figure_key: Default::default(),
        findings: Vec::new(),
        allowance: Allowance { limit, rooted: Epoch(0) },
    };
    loop {
        match store.run(signer, Command::Take(take.clone().into()), None).await?.verdict {
            Verdict::AskNewest => take.findings = vec![Finding::NoReceipt, Finding::Asked],
            Verdict::Send(key) => {
                let receipt = receipt(voucher, AttemptId(key.id), Epoch(1));
                take.findings = vec![Finding::Receipt((voucher, receipt).into())];
                take.payment = Payment::Reached;
            }
            verdict => return Ok((call, verdict)),
        }
    }
}

/// Charges a call, and notes that its answer has left.
pub async fn finish(
    store: &Database,
    account: AccountId,
    call: CallId,
    answer: Option<Bytes>,
) -> Result<Verdict, Unavailable> {
    let work = Work { cost: PRICE, ..Work::default() };
    let command = Command::Finish { call, work, has_answer: answer.is_some() };
    let reply = store.run(signer(account), command, answer).await?;
    store.run(signer(account), Command::Confirm { call }, None).await?;
    Ok(reply.verdict)
}
