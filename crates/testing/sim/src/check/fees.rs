//! What each key must have paid in fees, and earned by selling pairs, going by the blocks (S8).

use meterline_protocol::{
    Amount, HubId, PublicKey,
    ledger::{Block, Effect, Entry, Terms},
};

pub fn paid_by(terms: &Terms, blocks: &[Block], sender: PublicKey) -> Amount {
    let cost = |entry: &Entry| {
        let is_opening = matches!(entry.outcome, Ok(Effect::AccountOpened { .. }));
        let registration = if is_opening { terms.registration_fee } else { Amount::ZERO };
        let pairs = pairs_sold(terms, entry).map_or(Amount::ZERO, |(_, price)| price);
        terms.fee + registration + pairs
    };
    entries(blocks).filter(|entry| entry.sender == sender).map(cost).sum()
}

/// A payer presents receipts only to settle its own account's reservations, which is free.
pub fn returned_to_payer(terms: &Terms, blocks: &[Block], owner: PublicKey) -> Amount {
    let is_free = |entry: &&Entry| {
        entry.sender == owner && matches!(entry.outcome, Ok(Effect::Presented { .. }))
    };
    entries(blocks).filter(is_free).map(|_| terms.fee).sum()
}

pub fn earned_by_owner(terms: &Terms, blocks: &[Block], hub: HubId) -> Amount {
    let sales = entries(blocks).filter_map(|entry| pairs_sold(terms, entry));
    sales.filter(|(seller, _)| *seller == hub).map(|(_, price)| price).sum()
}

/// The hub at which a transaction bought pairs, and their price.
fn pairs_sold(terms: &Terms, entry: &Entry) -> Option<(HubId, Amount)> {
    let (account, pairs) = match entry.outcome {
        Ok(Effect::AccountOpened { account, .. }) => (account, terms.opening_pairs),
        Ok(Effect::PairsBought { account, pairs }) => (account, pairs),
        _ => return None,
    };
    Some((account.hub, Amount(terms.pair_price.0 * u64::from(pairs))))
}

fn entries(blocks: &[Block]) -> impl Iterator<Item = &Entry> {
    blocks.iter().flat_map(|block| &block.entries)
}
