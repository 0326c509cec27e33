//! Works out how much a hub released for each of an account's requests. This module does no I/O.
//!
//! A hub releases as much of each request as is available at that moment, and a root shows only the
//! sum. So we replay the deposits and requests, from the opening balance that gives that sum.

use meterline_protocol::Amount;

#[derive(Clone, Copy, Debug)]
pub enum Movement {
    Deposit(Amount),
    Request(Amount),
}

/// Divides `released` among the requests. No root says when a payment was made, so a payment
/// between two requests counts as made before both. The parts never add up to more than `released`.
pub fn split(movements: &[Movement], released: Amount) -> Vec<Amount> {
    let (mut low, mut high) = (0, released.0);
    while low < high {
        let middle = low + (high - low) / 2;
        if replay(movements, Amount(middle), released).sum::<Amount>() < released {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    replay(movements, Amount(low), released).collect()
}

fn replay(
    movements: &[Movement],
    mut available: Amount,
    mut left: Amount,
) -> impl Iterator<Item = Amount> {
    movements.iter().filter_map(move |movement| match *movement {
        Movement::Deposit(amount) => {
            available = available.saturating_add(amount);
            None
        }
        Movement::Request(amount) => {
            let part = amount.min(available).min(left);
            available -= part;
            left -= part;
            Some(part)
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_request_gets_what_was_available_to_it() {
        let ask = |amount| Movement::Request(Amount(amount));
        let topped_up = [ask(5000), Movement::Deposit(Amount(500)), ask(300)];
        let cases: [(&[Movement], _, _); 5] = [
            (&[ask(800), ask(800)], 1000, [800, 200]),
            (&[ask(800), ask(u64::MAX)], 1000, [800, 200]),
            (&topped_up, 1300, [1000, 300]),
            (&topped_up, 1200, [900, 300]),
            (&topped_up, 100, [0, 100]),
        ];
        for (movements, released, parts) in cases {
            assert_eq!(split(movements, Amount(released)), parts.map(Amount), "{movements:?}");
        }
    }
}
