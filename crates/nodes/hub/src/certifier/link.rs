//! One connection to a validator's peer listener, with timeouts and a limit on its rate.

use std::{io, time::Duration};

use meterline_host::{Stream, frame};
use meterline_protocol::{
    VERSION,
    hub::ValidatorState,
    ledger::ValidatorInfo,
    validator::{IDLE_TIMEOUT, Refusal, Reply, Request},
};
use tokio::{
    io::{AsyncWriteExt, ReadHalf, WriteHalf},
    time::{Instant, sleep_until, timeout},
};

use crate::Hub;

/// A validator sends a hub no leaves, so its frames are small.
const MAX_REPLY: usize = 4 << 10;
/// A lying validator's refusal ends up in logs and in the status, so it is cut to this length.
const MAX_REFUSAL_CHARS: usize = 300;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot reach it: {0}")]
    Io(#[from] io::Error),
    #[error("cannot read its answer: {0}")]
    Frame(#[from] frame::Error),
    #[error("it has said nothing for {IDLE_TIMEOUT:?}")]
    Silent,
    #[error("sending it the leaves took too long")]
    TooSlow,
    #[error("{:.MAX_REFUSAL_CHARS$}", .0.to_string())]
    Refused(Refusal),
    #[error("its answer does not fit the request")]
    Unexpected,
    #[error("its signature is not one that the ledger would accept")]
    BadSignature,
    #[error("this replica is loading a checkpoint, and so cannot read the vouchers")]
    Restoring,
    #[error("it has signed a root for this epoch, and so needs no early offer")]
    AlreadySigned,
}

impl Error {
    /// What this error says about the validator.
    pub fn state(&self) -> ValidatorState {
        match self {
            Self::Refused(Refusal::Refilling { .. } | Refusal::LedgerBehind { .. }) => {
                ValidatorState::Behind
            }
            Self::Refused(_) | Self::Unexpected | Self::BadSignature => ValidatorState::Refusing,
            _ => ValidatorState::Unreachable,
        }
    }
}

pub struct Replies {
    input: ReadHalf<Stream>,
    frames: frame::Reader,
}

pub struct Requests {
    output: WriteHalf<Stream>,
    bytes_per_s: u64,
    /// When the next frame may leave.
    due: Instant,
}

/// Connects as the hub, and sends the first request.
pub async fn open(
    hub: &Hub,
    validator: &ValidatorInfo,
    first: &Request,
) -> Result<(Requests, Replies), Error> {
    let hello =
        Request::Hello { version: VERSION, ledger: hub.config.network.ledger, hub: hub.config.hub };
    let mut bytes = Vec::new();
    frame::put(&mut bytes, &hello);
    frame::put(&mut bytes, first);
    let connect = async {
        let mut stream =
            hub.host.net.dial(&validator.address, validator.key, Some(&hub.key)).await?;
        stream.write_all(&bytes).await?;
        stream.flush().await?;
        Ok::<_, io::Error>(stream)
    };
    let stream = timeout(IDLE_TIMEOUT, connect).await.map_err(|_| Error::Silent)??;
    let (input, output) = tokio::io::split(stream);
    let bytes_per_s = hub.config.tuning.validator_bytes_per_s;
    let requests = Requests { output, bytes_per_s, due: Instant::now() };
    Ok((requests, Replies { input, frames: frame::Reader::new(MAX_REPLY) }))
}

impl Replies {
    /// The next reply that is not a heartbeat. A refusal is an error. Cancel-safe.
    pub async fn next(&mut self) -> Result<Reply, Error> {
        loop {
            let reply = timeout(IDLE_TIMEOUT, self.frames.next(&mut self.input)).await;
            match reply.map_err(|_| Error::Silent)?? {
                // A flood of heartbeats must not keep the other validators' tasks from running.
                Reply::Working(_) => tokio::task::consume_budget().await,
                Reply::Refused(refusal) => return Err(Error::Refused(refusal)),
                reply => return Ok(reply),
            }
        }
    }

    /// Runs `sending` while it listens for a refusal, and then waits for the reply.
    pub async fn after(
        &mut self,
        sending: impl Future<Output = Result<(), Error>>,
    ) -> Result<Reply, Error> {
        let sent = tokio::select! {
            biased;
            reply = self.next() => return reply,
            sent = sending => sent,
        };
        match sent {
            // A validator closes the connection as it refuses, and its reason is worth more.
            Ok(()) | Err(Error::Io(_)) => self.next().await,
            Err(error) => Err(error),
        }
    }
}

impl Requests {
    /// Sends one frame, no sooner than the rate allows. Time lost is not made up with a burst.
    pub async fn send(&mut self, request: &Request) -> Result<(), Error> {
        let mut bytes = Vec::new();
        frame::put(&mut bytes, request);
        if self.due > Instant::now() {
            sleep_until(self.due).await;
        }
        let takes = Duration::from_secs_f64(bytes.len() as f64 / self.bytes_per_s as f64);
        // Timers are a millisecond coarse, which must not lower the rate.
        self.due = (self.due + takes).max(Instant::now());
        self.output.write_all(&bytes).await?;
        self.output.flush().await?;
        Ok(())
    }
}
