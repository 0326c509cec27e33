//! `meterline demo`: the whole life of a deposit, on real processes, with every step checked.

mod books;
mod dead_hub;
mod lying_hub;
mod retire;
mod story;
mod venue;

use std::{cell::Cell, path::Path, time::Duration};

use anyhow::{Result, anyhow, bail, ensure};
use console::style;
use futures_util::future::try_join_all;
use meterline_client::{Client, Outcome, Payer, Provider, Reason};
use meterline_cluster::{Fleet, Group, Launch, Plan};
use meterline_protocol::{Amount, HubId, Receipt, Refusal, SecretKey, Voucher};
use tokio::{
    time::{Instant, sleep, timeout},
    try_join,
};

use self::{
    books::Keys,
    story::{Story, blow, seen},
    venue::Venue,
};
use crate::{
    commands::solana::TestLedger,
    process,
    report::{grouped, units},
};

/// What each agent holds on the ledger at the start.
const FUNDS: Amount = Amount(10_000_000);
const DEPOSITS: [Amount; 2] = [Amount(5_000_000), Amount(2_000_000)];
const PRICE: Amount = Amount(250);
const PAIRS: [(usize, usize); 4] = [(0, 0), (0, 1), (1, 0), (1, 1)];
/// So that it cannot hang. It needs a minute at most.
const LIMIT: Duration = Duration::from_secs(300);

struct Actor<T> {
    name: &'static str,
    key: SecretKey,
    acts: T,
}

struct Cast {
    client: Client,
    agents: [Actor<Payer>; 2],
    sellers: [Actor<Provider>; 2],
    /// The highest receipted total, by agent and seller.
    receipted: [[Cell<Amount>; 2]; 2],
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Scenario {
    /// Every replica of a hub is destroyed under load, and everyone is still paid exactly
    DeadHub,
    /// A thief with a hub's hot key tries false roots, and gets nothing
    LyingHub,
    /// A new hub is admitted, payers move to it, and the old hub's pool is paid out
    Retire,
}

pub async fn run(scenario: Option<Scenario>, solana: &TestLedger) -> Result<()> {
    let (began, folder) =
        (Instant::now(), tempfile::Builder::new().prefix("meterline-").tempdir()?);
    let venue = &Venue::prepare(solana).await?;
    let limit = LIMIT * venue.slowness();
    let story = async {
        match scenario {
            None => play(folder.path(), venue).await,
            Some(Scenario::LyingHub) => lying_hub::play(folder.path(), venue).await,
            Some(Scenario::Retire) => retire::play(folder.path(), venue).await,
            Some(Scenario::DeadHub) => dead_hub::play(folder.path(), venue).await,
        }
    };
    let played = tokio::select! {
        played = timeout(limit, story) => played,
        () = process::interrupted()? => bail!("interrupted"),
    };
    if let Err(error) = played.unwrap_or_else(|_| Err(anyhow!("not done after {limit:?}"))) {
        bail!("{error:#}\nThe nodes' logs are kept in {}", folder.keep().display());
    }
    let seconds = began.elapsed().as_secs();
    println!("That took {seconds} s, and left nothing running. To try it by hand: meterline dev");
    Ok(())
}

async fn play(folder: &Path, venue: &Venue) -> Result<()> {
    let mut story = Story::default();
    println!(
        "{} Agents pay per request; providers claim later, with proofs.",
        style("Meterline.").bold()
    );

    story.chapter(
        "Start",
        "Every replica is a process with its own sockets and its own synced log.",
    );
    let mut plan = Plan::local(2, 3)?;
    let keys = Keys::fund(&mut plan);
    let fleet =
        Fleet::start(venue.found(plan, folder, &[]).await?, Launch::this_program()?).await?;
    seen("a ledger and two hubs, of three replicas each, and four validators are serving");

    story.chapter(
        "Deposit",
        "The ledger makes a block every 2 s: too slow to pay on, fine to lock money on.",
    );
    let cast = Cast::gather(fleet.client(), &keys, [HubId(0), HubId(1)]).await?;

    story.chapter(
        "Pay",
        "A voucher is a signed running total. Its receipt means a majority has it on disk.",
    );
    let first = cast.pay_a_little().await?;

    story.chapter("Cheat", "A refusal changes nothing, and says what to do.");
    cast.cheat(first).await?;

    story.chapter("Kill a leader while paying", "A fault may cost time, but never a right answer.");
    cast.survive(&fleet).await?;

    story.chapter("Seal", "Each epoch a hub posts one Merkle-sum root, which validators certify.");
    cast.prove().await?;

    story.chapter("Claim", "One transaction for each provider covers every payer at every hub.");
    try_join!(cast.claim(), venue.kill_mirrors(&fleet))?;

    story.chapter(
        "Withdraw",
        "The hub releases what is unspent, a root shows it, and the ledger pays.",
    );
    cast.withdraw().await?;

    story.chapter("Reconcile", "Each balance as receipts and fees predict it, and on the ledger.");
    fleet.crashed()?;
    books::reconcile(&cast.client, &cast.agents, &cast.sellers, &cast.receipted).await?;
    venue.cash_out(&mut story, &fleet, &keys.holders()).await
}

impl Cast {
    async fn gather(client: &Client, keys: &Keys, hubs: [HubId; 2]) -> Result<Self> {
        let agent = async |name, index: usize| {
            let key = keys.agents[index].clone();
            let acts = Payer::open(client, key.clone(), hubs[index], DEPOSITS[index]).await?;
            anyhow::Ok(Actor { name, key, acts })
        };
        let seller = async |name, index: usize| {
            let key = keys.sellers[index].clone();
            let acts = Provider::register(client, key.clone(), keys.payees[index].public()).await?;
            anyhow::Ok(Actor { name, key, acts })
        };
        let (alice, bob, search, tokens) = try_join!(
            agent("Alice", 0),
            agent("Bob", 1),
            seller("Search", 0),
            seller("Tokens", 1)
        )?;
        for agent in [&alice, &bob] {
            let (left, hub) = (units(agent.acts.left()), agent.acts.account().hub);
            seen(format!("{} deposits {left} of {} units at hub {hub}", agent.name, units(FUNDS)));
        }
        seen("Search and Tokens register as providers, each with a cold key for its earnings");
        let (agents, sellers) = ([alice, bob], [search, tokens]);
        Ok(Self { client: client.clone(), agents, sellers, receipted: Default::default() })
    }

    /// One paid request, which must succeed and must cost exactly the price.
    async fn buy(&self, (agent, seller): (usize, usize)) -> Result<(Voucher, Receipt)> {
        let (payer, provider) = (&self.agents[agent].acts, &self.sellers[seller].acts);
        let voucher = payer.pay(provider.id(), PRICE).await?;
        let receipt = match provider.accept(voucher, Some(PRICE)).await {
            Outcome::Paid(receipt) => receipt,
            other => bail!("a good voucher got no receipt: {other:?}"),
        };
        ensure!(receipt.statement.previous + PRICE == voucher.total, "a wrong step: {receipt:?}");
        self.receipted[agent][seller].update(|highest| highest.max(voucher.total));
        Ok((voucher, receipt))
    }

    async fn pay_a_little(&self) -> Result<Voucher> {
        const CALLS: usize = 2000;
        try_join_all(PAIRS.map(|pair| self.buy(pair))).await?;
        seen(format!("Alice and Bob each pay {PRICE} to each provider"));
        let began = Instant::now();
        let (_, receipt) = self.buy((0, 0)).await?;
        let (took, statement) = (began.elapsed(), receipt.statement);
        receipt.verify(&self.client.hub(HubId(0)).await?.key)?;
        let (from, to) = (statement.previous, statement.total);
        seen(format!(
            "Alice pays Search again: a verified receipt for {from} → {to}, in {took:.1?}"
        ));
        let began = Instant::now();
        try_join_all(PAIRS.iter().cycle().take(CALLS).map(|&pair| self.buy(pair))).await?;
        let (calls, took) = (grouped(CALLS as u64), began.elapsed());
        seen(format!(
            "{calls} calls at once get {calls} receipts in {took:.0?}, and none overpays"
        ));
        Ok(self.buy((0, 0)).await?.0)
    }

    async fn cheat(&self, spent: Voucher) -> Result<()> {
        let Voucher { account, provider, total, .. } = spent;
        let (ledger, greedy) = (self.client.ledger().id(), DEPOSITS[0] + Amount(1));
        type Fits = fn(&Reason) -> bool;
        let cheats: [(_, _, Fits); 3] = [
            ("a replay", spent, |reason| matches!(reason, Reason::Replay(_))),
            ("a forgery", Voucher { total: total + PRICE, ..spent }, |reason| {
                *reason == Reason::Hub(Refusal::BadSignature)
            }),
            (
                "over the limit",
                Voucher::sign(&self.agents[0].key, ledger, account, provider, greedy),
                |reason| matches!(reason, Reason::Hub(Refusal::OverLimit { .. })),
            ),
        ];
        for (name, voucher, fits) in cheats {
            match self.sellers[0].acts.accept(voucher, None).await {
                Outcome::Refused(reason) if fits(&reason) => {
                    seen(format!("{name:<15} {}", style(format!("“{reason}”")).yellow()));
                }
                other => bail!("{name} was not turned away as such: {other:?}"),
            }
        }
        Ok(())
    }

    async fn survive(&self, fleet: &Fleet) -> Result<()> {
        let (count, longest, stop) = (Cell::new(0), Cell::new(Duration::ZERO), Cell::new(false));
        let keep_buying = async |pair| {
            while !stop.get() {
                let began = Instant::now();
                self.buy(pair).await?;
                count.update(|count| count + 1);
                longest.update(|longest| longest.max(began.elapsed()));
                sleep(Duration::from_millis(5)).await;
            }
            anyhow::Ok(())
        };
        let strike = async {
            let group = Group::Hub(HubId(0));
            sleep(Duration::from_secs(1)).await;
            let victim = fleet.leader(group).await?;
            blow(format!("kill -9 {}, the leader of hub 0", victim.pid().unwrap_or_default()));
            victim.kill();
            seen(format!("replica {} takes over", fleet.leader(group).await?.id.replica));
            sleep(Duration::from_secs(1)).await;
            stop.set(true);
            anyhow::Ok(victim)
        };
        let (victim, _) = try_join!(strike, try_join_all(PAIRS.map(keep_buying)))?;
        let (count, longest) = (grouped(count.get()), longest.get());
        seen(format!(
            "{count} vouchers, {count} receipts, none refused; the longest wait was {longest:.0?}"
        ));
        victim.start()?;
        fleet.ready().await?;
        seen(format!("replica {} restarts, catches up, and serves again", victim.id.replica));
        Ok(())
    }

    async fn prove(&self) -> Result<()> {
        for root in try_join_all([0, 1].map(|hub| self.client.settled(HubId(hub)))).await? {
            let (id, earned) = (root.id().to_string(), units(Amount(root.providers.sum)));
            let (hub, epoch) = (root.hub, root.epoch);
            seen(format!(
                "hub {hub}, epoch {epoch}: root {id:.12}… is on the ledger, and shows {earned} earned"
            ));
        }
        let prove = async |(agent, seller): (usize, usize)| {
            let proven = self.sellers[seller].acts.prove(self.agents[agent].acts.account()).await?;
            let receipted = self.receipted[agent][seller].get();
            ensure!(proven.total == receipted, "receipted {receipted}, but {proven:?}");
            Ok(())
        };
        try_join_all(PAIRS.map(prove)).await?;
        seen("an inclusion proof for each of the four pairs shows exactly its highest receipt");
        Ok(())
    }

    async fn claim(&self) -> Result<()> {
        let claim_all = || try_join_all(self.sellers.iter().map(|seller| seller.acts.claim()));
        for (seller, claim) in self.sellers.iter().zip(claim_all().await?) {
            ensure!(claim.missed.is_empty(), "a claim missed a hub: {claim:?}");
            let parts =
                claim.rows.iter().map(|row| format!("{} at hub {}", units(row.due), row.hub));
            let parts = parts.collect::<Vec<_>>().join(" and ");
            seen(format!("{} is paid {}: {parts}", seller.name, units(claim.paid)));
        }
        let again = claim_all().await?;
        ensure!(again.iter().all(|claim| claim.paid == Amount::ZERO), "paid twice: {again:?}");
        seen("claiming again pays nothing");
        Ok(())
    }

    async fn withdraw(&self) -> Result<()> {
        let withdrawals = self.agents.iter().map(|agent| agent.acts.withdraw(Amount::MAX));
        for (agent, paid) in self.agents.iter().zip(try_join_all(withdrawals).await?) {
            seen(format!("{} takes back {}", agent.name, units(paid.account_paid)));
        }
        Ok(())
    }
}
