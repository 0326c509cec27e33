use std::path::Path;

use meterline_keeper::{
    sales::{self, Day, Item},
    store::{Deposit, Purpose},
};
use meterline_protocol::{
    AccountIndex, Epoch, Group, LedgerId, ProviderId, Receipt, SecretKey, Signature, Statement,
    Voucher,
};

use super::{
    super::bounds::{MAX_PER_ACCOUNT, MAX_PER_HUB, RESERVED_PER_ACCOUNT},
    *,
};

const LEDGER: LedgerId = LedgerId([1; 8]);
const SIGNER: PublicKey = PublicKey([7; 32]);
const STEP: Amount = Amount(10);

fn account(hub: u8, index: u32) -> AccountId {
    AccountId { hub: HubId(hub.into()), index: AccountIndex(index) }
}

fn submission(account: AccountId, total: u64, attempt: u64) -> Submission {
    let signature = Signature::default();
    let voucher = Voucher { account, provider: ProviderId(0), total: Amount(total), signature };
    Submission { voucher, attempt: attempt.into(), price: Some(STEP) }
}

async fn open(folder: &Path) -> Book {
    let store = Store::open(&folder.join("store"), LEDGER, ProviderId(0), false).unwrap();
    Book::open(store, Abandoned::default()).await.unwrap()
}

/// What another process would find, if this one were killed now.
async fn after_a_crash(book: &Book, folder: &Path) -> Book {
    book.store.written().await.unwrap();
    open(folder).await
}

async fn send(book: &Book, submission: Submission) -> Attempt {
    let mut attempt = book.begin(submission, SIGNER, None).unwrap();
    attempt.prepare_to_send().await.unwrap();
    attempt
}

async fn pay(book: &Book, account: AccountId, total: u64) -> Funds {
    let attempt = send(book, submission(account, total, total)).await;
    let voucher = attempt.submission().voucher;
    let statement = Statement {
        ledger: LEDGER,
        account,
        provider: voucher.provider,
        previous: voucher.total - STEP,
        total: voucher.total,
        epoch: Epoch(1),
        attempt: attempt.submission().attempt,
    };
    let proof = Group::sign(&[statement.hash()], &SecretKey::from_seed([1; 32])).prove(0..1);
    let receipt = Receipt { statement, proof };
    let deposit = Deposit {
        voucher,
        receipt,
        purpose: Purpose::Credit,
        rooted: Epoch(0),
        limit: Amount(1000),
    };
    assert!(attempt.confirm_signer());
    assert!(book.store.deposit(deposit).await.unwrap().is_taken);
    attempt.paid(STEP)
}

fn id(attempt: &Attempt) -> u64 {
    u64::from_le_bytes(attempt.submission().attempt.0)
}

#[tokio::test]
async fn funds_are_work_or_credit_whichever_way_they_end_and_at_whichever_hub() {
    let folder = tempfile::tempdir().unwrap();
    let book = open(folder.path()).await;
    let item = Item::new("POST /v1/chat", Some("tiny"));
    let mut first = pay(&book, account(0, 1), 10).await;
    let mut second = pay(&book, account(1, 5), 20).await;
    second.fill(Amount(15));
    assert_eq!(second.amount(), Amount(10), "another request's funds are not credit");
    first.charge(Amount(9), &item);
    first.refund(Amount(2), &item);
    first.write_off(Amount(4), &item);
    drop(first);
    assert_eq!(book.credit(SIGNER), Amount(3));
    second.fill(Amount(15));
    assert_eq!((second.amount(), book.credit(SIGNER)), (Amount(13), Amount(0)));
    second.charge(Amount(1), &item);
    std::mem::forget(second);
    assert_eq!(book.totals().owed, Amount(12));

    let restarted = after_a_crash(&book, folder.path()).await;
    assert_eq!((restarted.credit(SIGNER), restarted.totals().owed), (Amount(12), Amount(12)));
    let mut sold = [sales::Totals::default(); 2];
    for day in restarted.store.sales(Day(0)..).await.unwrap().values() {
        for (payer, totals) in day.sold.get(&item).into_iter().flatten() {
            sold[usize::from(payer.hub.0)].add(*totals);
        }
    }
    assert_eq!(sold.map(|it| (it.charged, it.calls, it.written_off)), [(7, 1, 4), (1, 1, 0)]);
}

#[tokio::test]
async fn a_sale_is_cancelled_once_whether_it_comes_before_or_after_its_cancellation() {
    let folder = tempfile::tempdir().unwrap();
    let book = open(folder.path()).await;
    let item = Item::new("facilitator", None);
    let [lost, overtaken, confirmed] = [1, 2, 3].map(|byte| [byte; 16]);
    book.cancel(overtaken);
    let sales = [(lost, true), (overtaken, false), (confirmed, true), (lost, false)];
    for (total, (key, is_sold)) in (10..).step_by(10).zip(sales) {
        assert_eq!(pay(&book, account(0, 1), total).await.spend(key, &item), is_sold);
    }
    book.confirm(confirmed);
    assert_eq!(book.credit(SIGNER), Amount(20));

    let mut book = book;
    for _ in 0..2 {
        book = after_a_crash(&book, folder.path()).await;
        [lost, lost, overtaken, confirmed].into_iter().for_each(|key| book.cancel(key));
        assert_eq!((book.credit(SIGNER), book.totals().owed), (Amount(30), Amount(30)));
    }
}

#[tokio::test]
async fn an_undecided_attempt_has_one_heir_and_an_unsent_one_has_none() {
    let folder = tempfile::tempdir().unwrap();
    let book = open(folder.path()).await;
    let retry = submission(account(0, 1), 10, 9);
    let first = send(&book, submission(account(0, 1), 10, 1)).await;
    assert!(book.resume(&retry).is_none(), "an attempt that is waited for is not shared");
    drop(first);
    drop(book.begin(submission(account(0, 1), 20, 2), SIGNER, None));
    assert_eq!(book.totals().undecided, 1);
    assert!(book.adopt(Duration::from_secs(3600)).is_empty());
    assert!(book.resume(&Submission { price: Some(Amount(1)), ..retry }).is_none());
    let heir = book.resume(&retry).unwrap();
    assert_eq!(id(&heir), 1);
    assert!(book.resume(&retry).is_none());
    std::mem::forget(heir);

    let restarted = after_a_crash(&book, folder.path()).await;
    let adopted = restarted.adopt(Duration::ZERO);
    assert_eq!(adopted.iter().map(id).collect::<Vec<_>>(), [1]);
    assert!(restarted.adopt(Duration::ZERO).is_empty());
}

#[tokio::test]
async fn a_spare_place_is_in_use_until_its_attempt_is_decided() {
    let folder = tempfile::tempdir().unwrap();
    let book = open(folder.path()).await;
    let place = Arc::new(tokio::sync::Semaphore::new(1));
    let begin = |id| {
        let spare = place.clone().try_acquire_owned().ok();
        book.begin(submission(account(0, 0), 10, id as u64), SIGNER, spare)
    };
    let mut held = Vec::from_iter((0..).map_while(begin));
    assert_eq!(held.len(), MAX_PER_ACCOUNT + 1);
    held.pop().unwrap().prepare_to_send().await.unwrap();
    assert!(begin(MAX_PER_HUB).is_none(), "an orphan keeps the place");
    book.adopt(Duration::ZERO).pop().unwrap().refused();
    assert!(begin(MAX_PER_HUB).is_some());
}

#[tokio::test]
async fn no_payer_fills_its_hub_and_no_hub_fills_another() {
    let folder = tempfile::tempdir().unwrap();
    let book = open(folder.path()).await;
    let mut held = Vec::new();
    let mut flood = |account| {
        let before = held.len();
        while let Some(attempt) =
            book.begin(submission(account, 10, held.len() as u64), SIGNER, None)
        {
            held.push(attempt);
        }
        held.len() - before
    };
    assert_eq!(flood(account(0, 0)), MAX_PER_ACCOUNT);
    let mut accounts = 1;
    while !book.is_full(HubId(0)) {
        assert!(flood(account(0, accounts)) >= RESERVED_PER_ACCOUNT);
        accounts += 1;
    }
    assert!(accounts > 2000, "{accounts}");
    assert_eq!(book.totals().undecided, MAX_PER_HUB);
    assert_eq!(flood(account(1, 0)), MAX_PER_ACCOUNT);
}
