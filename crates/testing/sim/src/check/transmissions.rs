//! What was written to the hubs, by providers or by relays, agrees with what the providers were told.

use std::collections::BTreeMap;

use super::{Verdict, require};
use crate::record::{Record, identify};

pub fn check(record: &Record) -> Verdict {
    let mut submitted = BTreeMap::<_, usize>::new();
    for exchange in &record.exchanges {
        *submitted.entry(identify(&exchange.submission)).or_default() += 1;
    }
    let mut latest = BTreeMap::new();
    for exchange in &record.exchanges {
        let id = identify(&exchange.submission);
        // The copies of a voucher that the load itself has repeated cannot be told apart.
        if submitted[&id] > 1 {
            continue;
        }
        let Some(answer) = exchange.answer else { continue };
        let sent = record.transmissions.get(&id);
        let sent = sent.ok_or_else(|| format!("wrong answer: no hub was sent {exchange:?}"))?;
        let admits_copies = match exchange.link {
            Some(_) => answer.resent,
            // The library mentions them only where they matter. It also sends copies of an early
            // voucher, and waits for all their answers.
            None => {
                let matters = answer.outcome.is_err_and(|refusal| refusal.may_hide_a_receipt());
                answer.is_inconclusive || !matters || exchange.submission.price.is_some()
            }
        };
        require!(
            sent.copies == 1 || admits_copies,
            "hidden copy: {exchange:?} went out {} times",
            sent.copies
        );
        if let Some(link) = exchange.link {
            let earlier = latest.insert((link, exchange.pair()), sent.first);
            require!(earlier < Some(sent.first), "overtaken: {exchange:?} went out too early");
        }
    }
    Ok(())
}
