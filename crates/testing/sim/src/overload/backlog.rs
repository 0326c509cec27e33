//! The story of a hub that returns from a blackout to a backlog at every one of many providers.
//!
//! A connection's turn costs time here, and one for every connection takes longer than a client waits
//! in silence. The hub must keep its clients and go on answering them, however much is offered.

use std::{ops::Range, time::Duration};

use crate::world::Millis;

pub const PROVIDERS: u32 = 1200;
/// This hub checks signatures a hundred times more slowly than a real one, and its turns are as slow.
pub const TURN: Duration = Duration::from_millis(2);
pub const LOAD: Range<Millis> = 5000..38_000;
pub const BLACKOUT: Range<Millis> = 14_000..22_000;
pub const RECOVERED: Range<Millis> = BLACKOUT.end + 10_000..LOAD.end;

/// The vouchers that `provider` offers in a second, and when. Together the providers offer so many
/// `before` the blackout, and so many `after` its start. They follow Zipf's law.
pub fn offers(provider: u32, before: u32, after: u32) -> [(u32, Range<Millis>); 2] {
    let weights: f64 = (1..=PROVIDERS).map(|rank| 1.0 / f64::from(rank)).sum();
    let part_of = |all: u32| (f64::from(all) / weights / f64::from(provider + 1)).ceil() as u32;
    [(part_of(before), LOAD.start..BLACKOUT.start), (part_of(after), BLACKOUT.start..LOAD.end)]
}
