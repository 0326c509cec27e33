//! A connection to a hub or another validator, on which every read and write has a timeout.

use std::{io, pin::pin, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_host::{Stream, frame};
use meterline_listener::Buffer;
use meterline_protocol::validator::{
    FalseRoot, HEARTBEAT, IDLE_TIMEOUT, MAX_FRAME, Refusal, Reply, Request, Stage,
};
use tokio::{
    io::{AsyncReadExt, ReadHalf, WriteHalf},
    time::timeout,
};

/// A receiver stops reading while it hashes, which can take seconds on a busy machine.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a refused caller gets to notice its refusal.
const LINGER: Duration = Duration::from_secs(1);

/// A tag, a version, a ledger's id and a hub's.
const HELLO_LENGTH: usize = 1 + 2 + 8 + 2;

/// Why an exchange ended early.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Connection(#[from] io::Error),
}

impl From<FalseRoot> for Failure {
    fn from(reason: FalseRoot) -> Self {
        Self::Refused(reason.into())
    }
}

impl Failure {
    pub fn out_of_place() -> Self {
        Refusal::Malformed("a frame does not belong at this point of the exchange".into()).into()
    }
}

pub(crate) struct Connection {
    pub reader: Reader,
    pub writer: Writer,
}

pub(crate) struct Reader {
    stream: ReadHalf<Stream>,
    frames: frame::Reader,
    /// What its buffer is charged to, if the other side opened the connection.
    buffer: Option<Buffer>,
    /// How many bytes of frames have been read since this was last reset.
    pub bytes: u64,
}

pub(crate) struct Writer(WriteHalf<Stream>);

impl Connection {
    pub fn new(stream: Stream) -> Self {
        let (stream, writer) = tokio::io::split(stream);
        let reader =
            Reader { stream, frames: frame::Reader::new(MAX_FRAME), buffer: None, bytes: 0 };
        Self { reader, writer: Writer(writer) }
    }

    /// Sends a refusal and closes the connection.
    pub async fn refuse(mut self, refusal: Refusal) {
        let _ = timeout(LINGER, async {
            self.writer.send(&Reply::Refused(refusal)).await?;
            // Closing a socket with unread data resets it, which could discard the refusal.
            tokio::io::copy(&mut self.reader.stream, &mut tokio::io::sink()).await
        })
        .await;
    }
}

impl Reader {
    /// Call it before the first frame after the greeting.
    pub fn limit_to(&mut self, frame_bytes: usize) {
        self.frames = frame::Reader::new(frame_bytes);
    }

    pub fn charge_to(&mut self, buffer: Buffer) {
        self.buffer = Some(buffer);
    }

    /// Reads the first frame. The caller is still a stranger, so it gets no more memory than a
    /// [`Request::Hello`] takes, which is the same in every version of the protocol.
    pub async fn hello(&mut self) -> Result<Request, Failure> {
        let mut body = [0; HELLO_LENGTH];
        if self.stream.read_u32_le().await? as usize != HELLO_LENGTH {
            return Err(Failure::out_of_place());
        }
        self.stream.read_exact(&mut body).await?;
        borsh::from_slice(&body).or(Err(Failure::out_of_place()))
    }

    pub async fn next<T: BorshDeserialize>(&mut self) -> Result<T, Failure> {
        let charge = |bytes| {
            if let Some(buffer) = &mut self.buffer {
                buffer.set(bytes);
            }
        };
        let read =
            timeout(IDLE_TIMEOUT, self.frames.next_bytes_charged(&mut self.stream, charge)).await;
        let malformed = |error: frame::Error| Refusal::Malformed(error.to_string()).into();
        let bytes = read.map_err(io::Error::from)?.map_err(|error| match error {
            frame::Error::Closed => Failure::Connection(io::ErrorKind::UnexpectedEof.into()),
            frame::Error::Io(error) => Failure::Connection(error),
            _ => malformed(error),
        })?;
        self.bytes += bytes.len() as u64;
        borsh::from_slice(&bytes).map_err(|error| malformed(frame::Error::Malformed(error)))
    }
}

impl Writer {
    pub async fn send(&mut self, message: &(impl BorshSerialize + Sync)) -> io::Result<()> {
        timeout(WRITE_TIMEOUT, frame::send(&mut self.0, message)).await?
    }

    /// Runs `work`, and sends a heartbeat each second until it ends.
    ///
    /// The work goes on if the caller has left, so that it finds the result when it asks again.
    pub async fn while_working<T>(&mut self, stage: Stage, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            if let Ok(result) = timeout(HEARTBEAT, &mut work).await {
                return result;
            }
            if self.send(&Reply::Working(stage)).await.is_err() {
                return work.await;
            }
        }
    }
}
