//! Writes a batch of answers, from the archive and the newest vouchers.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use meterline_archive::{self as archive, ProviderPairs, Wanted};
use meterline_protocol::{
    AccountIndex, Epoch, ProviderId,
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
type Pairs = BTreeMap<(Epoch, ProviderId), ProviderPairs>;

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
            Subject::Pairs { provider, from } => {
                let ProviderPairs { proof, pairs } = &pairs[&(epoch, provider)];
                Answer::Pairs { provider: proof.clone(), pairs: pairs.open(from.0) }
            }
            Subject::Listing { account } => {
                listing(&hub, &roots[&epoch], &pairs, account, providers).await?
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
        Some((demand, Wanted::account(epoch, &roots[&epoch].trees.accounts, account)))
    };
    let (demands, wanted): (Vec<_>, Vec<_>) =
        BTreeMap::from_iter(batch.iter().filter_map(listed)).into_iter().unzip();
    let listings = BTreeMap::from_iter(demands.into_iter().zip(hub.archive.gather(&wanted).await?));
    let page = |&(demand, number): &(Demand, u32)| {
        let providers = match demand.subject {
            Subject::Accounts { .. } | Subject::Providers { .. } => Vec::new(),
            Subject::Pairs { provider, .. } => vec![provider],
            Subject::Listing { .. } => {
                let rest = listings[&demand].iter().skip(number as usize * LISTED_ROWS);
                rest.take(LISTED_ROWS).map(|(provider, _)| ProviderId(provider)).collect()
            }
        };
        (number == 0 || !providers.is_empty()).then_some(Page { demand, number, providers })
    };
    Ok(batch.iter().filter_map(page).collect())
}

async fn pairs(hub: &Hub, roots: &Roots, pages: &[Page]) -> Result<Pairs, Error> {
    let mut shown = BTreeMap::new();
    for Page { demand: Demand { epoch, .. }, providers, .. } in pages {
        let tree = &roots[epoch].trees.providers;
        shown
            .extend(providers.iter().map(|&id| ((*epoch, id), Wanted::provider(*epoch, tree, id))));
    }
    let found = hub.archive.gather(&Vec::from_iter(shown.values().copied())).await?;
    let mut pairs = Pairs::new();
    for ((epoch, provider), totals) in shown.into_keys().zip(found) {
        pairs.insert((epoch, provider), totals.under(&roots[&epoch].trees.providers, provider)?);
    }
    Ok(pairs)
}

/// Each pair goes with its newest voucher, which is at least its leaf in any root.
async fn listing(
    hub: &Hub,
    root: &Computed,
    pairs: &Pairs,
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
        proof: pairs[&(root.root.epoch, voucher.provider)].prove(account),
    });
    let account = root.trees.accounts.prove(account.0);
    Ok(Answer::Listing { signer: keys.signer, account, rows: rows.collect() })
}
