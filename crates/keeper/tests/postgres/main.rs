//! The store in PostgreSQL, on a real server. tests/scenarios has it under real gateways.

mod proxy;
mod sample;
mod traffic;

use std::time::Duration;

use futures_util::future::join_all;
use meterline_fixture::{Postgres as Server, account};
use meterline_keeper::{
    postgres::Database,
    store::{Deposit, Purpose},
};
use meterline_orders::{Closed, Ending, Verdict};
use meterline_payments::Store;
use meterline_protocol::{Amount, Epoch};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tokio::time::{sleep, timeout};

use crate::{
    proxy::{Link, proxy},
    traffic::{PRICE, finish, open, receipt, signer, start, voucher},
};

fn times(count: u64) -> Amount {
    Amount(count * PRICE.0)
}

async fn sell(store: &Database, index: u32, payments: u64, limit: Amount) -> bool {
    let (call, verdict) = start(store, account(index), payments, limit).await.unwrap();
    if !matches!(verdict, Verdict::Started(_)) {
        return false;
    }
    let verdict = finish(store, account(index), call, Some("answer".into())).await.unwrap();
    matches!(verdict, Verdict::Closed { closed: Closed { ending: Ending::Finished, .. }, .. })
}

async fn accept(store: &Database, index: u32, payments: u64, limit: Amount) -> bool {
    let voucher = voucher(account(index), payments);
    let (receipt, purpose) = (receipt(voucher, payments.into(), Epoch(1)), Purpose::Work);
    let deposit = Deposit { voucher, receipt, purpose, rooted: Epoch(0), limit };
    store.deposit(deposit).await.unwrap().is_taken
}

/// What the count has taken, what became credit, and what was charged, each in calls.
async fn books(server: &mut Server, store: &Database) -> [u64; 3] {
    let days = Vec::from_iter(store.sales(..).await.unwrap().into_values());
    let received = days.iter().flat_map(|day| day.received.values()).map(|it| it.0).sum();
    let sold = days.iter().flat_map(|day| day.sold.values()).flat_map(|it| it.values());
    let taken = server.sql("SELECT total FROM hub").parse().unwrap();
    [taken, received, sold.map(|it| it.charged as u64).sum()].map(|it: u64| it / PRICE.0)
}

async fn instances(server: &Server, count: usize) -> Vec<Database> {
    join_all((0..count).map(async |_| open(&server.url).await.unwrap())).await
}

#[tokio::test]
async fn instances_that_race_for_one_balance_spend_it_once() {
    let mut server = Server::start();
    let stores = instances(&server, 4).await;
    assert!(stores.iter().all(|store| store.instance() == stores[0].instance()));
    for payments in 1..=200 {
        let (call, _) = start(&stores[0], account(0), payments, Amount::MAX).await.unwrap();
        let free =
            meterline_orders::Command::Finish { call, work: <_>::default(), has_answer: false };
        stores[0].run(signer(account(0)), free, None).await.unwrap();
    }
    let sell_out = async |store| {
        let mut sold = 0;
        while sell(store, 0, 0, Amount::MAX).await {
            sold += 1;
        }
        sold
    };
    let sold = join_all(stores.iter().chain([&stores[0]; 3]).map(sell_out)).await;
    assert_eq!(sold.iter().sum::<u64>(), 200);
    assert_eq!(books(&mut server, &stores[0]).await, [200; 3]);
}

#[tokio::test]
async fn a_distant_instance_gets_its_turn_at_a_signer_that_a_near_one_keeps_changing() {
    let server = Server::start();
    let (url, link) = proxy(&server).await;
    let (near, far) = (open(&server.url).await.unwrap(), open(&url).await.unwrap());
    *link.lock() = Link::Slow;
    let (call, _) = start(&far, account(0), 1, Amount::MAX).await.unwrap();
    let keep_selling = async {
        for payments in 2..1000 {
            assert!(sell(&near, 0, payments, Amount::MAX).await);
        }
    };
    tokio::select! {
        () = keep_selling => panic!("the distant instance never committed"),
        finished = finish(&far, account(0), call, None) => assert!(finished.is_ok()),
    }
}

#[tokio::test]
async fn orders_and_bare_vouchers_at_several_instances_fill_the_cap_exactly() {
    let mut server = Server::start();
    let stores = instances(&server, 4).await;
    for round in 1..=10 {
        let offer = async |index: u32| match (&stores[index as usize % 4], index % 3) {
            (store, 0) => accept(store, index, 1, times(round * 7)).await,
            (store, _) => sell(store, index, 1, times(round * 7)).await,
        };
        let outcomes = join_all((0..40).map(|it| offer(round as u32 * 40 + it))).await;
        assert_eq!(outcomes.iter().filter(|is_sold| **is_sold).count(), 7);
    }
    assert_eq!(books(&mut server, &stores[0]).await[0], 70);
}

#[tokio::test]
async fn a_commit_whose_answer_is_lost_happens_once_and_its_caller_never_knows() {
    let mut server = Server::start();
    let (url, link) = proxy(&server).await;
    let store = open(&url).await.unwrap();
    for commit in 0..5 {
        *link.lock() = Link::BreaksAfter(commit as usize);
        assert!(sell(&store, 0, commit + 1, Amount::MAX).await);
        assert!(accept(&store, 1, commit + 1, Amount::MAX).await);
        assert!(matches!(*link.lock(), Link::Sound), "no answer was lost");
    }
    assert_eq!(books(&mut server, &store).await, [10, 5, 5]);
}

#[tokio::test]
async fn an_instance_that_hangs_after_any_statement_holds_up_no_other() {
    let server = Server::start();
    let sound = open(&server.url).await.unwrap();
    for answers in 0..8 {
        let (url, link) = proxy(&server).await;
        let hung = open(&url).await.unwrap();
        assert!(sell(&hung, answers, 1, Amount::MAX).await);
        *link.lock() = Link::HangsAfter(answers as usize);
        let _ = timeout(Duration::from_millis(100), sell(&hung, answers, 2, Amount::MAX)).await;
        let sale = timeout(Duration::from_secs(5), sell(&sound, answers, 3, Amount::MAX));
        assert_eq!(sale.await, Ok(true));
    }
}

#[tokio::test]
async fn only_a_dead_instance_loses_its_calls_even_after_a_long_outage() {
    let mut server = Server::start();
    let (url, link) = proxy(&server).await;
    let mut stores = instances(&server, 2).await;
    stores.insert(1, open(&url).await.unwrap());
    let mut calls = Vec::new();
    for (index, store) in (0..).zip(&stores) {
        calls.push(start(store, account(index), 1, Amount::MAX).await.unwrap().0);
    }
    server.call(&["kill"]);
    let why = stores[0].survey().await.unwrap_err().0;
    assert!(why.contains(server.address()) && !why.contains("password"), "{why}");
    stores.pop();
    *link.lock() = Link::Down;
    sleep(Duration::from_secs(7)).await;
    server.call(&["start"]);
    let orphans = timeout(Duration::from_secs(30), async {
        loop {
            match stores[0].survey().await.map(|it| it.calls) {
                Ok(calls) if !calls.is_empty() => break calls,
                // The second instance comes back only after the first.
                Ok(_) => *link.lock() = Link::Sound,
                Err(_) => {}
            }
            sleep(Duration::from_millis(10)).await;
        }
    });
    assert_eq!(orphans.await, Ok(vec![(signer(account(2)), calls[2])]));
}

#[tokio::test]
async fn a_commit_survives_a_crash_whatever_the_servers_default() {
    let mut server = Server::start();
    let restart = |server: &mut Server, settings| {
        server.call(&["configure", settings]);
        server.call(&["kill"]);
        server.call(&["start"]);
    };
    restart(&mut server, "synchronous_commit = off\nwal_writer_delay = 10s");
    let store = open(&server.url).await.unwrap();
    assert!(sell(&store, 0, 1, Amount::MAX).await);
    restart(&mut server, "");
    assert_eq!(books(&mut server, &store).await, [1; 3]);
    restart(&mut server, "fsync = off");
    let why = open(&server.url).await.err().unwrap();
    assert!(why.is_fatal() && why.to_string().contains("fsync"), "{why}");
}

#[tokio::test]
async fn a_commit_is_not_confirmed_without_its_standby_even_if_its_wait_is_cut_short() {
    let mut server = Server::start();
    let store = open(&server.url).await.unwrap();
    assert!(accept(&store, 0, 1, Amount::MAX).await);
    server.call(&["configure", "synchronous_standby_names = 'absent'"]);
    server.call(&["kill"]);
    server.call(&["start"]);
    let cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    let keep_cancelling = async {
        loop {
            sleep(Duration::from_millis(50)).await;
            server.sql(cancel);
        }
    };
    tokio::select! {
        () = keep_cancelling => {}
        outcome = start(&store, account(1), 1, Amount::MAX) => assert!(outcome.is_err()),
    }
}

#[tokio::test]
async fn old_rows_are_deleted_and_an_instance_that_was_idle_for_days_goes_on() {
    let mut server = Server::start();
    let stores = instances(&server, 2).await;
    assert!(accept(&stores[1], 1, 1, Amount::MAX).await);
    let (call, _) = start(&stores[0], account(0), 1, Amount::MAX).await.unwrap();
    finish(&stores[0], account(0), call, Some("answer".into())).await.unwrap();
    stores[0].leave().await.unwrap();
    let answer = async || stores[0].answer(signer(account(0)), call).await.unwrap();
    stores[0].delete_old_rows().await.unwrap();
    assert_eq!(answer().await, Some("answer".into()));

    let position = stores[0].position().await.unwrap();
    server.sql(
        "CREATE OR REPLACE FUNCTION now_ms() RETURNS int8 LANGUAGE sql AS
        $$ SELECT (extract(epoch FROM clock_timestamp() + '2 days') * 1000)::int8 $$",
    );
    stores[0].delete_old_rows().await.unwrap();
    assert_eq!((answer().await, stores[0].position().await.unwrap()), (None, position));
    assert_eq!(
        server.sql("SELECT 1 FROM session WHERE used_ms < now_ms() - 1e7 UNION SELECT 1 FROM step"),
        ""
    );
    assert_eq!(server.sql("SELECT count(*) FROM receipt"), "2", "no root holds them");
    assert!(accept(&stores[1], 1, 2, Amount::MAX).await);
}

#[tokio::test]
async fn tls_checks_what_libpq_would() {
    let mut server = Server::start();
    let url = server.url.clone();
    let opens = async |options: &str| open(&format!("{url}?{options}")).await.is_ok();
    assert!(!opens("sslmode=require").await);

    let folder = tempfile::tempdir().unwrap();
    let [(ours, our_file), (_, other_file)] = ["ours", "other"].map(|name| {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(rcgen::DnType::CommonName, name);
        let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        std::fs::write(folder.path().join(name), authority.pem()).unwrap();
        (authority, format!("sslrootcert={}/{name}", folder.path().display()))
    });
    let host = server.address().split(':').next().unwrap().to_owned();
    for name in [&*host, "elsewhere.example"] {
        let key = KeyPair::generate().unwrap();
        let certificate = CertificateParams::new([name.into()]).unwrap().signed_by(&key, &ours);
        server.call(&["use_tls", &certificate.unwrap().pem(), &key.serialize_pem()]);
        assert!(opens("sslmode=require").await && !opens("sslmode=verify-full").await);
        assert!(opens(&format!("sslmode=verify-ca&{our_file}")).await);
        assert!(!opens(&format!("sslmode=require&{other_file}")).await);
        assert_eq!(opens(&our_file).await, name == host);
    }
    let own_file = format!("sslrootcert={}/own", folder.path().display());
    for (common_name, other_name, years, by_ca, in_full) in [
        (&*host, None, (2000, 4000), true, true),
        ("db", Some(&*host), (2000, 4000), true, true),
        ("db", None, (2000, 4000), true, false),
        (&*host, Some("192.0.2.1"), (2000, 4000), true, false),
        (&*host, None, (2000, 2001), false, false),
        (&*host, None, (3999, 4000), false, false),
    ] {
        let mut params =
            CertificateParams::new(Vec::from_iter(other_name.map(Into::into))).unwrap();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(rcgen::DnType::CommonName, common_name);
        params.not_before = rcgen::date_time_ymd(years.0, 1, 1);
        params.not_after = rcgen::date_time_ymd(years.1, 1, 1);
        let own = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        std::fs::write(folder.path().join("own"), own.pem()).unwrap();
        server.call(&["use_tls", &own.pem(), &own.key().serialize_pem()]);
        let found = (opens(&format!("sslmode=verify-ca&{own_file}")).await, opens(&own_file).await);
        assert_eq!(found, (by_ca, in_full), "{common_name} {other_name:?} {years:?}");
        assert!(!opens(&other_file).await);
    }
}

/// Writes a certificate of X.509 version 1 to `file`, and returns it in PEM. Nothing checks its signature.
fn write_version_1(file: &std::path::Path, common_name: &str, key: &KeyPair) -> String {
    use x509_cert::der::{Decode, Encode};
    let mut params = CertificateParams::default();
    params.distinguished_name.push(rcgen::DnType::CommonName, common_name);
    let mut old = x509_cert::Certificate::from_der(params.self_signed(key).unwrap().der()).unwrap();
    (old.tbs_certificate.version, old.tbs_certificate.extensions) = (x509_cert::Version::V1, None);
    std::fs::write(file, old.to_der().unwrap()).unwrap();
    let lines = std::process::Command::new("base64").arg("-w64").arg(file).output().unwrap().stdout;
    let lines = String::from_utf8(lines).unwrap();
    let pem = format!("-----BEGIN CERTIFICATE-----\n{lines}-----END CERTIFICATE-----\n");
    std::fs::write(file, &pem).unwrap();
    pem
}

#[tokio::test]
async fn a_certificate_of_version_1_is_used_wherever_no_authority_must_vouch_for_it() {
    let mut server = Server::start();
    let (url, folder) = (server.url.clone(), tempfile::tempdir().unwrap());
    let refusal = async |options: &str| {
        open(&format!("{url}?{options}")).await.err().map(|it| it.to_string()).unwrap_or_default()
    };
    let host = server.address().split(':').next().unwrap().to_owned();
    let [own, other, key_file] = ["own", "other", "key"].map(|it| folder.path().join(it));
    let [own_file, other_file] = [&own, &other].map(|it| format!("sslrootcert={}", it.display()));
    let key = KeyPair::generate().unwrap();
    write_version_1(&other, &host, &KeyPair::generate().unwrap());
    for (name, version) in [(&*host, "TLSv1.3"), ("elsewhere.example", "TLSv1.2")] {
        server.call(&["configure", &format!("ssl_max_protocol_version = '{version}'")]);
        server.call(&["use_tls", &write_version_1(&own, name, &key), &key.serialize_pem()]);
        for options in ["", "sslmode=require", &format!("sslmode=verify-ca&{own_file}")] {
            assert_eq!(refusal(options).await, "", "{options} in {version}");
        }
        assert_eq!(refusal(&own_file).await.is_empty(), name == host);
        for options in ["sslmode=verify-full", &format!("sslmode=require&{other_file}")] {
            assert!(refusal(options).await.contains("X.509 version 1"), "{options}");
        }
    }
    std::fs::write(&key_file, key.serialize_pem()).unwrap();
    let said = refusal(&format!("sslcert={}&sslkey={}", own.display(), key_file.display())).await;
    assert!(said.contains("own: it is of X.509 version 1"), "{said}");
}
