//! Where an owner has moved an account, so that its wallet can follow.

use meterline_client::Client;
use meterline_protocol::{
    AccountId,
    ledger::{MAX_MOVES, SignedMove},
};
use tokio::time::{Instant, timeout_at};

use crate::cache::Cache;

#[derive(Default)]
pub struct Moves(Cache<AccountId, Vec<SignedMove>, 16_384>);

impl Moves {
    /// The moves that lead on from `account`, in order, as far as the ledger tells them in time.
    pub async fn after(&self, client: &Client, account: AccountId) -> Vec<SignedMove> {
        self.0.get(account, |deadline| look_up(client, account, deadline)).await
    }
}

async fn look_up(client: &Client, mut account: AccountId, deadline: Instant) -> Vec<SignedMove> {
    let mut moves = Vec::new();
    while moves.len() < MAX_MOVES
        && let Ok(Ok(record)) = timeout_at(deadline, client.record(account)).await
        && let Some(signed) = record.signed_move()
    {
        moves.push(signed);
        account = signed.to;
    }
    moves
}
