//! Reads a whole store, for its move into PostgreSQL.

use std::collections::BTreeMap;

use meterline_client::ExitProof;
use meterline_protocol::{
    AccountId, AttemptId, HubId, LedgerId, ProviderId, Submission, ledger::StorePosition,
};
use rusqlite::Connection;

use super::{
    Accounts, HubView, Store,
    answers::{self, Answer},
    db::{self, DueSince, Singleton, Table},
    pairs,
    retries::{self, Step},
    state::{self, Kept, Loaded},
};
use crate::{
    Error, Request,
    payouts::Payouts,
    predecessor::Predecessor,
    recovery::{PairRecord, PairTakings, Recoveries},
    sales::{Day, Sales},
};

/// All of a store but its stored answers.
pub(crate) struct Export {
    pub ledger: LedgerId,
    pub provider: ProviderId,
    pub position: StorePosition,
    pub next_generation: u64,
    pub ancestors: Vec<u64>,
    pub accounts: Accounts,
    pub hubs: BTreeMap<HubId, (HubView, Recoveries)>,
    pub pairs: Vec<(AccountId, PairTakings)>,
    pub pair_records: Vec<(AccountId, PairRecord)>,
    /// Each pair's highest of each epoch, open or covered.
    pub receipts: Vec<Kept>,
    pub proofs: BTreeMap<HubId, Vec<ExitProof>>,
    /// The steps of bare vouchers, and whether each was recovered.
    pub steps: Vec<(Step, bool)>,
    pub attempts: Vec<Submission>,
    pub requests: Vec<(AttemptId, Request)>,
    pub sales: BTreeMap<Day, Sales>,
    pub payouts: Payouts,
    pub predecessor: Option<Predecessor>,
    pub due_since_ms: Option<u64>,
}

impl Store {
    /// The next few stored answers. All of them together may not fit in memory.
    pub(crate) async fn answers_after(&self, id: i64) -> Result<Vec<Answer>, Error> {
        self.read(move |db| answers::read_after(db, id)).await
    }

    /// The caller has the store [to itself](Self::prepare_to_move).
    pub(crate) async fn export(&self) -> Result<Export, Error> {
        let read =
            |db: &Connection| Ok((state::load_with_covered(db, |_| true)?, DueSince::load(db)?));
        let (Loaded { mut state, covered, head, .. }, due_since) = self.read(read).await?;
        for kept in covered.into_values() {
            kept.add_to(&mut state.receipts);
        }
        let (mut hubs, mut proofs) = (BTreeMap::new(), BTreeMap::new());
        for hub in head.takings.into_keys() {
            let recoveries =
                self.read(move |db| db::get(db, Table::Recoveries, hub.0.into())).await?;
            hubs.extend(self.view(hub).await?.map(|view| (hub, (view, recoveries))));
            proofs.insert(hub, self.exit_proofs(hub).await?);
        }
        let owner = self.shared.owner;
        Ok(Export {
            ancestors: self.ancestors().await?,
            ledger: owner.ledger,
            provider: owner.provider,
            position: self.position().await?,
            next_generation: owner.next_generation().restored,
            accounts: state.accounts,
            hubs,
            receipts: state.receipts.into_values().collect(),
            proofs,
            pair_records: self.read(pairs::all).await?,
            pairs: state.pairs.into_iter().collect(),
            steps: self.read(|db| retries::steps(db, |_| true)).await?,
            attempts: self.read(|db| retries::attempts(db, |_| true)).await?,
            requests: self.read(retries::requests).await?,
            sales: self.sales(..).await?,
            payouts: self.payouts().await?,
            predecessor: self.predecessor().await?,
            due_since_ms: due_since.0,
        })
    }
}
