//! Writes a batch of answers, from the archive and the newest vouchers.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use meterline_archive::{self as archive, Branch, Earner, Spender};
use meterline_protocol::{
    AccountIndex, Epoch, PairLeaf, PairProof, ProviderId,
    ledger::{Action, Answer, Demand, LISTED_ROWS, ListedPair, Subject},
};

use crate::{Hub, recall, sealer::Computed};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Archive(#[from] archive::Error),
    #[error(transparent)]
    Replica(#[from] meterline_replica::Unknown),
    #[error("the archive lists a pair of account {0} that the hub never had")]
    Stranger(AccountIndex),
}

type Roots = BTreeMap<Epoch, Arc<Computed>>;

/// A page to write, and the providers whose pairs it shows.
struct Page {
    demand: Demand,
    number: u32,
    providers: Vec<ProviderId>,
}

impl Page {
    /// The branches of those providers' trees that it needs.
    fn earners(&self, roots: &Roots) -> impl Iterator<Item = Earner> {
        let Demand { epoch, subject, .. } = self.demand;
        let account = match subject {
            Subject::Pairs { from: account, .. } | Subject::Listing { account } => Some(account),
            Subject::Accounts { .. } | Subject::Providers { .. } => None,
        };
        let all = &roots[&epoch].trees.providers;
        self.providers.iter().map(move |&provider| Earner::new(epoch, all, provider, account))
    }
}

/// The transactions that answer `batch`, in its order.
pub async fn write(hub: Arc<Hub>, batch: Vec<(Demand, u32)>) -> Result<Vec<Action>, Error> {
    let mut roots = Roots::new();
    for epoch in BTreeSet::from_iter(batch.iter().map(|(demand, _)| demand.epoch)) {
        roots.insert(epoch, recall::load(&hub, epoch).await?);
    }
    let pages = plan(&hub, &roots, &batch).await?;
    let earners = Vec::from_iter(pages.iter().flat_map(|page| page.earners(&roots)));
    let mut branches = hub.archive.branches(&earners).await?;
    let mut answers = Vec::new();
    for Page { demand, number, providers } in pages {
        let shown: Vec<_> = branches.by_ref().take(providers.len()).collect::<Result<_, _>>()?;
        let root @ Computed { trees, .. } = &*roots[&demand.epoch];
        let answer = match demand.subject {
            Subject::Accounts { from } => Answer::Accounts(trees.accounts.open(from.0)),
            Subject::Providers { from } => Answer::Providers(trees.providers.open(from.0)),
            Subject::Pairs { provider, .. } => Answer::Pairs {
                provider: trees.providers.prove(provider.0),
                pairs: shown[0].open(),
            },
            Subject::Listing { account } => listing(&hub, root, account, providers, &shown).await?,
        };
        answers.push(Action::Answer { demand, page: number, answer: Box::new(answer) });
    }
    Ok(answers)
}

/// Finds which providers each page shows, and drops the pages past the end of a listing.
async fn plan(hub: &Hub, roots: &Roots, batch: &[(Demand, u32)]) -> Result<Vec<Page>, Error> {
    let listed = |&(demand @ Demand { epoch, subject, .. }, page): &(Demand, u32)| {
        let Subject::Listing { account } = subject else { return None };
        let spent = roots[&epoch].trees.accounts.get(account.0).copied().unwrap_or_default().spent;
        Some((demand, Spender { epoch, account, spent, most: (page as usize + 1) * LISTED_ROWS }))
    };
    // A demand's pages ascend, so it is left with its last.
    let mut spenders = BTreeMap::new();
    spenders.extend(batch.iter().filter_map(listed));
    let (demands, wanted): (Vec<_>, Vec<_>) = spenders.into_iter().unzip();
    let listings = hub.archive.listings(&wanted).await?.into_iter();
    let listings = listings.map(|listing| Vec::from_iter(listing.into_keys()));
    let listings = BTreeMap::from_iter(demands.into_iter().zip(listings));
    let page = |&(demand, number): &(Demand, u32)| {
        let providers = match demand.subject {
            Subject::Accounts { .. } | Subject::Providers { .. } => Vec::new(),
            Subject::Pairs { provider, .. } => vec![provider],
            Subject::Listing { .. } => {
                let rows = listings[&demand].chunks(LISTED_ROWS).nth(number as usize);
                rows.unwrap_or_default().to_vec()
            }
        };
        (number == 0 || !providers.is_empty()).then_some(Page { demand, number, providers })
    };
    Ok(batch.iter().filter_map(page).collect())
}

/// Each pair goes with its newest voucher, which is at least its leaf in any root.
async fn listing(
    hub: &Hub,
    root: &Computed,
    account: AccountIndex,
    providers: Vec<ProviderId>,
    branches: &[Branch<PairLeaf>],
) -> Result<Answer, Error> {
    let id = hub.config.hub;
    let read = hub.replica.read(move |machine| {
        let newest = |provider| Some(machine.escrow.newest(id, account, provider)?.0);
        let vouchers: Option<Vec<_>> = providers.into_iter().map(newest).collect();
        machine.escrow.account_keys(account).zip(vouchers)
    });
    let (keys, vouchers) = read.await?.ok_or(Error::Stranger(account))?;
    let rows = vouchers.into_iter().zip(branches).map(|(voucher, branch)| ListedPair {
        provider: voucher.provider,
        signed: voucher.total,
        voucher: voucher.signature,
        proof: PairProof {
            provider: root.trees.providers.prove(voucher.provider.0),
            pair: branch.prove(),
        },
    });
    let account = root.trees.accounts.prove(account.0);
    Ok(Answer::Listing { signer: keys.signer, account, rows: rows.collect() })
}
