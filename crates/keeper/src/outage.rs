//! A service may be started during an outage of the ledger, or just before one.

use meterline_client::{Error as ClientError, ledger};
use meterline_protocol::ledger::{BLOCK_INTERVAL, Rejection};
use tokio::time::sleep;

use crate::Error;

/// Repeats a step of a service's start for as long as it fails for want of the ledger or the store.
pub async fn despite_outages<T, E: Into<Error>, F: Future<Output = Result<T, E>>>(
    mut step: impl FnMut() -> F,
) -> Result<T, Error> {
    loop {
        match step().await.map_err(Into::into) {
            Err(Error::Client(ClientError::Ledger(error))) if is_outage(&error) => {
                tracing::warn!(%error, "waiting for the ledger");
            }
            Err(error @ Error::Unavailable { .. }) => {
                tracing::warn!(%error, "waiting for the store")
            }
            ended => return ended,
        }
        sleep(BLOCK_INTERVAL).await;
    }
}

fn is_outage(error: &ledger::Error) -> bool {
    use ledger::Error::{Rejected, Undecided, Unreachable};
    // A store's name can be sent again, since the ledger is asked for it first.
    matches!(error, Unreachable(_) | Undecided(_) | Rejected(Rejection::Expired))
}

/// Passes on a failure of the store. After any other it waits for a block.
pub async fn outlast(what: &str, result: Result<(), Error>) -> Result<(), Error> {
    match result {
        Err(error) if !error.is_fatal() => {
            tracing::warn!(%error, "cannot {what} just now");
            sleep(BLOCK_INTERVAL).await;
            Ok(())
        }
        result => result,
    }
}
