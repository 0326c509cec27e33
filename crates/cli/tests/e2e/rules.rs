//! An operator sees who is throttled, and weights or refuses a party, while the nodes run.

use meterline_client::{Error, Outcome, Reason, Trouble};
use meterline_cluster::{Group, Launch, Node, Plan};
use meterline_fixture::metrics;
use meterline_host::{Net, Tls};
use meterline_protocol::{
    Amount, AttemptId, ProviderId, Refusal, Submission,
    hub::{Finding, Goodbye, Party, Query, Reply, Request},
    relay::Envelope,
};
use serde_json::{Value, json};

use crate::{
    program::{meterline, said},
    rig::{HUB, PROGRAM, Raw, Rig, account, buy, config_of, eventually},
};

const PROVIDER: ProviderId = ProviderId(0);

async fn start() -> Rig {
    let mut plan = Plan::local(1, 3).unwrap();
    plan.add_local_relays(1).unwrap();
    plan.add_local_private_ports().unwrap();
    Rig::start_with(plan, Launch::new(PROGRAM)).await
}

fn run(rig: &Rig, line: &str) -> Value {
    let mut command = meterline(&rig.fleet.layout().folder, &format!("{line} --json"));
    let output = command.args(["--network", "network.toml"]).output().unwrap();
    assert!(output.status.success(), "{line}: {}", said(&output));
    serde_json::from_slice(&output.stdout).unwrap()
}

fn as_operator(rig: &Rig, line: &str) -> Value {
    run(rig, &format!("hub {line} --hub 0 --key hub0-0/hub.key"))
}

fn first(rig: &Rig, group: Group) -> &Node {
    rig.fleet.members(group).next().unwrap()
}

/// Says hello as the provider at the first node of `group`, and sends one more request. Returns
/// the reply to that, and the connection.
async fn request(rig: &Rig, group: Group, request: Request) -> Option<(Reply, Raw)> {
    let mut raw = rig.dial(group, Some(&rig.providers[0])).await;
    let mut call = async |request: Request| match group {
        Group::Relays => {
            let envelope = Envelope { channel: 0, message: Some(request) };
            raw.call::<Envelope<Reply>>(&envelope).await.message.unwrap()
        }
        _ => raw.call(&request).await,
    };
    if call(Request::Hello(rig.hello(Party::Provider(PROVIDER)))).await != Reply::Welcome {
        return None;
    }
    let reply = call(request).await;
    Some((reply, raw))
}

async fn is_refused_at(rig: &Rig, group: Group) -> Option<bool> {
    let voucher = rig.sign(account(0), PROVIDER.0, 1);
    let submission = Submission { voucher, attempt: AttemptId::from(0), price: None };
    let (reply, _) = request(rig, group, Request::submit(vec![submission])).await?;
    Some(reply == Reply::Goodbye(Goodbye::Refused { provider: PROVIDER }))
}

/// Whether a new connection of the provider's is put in the class of established providers.
async fn is_established_at(rig: &Rig, group: Group) -> bool {
    let Some(_open) = request(rig, group, Request::Ping).await else { return false };
    let series = r#"listener_connections{port="public",class="established"}"#;
    metrics::value(first(rig, group).http().unwrap(), series).await != 0.0
}

#[tokio::test]
async fn a_refused_provider_still_learns_the_outcomes_of_its_attempts() {
    let rig = start().await;
    let provider = rig.provider(0);
    rig.payer(0).await;
    let attempt = |total| provider.attempt(rig.sign(account(0), 0, total), None);
    let (paid, unpaid) = (attempt(10), attempt(20));
    let Outcome::Paid(receipt) = provider.submit(paid).await else { panic!() };
    as_operator(&rig, "refuse --provider 0");
    for group in [HUB, Group::Relays] {
        eventually("refused", async || is_refused_at(&rig, group).await == Some(true)).await;
    }
    let repeat = |submission| Submission { price: Some(Amount::ZERO), ..submission };
    let outcome = provider.submit(repeat(paid)).await;
    assert!(
        matches!(&outcome, Outcome::Refused(Reason::Replay(it)) if it.statement == receipt.statement),
        "{outcome:?}"
    );
    let outcome = provider.submit(repeat(unpaid)).await;
    assert!(matches!(outcome, Outcome::Refused(Reason::Hub(_))), "{outcome:?}");
}

#[tokio::test]
async fn a_relay_that_starts_passes_no_voucher_of_a_refused_provider() {
    let rig = start().await;
    rig.payer(0).await;
    let provider = rig.provider(0);
    let paid = provider.accept(rig.sign(account(0), 0, 10), None).await;
    assert!(matches!(paid, Outcome::Paid(_)), "{paid:?}");
    as_operator(&rig, "refuse --provider 0");
    let (relay, (address, key)) = (first(&rig, Group::Relays), rig.door(Group::Relays));
    let submit = Request::submit(vec![provider.attempt(rig.sign(account(0), 0, 500), None)]);
    let refused = Reply::Goodbye(Goodbye::Refused { provider: PROVIDER });
    for replica in rig.fleet.members(HUB) {
        relay.kill();
        // The relay may ask this one for the rules, while its links go to the others.
        replica.pause().unwrap();
        relay.start().unwrap();
        eventually("listening", async || Tls::default().dial(address, key, None).await.is_ok())
            .await;
        eventually("refused", async || {
            request(&rig, Group::Relays, submit.clone()).await.is_some_and(|it| it.0 == refused)
        })
        .await;
        replica.resume().unwrap();
    }
    rig.assert_paid(Amount(10)).await;
}

#[tokio::test]
async fn a_refused_provider_is_shown_and_stays_refused_through_a_restart_until_it_is_reset() {
    let rig = start().await;
    let payer = rig.payer(0).await;
    buy(&payer, &rig.provider(0)).await;
    let private = config_of(first(&rig, HUB))["private_listen"].as_str().unwrap().to_owned();
    let rules = as_operator(&rig, &format!("refuse --provider 0 --address {private}"));
    assert_eq!(rules["providers"], json!({ "0": "refuse" }));

    for restarts in [false, true] {
        for group in [HUB, Group::Relays] {
            let node = first(&rig, group);
            if restarts {
                node.stop().await.unwrap();
                node.start().unwrap();
                rig.fleet.ready().await.unwrap();
            }
            eventually("refused", async || is_refused_at(&rig, group).await == Some(true)).await;
            let address = node.http().unwrap();
            let rows = run(&rig, &format!("throttled {address}"))[address].clone();
            let is_ours = |row: &Value| row["caller"] == "provider 0" && row["reason"] == "refused";
            assert!(rows.as_array().unwrap().iter().any(is_ours), "{rows}");
        }
    }
    let outcome = rig.provider(0).accept(rig.sign(account(0), 0, 500), None).await;
    let refused = Trouble::Goodbye(Goodbye::Refused { provider: PROVIDER });
    assert!(
        matches!(&outcome, Outcome::Unknown { why: Error::Hub { trouble, .. }, .. } if *trouble == refused),
        "{outcome:?}"
    );
    let pair = Query::Pair { account: account(0).index, provider: PROVIDER };
    eventually("shown its pair", async || {
        let asked = request(&rig, HUB, Request::Ask { id: 0, query: pair }).await;
        matches!(asked, Some((Reply::Found { result: Ok(Finding::Pair(Some(_))), .. }, _)))
    })
    .await;
    buy(&payer, &rig.provider(1)).await;

    assert_eq!(as_operator(&rig, "reset --provider 0")["providers"], json!({}));
    for group in [HUB, Group::Relays] {
        eventually("reset", async || is_refused_at(&rig, group).await == Some(false)).await;
    }
    let others = [Group::Validators, Group::Ledger].map(|group| first(&rig, group).http().unwrap());
    let shown = run(&rig, &format!("throttled {}", others.join(" ")));
    assert!(others.iter().all(|address| shown[address].is_array()), "{shown}");
}

#[tokio::test]
async fn a_refused_payer_keeps_its_receipts_and_gets_no_new_ones() {
    let rig = start().await;
    let provider = rig.provider(0);
    let submission = |total| {
        let voucher = rig.sign(account(0), 0, total);
        Submission { voucher, attempt: AttemptId::from(total), price: None }
    };
    let Outcome::Paid(receipt) = provider.submit(submission(10)).await else { panic!() };
    as_operator(&rig, "refuse --payer 0");
    assert_eq!(as_operator(&rig, "rules")["refused_payers"], json!([0]));
    let refused = Outcome::Refused(Reason::Hub(Refusal::PayerRefused));
    assert_eq!(provider.submit(submission(20)).await, refused);
    let Outcome::Paid(again) = provider.submit(submission(10)).await else { panic!() };
    assert_eq!(again.statement, receipt.statement);
    buy(&rig.payer(1).await, &provider).await;
    as_operator(&rig, "reset --payer 0");
    assert!(matches!(provider.submit(submission(20)).await, Outcome::Paid(_)));
}

#[tokio::test]
async fn a_weight_or_an_earned_rate_reaches_relays_and_nodes_that_restart() {
    let rig = start().await;
    let is_everywhere = async |expected| {
        is_established_at(&rig, HUB).await == expected
            && is_established_at(&rig, Group::Relays).await == expected
    };
    assert!(is_everywhere(false).await);
    as_operator(&rig, "weight --provider 0 --rate 500");
    eventually("weighted", async || is_everywhere(true).await).await;
    as_operator(&rig, "reset --provider 0");
    eventually("reset", async || is_everywhere(false).await).await;

    let payer = rig.payer(0).await;
    eventually("established", async || {
        buy(&payer, &rig.provider(0)).await;
        is_everywhere(true).await
    })
    .await;
    for group in [HUB, Group::Relays] {
        first(&rig, group).stop().await.unwrap();
        first(&rig, group).start().unwrap();
        rig.fleet.ready().await.unwrap();
    }
    eventually("established after a restart", async || is_everywhere(true).await).await;
    as_operator(&rig, "weight --provider 0 --rate 0");
    eventually("demoted", async || is_everywhere(false).await).await;
}
