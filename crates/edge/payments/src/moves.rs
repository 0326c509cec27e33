//! Where an owner has moved an account, so that its wallet can follow.

use meterline_client::Client;
use meterline_protocol::{
    AccountId,
    ledger::{MAX_MOVES, SignedMove},
};
use tokio::time::{Instant, timeout_at};

use crate::cache::Cache;

/// What the ledger has told in time about one account.
#[derive(Clone, Default)]
pub struct Trail {
    /// Whether a move has taken all its money.
    pub is_vacant: bool,
    /// The moves that lead on from it, in order.
    pub moves: Vec<SignedMove>,
}

#[derive(Default)]
pub struct Moves(Cache<AccountId, Trail, 16_384>);

impl Moves {
    pub async fn trail(&self, client: &Client, account: AccountId) -> Trail {
        self.0.get(account, |deadline| look_up(client, account, deadline)).await
    }
}

async fn look_up(client: &Client, mut account: AccountId, deadline: Instant) -> Trail {
    let mut trail = Trail::default();
    while trail.moves.len() < MAX_MOVES
        && let Ok(Ok(record)) = timeout_at(deadline, client.record(account)).await
        && let Some(signed) = record.signed_move()
    {
        trail.is_vacant |= trail.moves.is_empty() && record.is_vacant();
        trail.moves.push(signed);
        account = signed.to;
    }
    trail
}
