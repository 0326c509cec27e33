//! The passing of a node's slots.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Address, Commitment::Confirmed, Error, Result, Rpc};

/// For how long a node's finalized slot may stand still.
const STANDSTILL: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(100);
/// Twenty of Solana's slots, so that the one which is left out makes 5%.
const LOOK: Duration = Duration::from_secs(8);

/// Waits until the finalized slot is `enough`, however slowly it rises.
pub async fn await_finalized(rpc: &dyn Rpc, enough: impl Fn(u64) -> bool) -> Result<()> {
    let (mut highest, mut rose) = (0, Instant::now());
    while rose.elapsed() < STANDSTILL {
        match rpc.finalized_slot().await {
            Ok(slot) if enough(slot) => return Ok(()),
            Ok(slot) if slot > highest => (highest, rose) = (slot, Instant::now()),
            _ => {}
        }
        sleep(POLL).await;
    }
    Err(Error::NoAnswer("it finalizes no blocks".into()))
}

/// How long a slot takes at most. It is the median of three looks, since a node that is held up
/// makes too few slots, and then too many.
pub async fn slot_time(rpc: &dyn Rpc) -> Result<Duration> {
    let slot = async || Ok(rpc.account(Address::SYSTEM_PROGRAM, Confirmed).await?.0);
    let mut looks = [Duration::ZERO; 3];
    for look in &mut looks {
        let (began, first) = (Instant::now(), slot().await?);
        sleep(LOOK).await;
        let whole_slots = slot().await?.saturating_sub(first + 1).max(1);
        *look = began.elapsed().div_f64(whole_slots as f64);
    }
    looks.sort();
    Ok(looks[1])
}
