//! Fits actions that list rows to any ledger's limits.
//!
//! A real chain takes far less in one transaction than the mock, and how much depends on more than
//! the bytes. So the ledger is the judge: `TooLarge` comes at once, costs no fee, and is final.

use std::{
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use futures_util::future::{BoxFuture, join_all};
use meterline_protocol::ledger::{Action, Effect, Rejection};

use super::Provider;
use crate::ledger::Error;

/// The places of a transaction's rows in its action, and what it did. The last part's have no end.
type Part = (Range<usize>, Result<Effect, Error>);
type Execute<'a> = dyn Fn(Action) -> BoxFuture<'a, Result<Effect, Error>> + Sync + 'a;

impl Provider {
    /// Sends the actions all at once, each in as many transactions as it takes. Rows that need more
    /// than `most` transactions in all are left out.
    pub(super) async fn execute_all(&self, actions: Vec<Action>, most: usize) -> Vec<Part> {
        let key = self.key();
        execute_all(&|action| self.client.ledger().execute(&key, action), actions, most).await
    }
}

async fn execute_all(execute: &Execute<'_>, mut actions: Vec<Action>, most: usize) -> Vec<Part> {
    actions.truncate(most);
    let spare = AtomicUsize::new(most - actions.len());
    let sent =
        actions.into_iter().map(|action| execute_from(execute, &spare, 0..usize::MAX, action));
    let mut parts = join_all(sent).await.concat();
    // An unknown outcome goes first, so that no other transaction's failure hides it.
    parts.sort_by_key(|(_, effect)| !matches!(effect, Err(Error::Undecided(_))));
    parts
}

/// `spare` is how many more transactions may be made by splitting.
fn execute_from<'a>(
    execute: &'a Execute<'_>,
    spare: &'a AtomicUsize,
    rows: Range<usize>,
    action: Action,
) -> BoxFuture<'a, Vec<Part>> {
    Box::pin(async move {
        let effect = execute(action.clone()).await;
        let is_too_large = effect == Err(Rejection::TooLarge.into());
        let Some((middle, [front, back])) = is_too_large.then(|| halves(action)).flatten() else {
            return vec![(rows, effect)];
        };
        let middle = rows.start + middle;
        let mut sent = vec![execute_from(execute, spare, rows.start..middle, front)];
        if spare.fetch_update(Relaxed, Relaxed, |spare| spare.checked_sub(1)).is_ok() {
            sent.push(execute_from(execute, spare, middle..rows.end, back));
        }
        join_all(sent).await.concat()
    })
}

/// The place of the second half's first row, and both halves, if the action has two rows or more.
fn halves(action: Action) -> Option<(usize, [Action; 2])> {
    fn split<R>(front: &mut Vec<R>, back: &mut Vec<R>) -> usize {
        *back = front.split_off(front.len() / 2);
        front.len()
    }

    let mut both = [action.clone(), action];
    let middle = match &mut both {
        [Action::Claim { rows: front, .. }, Action::Claim { rows: back, .. }] => split(front, back),
        [Action::Present { rows: front, .. }, Action::Present { rows: back, .. }]
        | [Action::Reserve { rows: front, .. }, Action::Reserve { rows: back, .. }] => {
            split(front, back)
        }
        _ => 0,
    };
    (middle > 0).then_some((middle, both))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use meterline_protocol::{Amount, Epoch, HubId, Proof, ProviderId, ledger::ClaimRow};

    use super::*;

    /// Claims from 40 hubs on a ledger that takes `fit` rows. Returns the hubs that it was sent.
    fn claim(fit: usize, most: usize) -> Result<Vec<Vec<usize>>, Error> {
        let execute = move |action| {
            let Action::Claim { rows, .. } = action else { unreachable!() };
            let amount = Amount(rows.iter().map(|row| 1 << row.hub.0).sum());
            let effect = (rows.len() <= fit).then_some(Effect::CashedOut { amount });
            async { effect.ok_or(Rejection::TooLarge.into()) }.boxed()
        };
        let row = |hub| ClaimRow { hub: HubId(hub), epoch: Epoch(1), proof: Proof::default() };
        let action = Action::Claim { provider: ProviderId(0), rows: (0..40).map(row).collect() };
        let hubs = |(rows, effect): Part| {
            let Effect::CashedOut { amount } = effect? else { unreachable!() };
            assert_eq!(amount.0.trailing_zeros() as usize, rows.start);
            Ok(Vec::from_iter((0..40).filter(|hub| amount.0 >> hub & 1 == 1)))
        };
        let parts = execute_all(&execute, vec![action], most).now_or_never().unwrap();
        parts.into_iter().map(hubs).collect()
    }

    #[test]
    fn each_row_is_sent_once_in_a_transaction_that_fits_as_far_as_the_fees_go() {
        for fit in [1, 4, 40] {
            assert_eq!(claim(fit, usize::MAX).unwrap().concat(), Vec::from_iter(0..40));
        }
        assert_eq!(claim(40, usize::MAX).unwrap().len(), 1);
        assert_eq!(claim(4, 3).unwrap().len(), 3);
        assert_eq!(claim(0, usize::MAX), Err(Rejection::TooLarge.into()));
    }
}
