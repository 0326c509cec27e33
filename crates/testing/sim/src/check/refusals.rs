//! Every refusal was true at some time between its submission and its answer (R3, R4, R5).

use meterline_protocol::{AccountId, Amount, Height, Refusal};

use super::{
    Chain, Chains, Verdict,
    funds::{EVER, Funds},
    require,
};
use crate::{
    record::{Exchange, Moment},
    scenario::{ENDLESS_HORIZON, Scenario},
};

pub fn check(scenario: &Scenario, chains: &Chains<'_>, funds: &Funds) -> Verdict {
    let remembers = scenario.settings.retry_horizon == ENDLESS_HORIZON;
    for (&(account, _), chain) in chains {
        for &exchange in &chain.exchanges {
            let Some(answer) = exchange.answer else { continue };
            let forgery_caught = answer.outcome == Err(Refusal::BadSignature);
            let Err(refusal) = answer.outcome else {
                require!(!exchange.forged, "false receipt: {exchange:?} is a forgery");
                continue;
            };
            let (asked, price) = (exchange.total(), exchange.submission.price);
            let current = |total| total >= exchange.floor && chain.passes(total);
            let step =
                |total| asked.checked_sub(total).filter(|rise| *rise > Amount::ZERO).zip(price);
            let true_then = match refusal {
                Refusal::UnknownAccount => {
                    funds.deposited(account, Height(0)) == Amount::ZERO
                        && !was_served(chains, account, exchange.sent)
                }
                _ if exchange.forged => forgery_caught,
                Refusal::Superseded { total } => {
                    current(total) && asked < total && !(remembers && was_paid(chain, exchange))
                }
                Refusal::Early { total } => {
                    current(total) && step(total).is_some_and(|(rise, price)| rise > price)
                }
                Refusal::Underpaid { total } => {
                    current(total) && step(total).is_some_and(|(rise, price)| rise < price)
                }
                Refusal::OverLimit { available } => {
                    asked.saturating_sub(exchange.floor) > available
                        && available >= least_available(chains, funds, account, answer.at)
                }
                Refusal::AllowanceUsed { allowance } => {
                    funds.allowances(account, EVER).any(|had| had == allowance)
                        && lacked_room(chains, exchange, allowance, |other| other == account)
                }
                Refusal::HubFull => {
                    let limit = scenario.settings.max_pairs;
                    lacked_room(chains, exchange, limit, |other| other.hub == account.hub)
                }
                _ => false,
            };
            require!(true_then, "false refusal: {exchange:?}");
        }
    }
    Ok(())
}

fn of_account<'a>(
    chains: &'a Chains<'_>,
    account: AccountId,
) -> impl Iterator<Item = &'a Chain<'a>> {
    chains.iter().filter(move |(pair, _)| pair.0 == account).map(|(_, chain)| chain)
}

/// Whether the exchange's pair can have been new while `limit` other pairs existed, of accounts
/// that `count` against that limit.
fn lacked_room(
    chains: &Chains<'_>,
    exchange: &Exchange,
    limit: u32,
    counts: impl Fn(AccountId) -> bool,
) -> bool {
    let answered = exchange.answer.map(|answer| answer.at);
    let may_have_existed = |chain: &Chain<'_>| {
        let earlier = chain.exchanges.iter().filter(|other| Some(other.sent) < answered);
        earlier.map(|other| other.total()).any(|total| total > Amount::ZERO && chain.passes(total))
    };
    let others = chains.iter().filter(|(pair, _)| counts(pair.0) && **pair != exchange.pair());
    let others = others.filter(|(_, chain)| may_have_existed(chain)).count();
    exchange.floor == Amount::ZERO && others >= limit as usize
}

fn was_served(chains: &Chains<'_>, account: AccountId, by: Moment) -> bool {
    let answers = of_account(chains, account).flat_map(|chain| &chain.exchanges);
    answers
        .filter_map(|exchange| exchange.answer)
        .any(|answer| answer.at < by && answer.outcome.is_ok())
}

/// Whether this very attempt is known to have raised the total.
fn was_paid(chain: &Chain<'_>, exchange: &Exchange) -> bool {
    let (total, attempt) = (exchange.total(), exchange.submission.attempt);
    match chain.statements.get(&total) {
        Some(statement) => statement.attempt == attempt,
        None => {
            chain.statements.values().any(|statement| statement.previous == total)
                && chain.with_total(total).all(|other| other.submission.attempt == attempt)
        }
    }
}

/// What was left at worst: all that was sent by then and ever accepted is spent, no top-up has
/// arrived, and every withdrawal has.
fn least_available(chains: &Chains<'_>, funds: &Funds, account: AccountId, by: Moment) -> Amount {
    let most_spent = |chain: &Chain<'_>| {
        let sent = chain.exchanges.iter().filter(|exchange| exchange.sent < by);
        let mut totals: Vec<Amount> = sent.map(|exchange| exchange.total()).collect();
        totals.sort();
        totals.into_iter().rfind(|total| chain.passes(*total)).unwrap_or_default()
    };
    let spent = of_account(chains, account).map(most_spent).sum();
    let opening = funds.opening(account);
    opening.saturating_sub(spent).saturating_sub(funds.requested(account, EVER))
}
