//! The tables that an earlier release wrote open whole, and go on taking payments.

use std::collections::BTreeMap;

use meterline_fixture::{Postgres as Server, account};
use meterline_keeper::postgres::{Access, Database};
use meterline_orders::{CallId, Command, RefundStatus};
use meterline_payments::Store;
use meterline_protocol::{Amount, HubId, LedgerId, ProviderId};

use crate::{books, sell, times};

#[tokio::test]
async fn the_first_formats_credit_calls_answers_refunds_and_receipts_are_all_there() {
    let dump = include_str!("../../../../tests/scenarios/samples/0.2.0-postgres.sql");
    opens_whole(dump, 0x3564_3758_a942_a30b, 0xd86c_ef8e_f450_511c).await;
}

#[tokio::test]
async fn all_that_the_last_writer_of_the_first_format_stored_is_there() {
    let dump = include_str!("../../../../tests/scenarios/samples/8765dfb2-postgres.sql");
    opens_whole(dump, 0x33c9_b6d8_cf2b_f6e0, 0x0d19_db39_1606_a8c7).await;
}

/// The figures are those of `make_postgres_sample.py`.
async fn opens_whole(dump: &str, ledger: u64, name: u64) {
    let mut server = Server::start();
    server.sql(dump);
    // Release 0.2.0 dated idle credit by another rule.
    server.sql("UPDATE meterline.signer SET idle_since_s = 7");
    let (url, owner) =
        (server.url.parse().unwrap(), (LedgerId(ledger.to_be_bytes()), ProviderId(0)));
    let store = Database::open(&url, owner, (Some(name), None), Access::Write).await.unwrap();
    assert_eq!(store.instance(), name);

    let mut found = BTreeMap::new();
    for (signer, rows) in store.accounts().await.unwrap().signers {
        let dated =
            server.sql(&format!("SELECT idle_since_s FROM signer WHERE key = '\\x{signer}'"));
        assert_eq!(dated.parse().ok(), rows.idle_since_s());
        let mut answers = 0;
        let ids = format!("SELECT encode(id, 'hex') FROM call WHERE signer = '\\x{signer}'");
        let calls = server.sql(&ids);
        for call in calls.lines() {
            let call = CallId(u128::from_str_radix(call, 16).unwrap().to_be_bytes());
            let answer = store.answer(signer, call).await.unwrap();
            answers += usize::from(answer.is_some_and(|it| it.ends_with(b"work")));
            store.run(signer, Command::Read { call }, None).await.unwrap();
        }
        let (&payer, pair) = rows.pairs.first_key_value().unwrap();
        let RefundStatus { pending, paid } = rows.refunds.as_ref().unwrap().status();
        let money = [pair.newest, rows.balance.unspent, pending, paid];
        found.insert(payer, (money, [calls.lines().count(), answers, rows.attempts.len()]));
    }
    let expected = [
        (account(0), ([804, 2, 0, 800].map(times), [3, 2, 0])),
        (account(1), ([1000, 999, 999, 0].map(times), [2, 1, 1])),
    ];
    assert_eq!(found, expected.into());
    assert_eq!(books(&mut server, &store).await, [1804, 1804, 803]);
    let open = store.receipts(HubId(0)).await.unwrap();
    assert_eq!(Vec::from_iter(open.iter().map(|(voucher, _)| voucher.total)), [times(804)]);

    assert!(sell(&store, 2, 1, Amount::MAX).await);
    assert_eq!(books(&mut server, &store).await, [1805, 1805, 804]);
}
