//! Every row of the table of disputes, each played by a hub of its own on one real ledger.

use std::{collections::BTreeMap, process::Command, sync::Mutex};

use futures_util::future::join_all;
use meterline_client::{Auditor, Client, Error, Sighting, archive};
use meterline_cluster::{Fleet, Launch, Plan};
use meterline_host::keyfile;
use meterline_liar::{Books, Liar};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, Epoch, ProviderId, Receipt, Root, SecretKey, Voucher,
    ledger::{Action, Cause, Effect, Terms},
};
use tempfile::TempDir;
use tokio::{sync::Notify, time::timeout};

use crate::rig::{EVER, PROGRAM};

const ALICE: AccountIndex = AccountIndex(0);
const BOB: AccountIndex = AccountIndex(1);
const SEARCH: ProviderId = ProviderId(0);
const TOKENS: ProviderId = ProviderId(1);
const DEPOSIT: Amount = Amount(1000);
/// What each payer has signed for each provider. Bob has then asked for the rest back.
const SIGNED: Amount = Amount(100);
const FUNDS: Amount = Amount(1 << 40);

#[derive(Clone, Copy, Debug)]
enum Watcher {
    Auditor,
    Search,
    Alice,
}

/// Where the hub shows its leaves.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Shown {
    InTheArchive,
    OnDemand,
    Nowhere,
}

/// What the hub does to its books between its first root and its second.
type Lie = fn(&mut Books);

struct Town {
    fleet: Fleet,
    rich: SecretKey,
    search: SecretKey,
    folder: TempDir,
}

struct Play {
    liar: Liar,
    alice: SecretKey,
    receipts: Vec<Receipt>,
    second: Root,
}

impl Town {
    async fn start() -> Self {
        let [rich, search, tokens] = [(); 3].map(|()| keyfile::generate());
        let mut plan = Plan::local(0, 1).unwrap();
        plan.terms = Terms { answer: 12, root_gap: 0, ..Terms::default() };
        plan.providers = vec![search.public(), tokens.public()];
        plan.balances = vec![(rich.public(), FUNDS), (search.public(), FUNDS)];
        let folder = tempfile::tempdir().unwrap();
        let layout = plan.write(folder.path()).await.unwrap();
        Self {
            fleet: Fleet::start(layout, Launch::new(PROGRAM)).await.unwrap(),
            rich,
            search,
            folder,
        }
    }

    fn client(&self) -> &Client {
        self.fleet.client()
    }

    async fn execute(&self, key: &SecretKey, action: Action) -> Effect {
        self.client().ledger().execute(key, action).await.unwrap()
    }

    async fn funded(&self) -> SecretKey {
        let (key, amount) = (keyfile::generate(), Amount(FUNDS.0 / 256));
        self.execute(&self.rich, Action::Transfer { to: key.public(), amount }).await;
        key
    }

    /// A true root, and then one after `lie`.
    async fn play(&self, lie: Lie, shown: Shown) -> Play {
        let (key, alice, bob) = tokio::join!(self.funded(), self.funded(), self.funded());
        let mut liar = Liar::register(self.client(), key, Terms::default().bond).await.unwrap();
        let (hub, ledger, mut receipts) = (liar.id, self.client().ledger().id(), Vec::new());
        liar.archives = shown == Shown::InTheArchive;
        for (key, index) in [(&alice, ALICE), (&bob, BOB)] {
            let open = Action::OpenAccount { hub, signer: key.public(), deposit: DEPOSIT };
            self.execute(key, open).await;
            receipts.extend([SEARCH, TOKENS].map(|provider| {
                liar.receipt(Voucher::sign(key, ledger, AccountId { hub, index }, provider, SIGNED))
            }));
        }
        let account = AccountId { hub, index: BOB };
        self.execute(&bob, Action::RequestWithdrawal { account, amount: Amount::MAX }).await;
        liar.catch_up().await.unwrap();
        liar.post().await.unwrap();

        let account = AccountId { hub, index: ALICE };
        let voucher = Voucher::sign(&alice, ledger, account, SEARCH, SIGNED + SIGNED);
        receipts.push(liar.receipt(voucher));
        self.execute(&alice, Action::RequestWithdrawal { account, amount: Amount(50) }).await;
        liar.catch_up().await.unwrap();
        lie(&mut liar.books);
        let second = liar.post().await.unwrap();
        Play { liar, alice, receipts, second }
    }

    /// Returns once the watcher has found the second root sound, or the hub is frozen.
    async fn watch(&self, watcher: Watcher, play: &Play) -> Result<(), Error> {
        let auditor = |key: &SecretKey| Auditor::new(self.client(), key.clone(), play.liar.id);
        match watcher {
            Watcher::Search => {
                auditor(&self.search).check_receipts(&play.second, SEARCH, &play.receipts).await
            }
            Watcher::Alice => {
                let signed = BTreeMap::from([(SEARCH, SIGNED + SIGNED), (TOKENS, SIGNED)]);
                auditor(&play.alice).check_spending(&play.second, ALICE, &signed).await
            }
            Watcher::Auditor => {
                let (sound, both) = (Mutex::new(Vec::new()), Notify::new());
                let (auditor, tell) = (auditor(&self.rich), |sighting| {
                    let Sighting::Sound { epoch, .. } = sighting else { panic!("{sighting:?}") };
                    let mut sound = sound.lock().unwrap();
                    sound.push(epoch);
                    if sound.contains(&Epoch(1)) && sound.contains(&Epoch(2)) {
                        both.notify_one();
                    }
                });
                tokio::select! {
                    frozen = auditor.run(tell) => frozen.and(Err(Error::Frozen(play.liar.id))),
                    () = both.notified() => Ok(()),
                }
            }
        }
    }

    /// What `meterline audit` says, up to the hub's freeze.
    async fn audit(&self, key: &SecretKey, more: &[&str]) -> Vec<serde_json::Value> {
        let file = self.folder.path().join("auditor.key");
        keyfile::write(&file, key).unwrap();
        let mut audit = Command::new(PROGRAM);
        audit.args(["audit", "--json"]).args(more).arg("--key").arg(file);
        audit.arg("--network").arg(self.fleet.layout().network_file());
        let output = tokio::task::spawn_blocking(move || audit.output()).await.unwrap().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout)
            .unwrap()
            .lines()
            .map(|line| line.parse().unwrap())
            .collect()
    }

    /// The cause of the freeze that comes of it, if any.
    async fn outcome(&self, lie: Lie, shown: Shown, watcher: Watcher) -> Option<Cause> {
        let play = self.play(lie, shown).await;
        let watched = tokio::select! {
            watched = self.watch(watcher, &play) => watched,
            Err(error) = play.liar.answer(), if shown != Shown::Nowhere => panic!("{error}"),
        };
        let freeze = self.client().ledger().freeze(play.liar.id).await.unwrap();
        assert_eq!(watched, freeze.map_or(Ok(()), |_| Err(Error::Frozen(play.liar.id))));
        assert!(freeze.is_none_or(|freeze| freeze.root.is_none()), "a lie became final");
        freeze.map(|freeze| freeze.cause)
    }
}

fn set(books: &mut Books, pairs: &[(AccountIndex, ProviderId, u64)]) {
    for &(account, provider, total) in pairs {
        books.set(account, provider, Amount(total));
    }
}

fn misstate(books: &mut Books) {
    books.account(ALICE).deposited -= Amount(1);
    books.account(BOB).deposited += Amount(1);
}

/// What a root does, who looks at it, and what the hub is then frozen for.
const LIES: [(&str, Lie, Watcher, Option<Cause>); 13] = {
    use {Cause::*, Watcher::*};
    [
        ("is true", |_| {}, Auditor, None),
        ("is true", |_| {}, Search, None),
        ("shorts a provider", |it| set(it, &[(ALICE, SEARCH, 199)]), Search, Some(Shorted)),
        (
            "shorts one pair, and hides it in another",
            |it| set(it, &[(ALICE, SEARCH, 201), (BOB, SEARCH, 99)]),
            Search,
            Some(Shorted),
        ),
        ("overcharges a payer", |it| set(it, &[(ALICE, TOKENS, 101)]), Alice, Some(Unanswered)),
        (
            "gives a payer's money to the wrong provider",
            |it| set(it, &[(ALICE, SEARCH, 199), (ALICE, TOKENS, 101)]),
            Alice,
            Some(Unanswered),
        ),
        (
            "charges a payer for another's pair",
            |it| {
                set(it, &[(BOB, TOKENS, 101)]);
                it.account(BOB).spent -= Amount(1);
                it.account(ALICE).spent += Amount(1);
            },
            Alice,
            Some(Unanswered),
        ),
        ("spends released money", |it| set(it, &[(BOB, SEARCH, 101)]), Auditor, Some(Overdrawn)),
        (
            "takes back a release, and spends it",
            |it| {
                it.account(BOB).released -= Amount(1);
                set(it, &[(BOB, SEARCH, 101)]);
            },
            Auditor,
            Some(Fell),
        ),
        (
            "moves earnings between roots",
            |it| set(it, &[(BOB, SEARCH, 101), (BOB, TOKENS, 99)]),
            Auditor,
            Some(Fell),
        ),
        (
            "ignores a withdrawal",
            |it| it.account(ALICE).released = Amount(49),
            Auditor,
            Some(IgnoredWithdrawal),
        ),
        ("misstates a deposit", misstate, Auditor, Some(Misstated)),
        (
            "invents an account",
            |it| {
                it.account(ALICE).deposited -= Amount(1);
                it.account(AccountIndex(7)).deposited += Amount(1);
            },
            Auditor,
            Some(Misstated),
        ),
    ]
};

#[tokio::test]
async fn each_lie_freezes_its_hub_before_it_is_final_and_the_truth_does_not() {
    use {Cause::*, Watcher::*};
    let mut rows = Vec::new();
    for shown in [Shown::InTheArchive, Shown::OnDemand] {
        rows.extend(LIES.map(|(name, lie, watcher, cause)| (name, lie, shown, watcher, cause)));
    }
    rows.push(("is true", |_| {}, Shown::InTheArchive, Alice, None));
    for watcher in [Auditor, Search, Alice] {
        rows.push(("withholds leaves", |_| {}, Shown::Nowhere, watcher, Some(Unanswered)));
    }
    let town = &Town::start().await;
    let plays = rows.into_iter().map(async |(name, lie, shown, watcher, cause)| {
        let outcome = town.outcome(lie, shown, watcher).await;
        assert_eq!(outcome, cause, "a root that {name}, shown {shown:?}, watched by {watcher:?}");
    });
    timeout(EVER, join_all(plays)).await.unwrap();
}

#[tokio::test]
async fn the_audit_command_raises_the_dispute_by_itself_and_keeps_the_leaves() {
    let town = Town::start().await;
    let play = town.play(misstate, Shown::InTheArchive).await;
    let (hub, copy) = (play.liar.id.to_string(), town.folder.path().join("copy"));
    let lines = town.audit(&town.rich, &["--hub", &hub, "--keep", copy.to_str().unwrap()]).await;
    let [sound, frozen] = &lines[..] else { panic!("{lines:?}") };
    assert_eq!((&sound["finding"], &sound["epoch"]), (&"sound".into(), &1.into()));
    assert_eq!(frozen["freeze"]["cause"], "misstated");

    let kept = town.client().clone().with_archive(archive::open(copy.to_str().unwrap()).unwrap());
    kept.archive(play.liar.id).unwrap().trees(&play.second).await.unwrap();
}

#[tokio::test]
async fn the_audit_command_has_a_hub_frozen_that_overcharges_the_keys_account() {
    let town = Town::start().await;
    let play = town.play(|it| set(it, &[(ALICE, TOKENS, 101)]), Shown::InTheArchive).await;
    let lines = town.audit(&play.alice, &["--spending"]).await;
    assert_eq!(lines.last().unwrap()["freeze"]["cause"], "unanswered", "{lines:?}");
}

#[test]
fn the_demo_catches_a_short_root_and_pays_the_provider() {
    let demo = Command::new(PROGRAM).args(["demo", "--scenario", "lying-hub"]).output().unwrap();
    let said = String::from_utf8_lossy(&demo.stdout);
    assert!(demo.status.success() && said.contains("balance to the unit"), "{demo:?}");
}
