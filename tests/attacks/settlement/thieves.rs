//! Attackers who hold a hub's hot key, validators' keys, or both.

use meterline_client::{Error as ClientError, ledger};
use meterline_keeper::{Error, Policy, store::Purpose};
use meterline_liar::{Books, Error as ThiefError};
use meterline_protocol::{
    AccountIndex, Amount, Attestation, Epoch, ProviderId,
    ledger::{Action, Failure, Terms},
    validator::Refusal,
};

use crate::{
    shop::{DEPOSIT, HUB, Shop},
    short_terms, validator,
};

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn one_payment_repeated_and_backdated_buys_at_most_the_cap() {
    const CAP: u64 = 500;
    const PRICE: u64 = 10;
    let (shop, mut thief) = Shop::with_a_thief(Terms::default()).await;
    shop.name_store().await;
    // With no money for fees, the provider cannot even send a fraud proof.
    let amount = shop.balance(&shop.key).await - Terms::default().fee;
    shop.act(&shop.key, Action::Transfer { to: shop.owner().public(), amount }).await.unwrap();
    let _watcher = shop.spawn("claim --watch");

    let voucher = shop.sign(0, PRICE);
    let repeated = thief.receipt(voucher);
    let mut served = 0;
    for round in 1..=5 {
        // A restart of the provider must not renew the cap, and nor must a root.
        let keeper = shop.keeper(Policy { cap: Some(Amount(CAP)), ..Policy::default() });
        let unbacked = shop.sign(round, PRICE);
        let backdated = thief.false_receipt(unbacked, Epoch(1));
        for (voucher, receipt) in [(voucher, &repeated), (unbacked, &backdated)].repeat(100) {
            match keeper.keep(voucher, receipt, Purpose::Work).await {
                Ok(()) => served += PRICE,
                Err(Error::Client(ClientError::AtCap(_))) => {}
                Err(error) => panic!("{error}"),
            }
        }
        thief.catch_up().await.unwrap();
        thief.post().await.unwrap();
        shop.await_blocks(1).await;
    }
    // The roots pay for one payment.
    assert!((CAP..=CAP + PRICE).contains(&served), "{served}");
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn a_hot_key_and_two_validators_cannot_take_the_pool() {
    const OWN: AccountIndex = AccountIndex(0);
    const VICTIM: AccountIndex = AccountIndex(1);
    let (shop, mut thief) = Shop::with_a_thief(short_terms()).await;
    let accomplices = [2, 3].map(validator);
    accomplices.iter().for_each(|node| shop.fleet.node(*node).kill());
    let accomplices = accomplices.map(|node| shop.key_of(node));
    let honest = &shop.fleet.layout().validators[..2];
    thief.receipt(shop.sign(VICTIM.0, 100));
    let true_books = thief.books.clone();

    type Lie = fn(&mut Books);
    let lies: [(&str, Lie); 4] = [
        ("a deposit that was never made", |books| books.account(OWN).deposited += DEPOSIT),
        ("another payer's deposit", |books| {
            books.account(VICTIM).deposited -= Amount(500);
            books.account(OWN).deposited += Amount(500);
        }),
        ("a withdrawal that nobody asked for", |books| books.account(OWN).released = DEPOSIT),
        ("more than the payer signed", |books| books.set(VICTIM, ProviderId(0), DEPOSIT)),
    ];
    for (lie, falsify) in lies {
        thief.books = true_books.clone();
        falsify(&mut thief.books);
        let root = thief.root();
        for validator in honest {
            let answer = thief.offer(root, validator).await;
            assert!(matches!(answer, Err(ThiefError::Refused(Refusal::FalseRoot(_)))), "{lie}");
        }
    }

    // One honest validator signs the true root, and the thief tries to pass that off as well.
    let false_root = thief.root();
    thief.books = true_books;
    let true_root = thief.root();
    let borrowed = thief.offer(true_root, &honest[0]).await.unwrap();
    let [first, second] =
        accomplices.each_ref().map(|it| Attestation::sign(it, &false_root.message()));
    let outsider = Attestation::sign(&shop.owner(), &false_root.message());
    let certificates = [
        (outsider, Failure::NoQuorum { signed: 2, quorum: 3 }),
        (second, Failure::RepeatedSigner { key: second.key }),
        (borrowed, Failure::BadAttestation { key: borrowed.key }),
    ];
    for (third, failure) in certificates {
        let posted = thief.post_with(false_root, vec![first, second, third]).await;
        assert_eq!(posted, Err(ThiefError::Ledger(ledger::Error::Failed(failure))));
    }

    // It lands the true root with that one honest signature, and withholds the leaves from all others.
    let [first, second] =
        accomplices.each_ref().map(|it| Attestation::sign(it, &true_root.message()));
    thief.post_with(true_root, vec![first, second, borrowed]).await.unwrap();
    shop.freeze().await;
    shop.assert_pays_out(&[0, 100]).await;
}

#[tokio::test]
#[ignore = "tests/attacks/run plays it"]
async fn a_validator_that_keeps_changing_its_address_does_not_stop_roots() {
    const MAX_BLOCKS: u64 = 20;
    let shop = Shop::start_with(|plan| {
        // At this rate one payment takes over two blocks to send, as a busy hub's epoch does.
        plan.hubs[0].accounts.truncate(1);
        plan.hub_tuning = toml::toml! { tuning.validator_bytes_per_s = 25 };
    })
    .await;
    let liar = shop.key_of(validator(3));
    shop.fleet.node(validator(3)).kill();
    let keep_moving = async |first_port: u16| {
        for port in first_port.. {
            let address = format!("127.0.0.1:{}", port % 1000);
            let proof_address = address.clone();
            shop.act(&liar, Action::RegisterValidator { address, proof_address }).await.unwrap();
        }
    };
    let earn = async {
        shop.await_blocks(2).await;
        shop.pay(&shop.keeper(Policy::default()), 0, 10).await;
        shop.fleet.client().settled(HUB).await.unwrap()
    };
    tokio::select! {
        root = earn => assert_eq!(root.providers.sum, 10),
        () = shop.await_blocks(MAX_BLOCKS) => panic!("no root landed in {MAX_BLOCKS} blocks"),
        _ = futures_util::future::join(keep_moving(1), keep_moving(501)) => unreachable!(),
    }
}
