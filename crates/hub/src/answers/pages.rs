//! Writes a batch of answers, from the archive and the newest vouchers.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use meterline_archive::{self as archive, Spender};
use meterline_protocol::{
    AccountIndex, Epoch, Opening, PairLeaf, PairProof, ProviderId,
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

/// What a batch shows of providers' pairs.
#[derive(Default)]
struct Pairs {
    openings: BTreeMap<Demand, Opening<PairLeaf>>,
    listed: BTreeMap<(Demand, ProviderId), PairProof>,
}

/// A page to write, and the providers whose pairs it shows.
struct Page {
    demand: Demand,
    number: u32,
    providers: Vec<ProviderId>,
}

/// The transactions that answer `batch`, in its order.
pub async fn write(hub: Arc<Hub>, batch: Vec<(Demand, u32)>) -> Result<Vec<Action>, Error> {
    let mut roots = Roots::new();
    for epoch in BTreeSet::from_iter(batch.iter().map(|(demand, _)| demand.epoch)) {
        roots.insert(epoch, recall::load(&hub, epoch).await?);
    }
    let pages = plan(&hub, &roots, &batch).await?;
    let pairs = pairs(&hub, &roots, &pages).await?;
    let mut answers = Vec::new();
    for Page { demand, number, providers } in pages {
        let (epoch, trees) = (demand.epoch, &roots[&demand.epoch].trees);
        let answer = match demand.subject {
            Subject::Accounts { from } => Answer::Accounts(trees.accounts.open(from.0)),
            Subject::Providers { from } => Answer::Providers(trees.providers.open(from.0)),
            Subject::Pairs { provider, .. } => {
                let pairs = pairs.openings[&demand].clone();
                Answer::Pairs { provider: trees.providers.prove(provider.0), pairs }
            }
            Subject::Listing { account } => {
                let prove = |provider| pairs.listed[&(demand, provider)].clone();
                listing(&hub, &roots[&epoch], prove, account, providers).await?
            }
        };
        answers.push(Action::Answer { demand, page: number, answer: Box::new(answer) });
    }
    Ok(answers)
}

/// Finds which providers each page shows, and drops the pages past the end of a listing.
async fn plan(hub: &Hub, roots: &Roots, batch: &[(Demand, u32)]) -> Result<Vec<Page>, Error> {
    let listed = |&(demand @ Demand { epoch, subject, .. }, _): &(Demand, u32)| {
        let Subject::Listing { account } = subject else { return None };
        let spent = roots[&epoch].trees.accounts.get(account.0).copied().unwrap_or_default().spent;
        Some((demand, Spender { epoch, account, spent }))
    };
    let (demands, wanted): (Vec<_>, Vec<_>) =
        BTreeMap::from_iter(batch.iter().filter_map(listed)).into_iter().unzip();
    let listings =
        BTreeMap::from_iter(demands.into_iter().zip(hub.archive.listings(&wanted).await?));
    let page = |&(demand, number): &(Demand, u32)| {
        let providers = match demand.subject {
            Subject::Accounts { .. } | Subject::Providers { .. } => Vec::new(),
            Subject::Pairs { provider, .. } => vec![provider],
            Subject::Listing { .. } => {
                let rest = listings[&demand].keys().skip(number as usize * LISTED_ROWS);
                rest.take(LISTED_ROWS).copied().collect()
            }
        };
        (number == 0 || !providers.is_empty()).then_some(Page { demand, number, providers })
    };
    Ok(batch.iter().filter_map(page).collect())
}

/// Holds one provider's tree at a time, since a demander may choose the largest.
async fn pairs(hub: &Hub, roots: &Roots, pages: &[Page]) -> Result<Pairs, Error> {
    let mut shown: BTreeMap<(Epoch, ProviderId), Vec<Demand>> = BTreeMap::new();
    for Page { demand, providers, .. } in pages {
        providers.iter().for_each(|&id| shown.entry((demand.epoch, id)).or_default().push(*demand));
    }
    let runs = hub.archive.runs(Vec::from_iter(shown.keys().copied())).await?;
    let mut pairs = Pairs::default();
    for ((epoch, provider), demands) in shown {
        let found = runs.under(epoch, &roots[&epoch].trees.providers, provider)?;
        for demand in demands {
            if let Subject::Pairs { from, .. } = demand.subject {
                pairs.openings.insert(demand, found.pairs.open(from.0));
            } else if let Subject::Listing { account } = demand.subject {
                pairs.listed.insert((demand, provider), found.prove(account));
            }
        }
    }
    Ok(pairs)
}

/// Each pair goes with its newest voucher, which is at least its leaf in any root.
async fn listing(
    hub: &Hub,
    root: &Computed,
    prove: impl Fn(ProviderId) -> PairProof,
    account: AccountIndex,
    providers: Vec<ProviderId>,
) -> Result<Answer, Error> {
    let id = hub.config.hub;
    let read = hub.replica.read(move |machine| {
        let newest = |provider| Some(machine.escrow.newest(id, account, provider)?.0);
        let vouchers: Option<Vec<_>> = providers.into_iter().map(newest).collect();
        machine.escrow.account_keys(account).zip(vouchers)
    });
    let (keys, vouchers) = read.await?.ok_or(Error::Stranger(account))?;
    let rows = vouchers.into_iter().map(|voucher| ListedPair {
        provider: voucher.provider,
        signed: voucher.total,
        voucher: voucher.signature,
        proof: prove(voucher.provider),
    });
    let account = root.trees.accounts.prove(account.0);
    Ok(Answer::Listing { signer: keys.signer, account, rows: rows.collect() })
}
