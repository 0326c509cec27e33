//! Carries one ordered byte stream, in both directions, over several TCP streams, and goes on
//! working while at least one of them does. It is a small version of Multipath TCP.
//!
//! One TCP stream may be capped far below what the log needs, and a network with several paths can
//! lose all packets of some streams and none of the others. So the bytes are cut into **segments**,
//! which are dealt round the streams and put back in order by their offsets. Each stream
//! acknowledges what arrived on it, even a part of a segment. If a stream stalls while another one answers, its segments are
//! sent again on those that answer.
//!
//! A stream that is closed or reset ends the whole link, since that comes from the peer and not
//! from a path. This module has no timeout for a link whose streams are all dead. Its users do.

mod arrivals;
mod reorder;
mod sender;
#[cfg(test)]
mod tests;

use std::{io, pin::pin, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures_util::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use meterline_host::Stream;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncWriteExt, WriteHalf},
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

use self::{
    arrivals::{Arrival, arrivals},
    reorder::ReorderBuffer,
    sender::Sender,
};
use crate::raft;

pub const SEGMENT_BYTES: usize = 32 << 10;
/// The sender takes no new frame while it is this far ahead of its oldest unacknowledged byte. That
/// bounds the memory at both ends, and allows 160 MB a second over a round trip of 200 ms.
const WINDOW_BYTES: u64 = 32 << 20;
/// How many segments wait for the link's user before the streams are no longer read.
const SEGMENTS_AHEAD: usize = 8;
/// An acknowledgement waits this long, so that a busy link sends few of them.
const ACK_DELAY: Duration = Duration::from_millis(10);
/// How long a link that its user has dropped goes on delivering what it was given.
const LINGER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Kind {
    /// `length` bytes follow, which begin at offset `number`. An empty segment tests its stream.
    Segment,
    /// `number` segments have arrived on this stream so far. It is repeated while more bytes arrive.
    Ack,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Header {
    kind: Kind,
    number: u64,
    length: u16,
}

impl Header {
    const BYTES: usize = 11;
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Segment {
    offset: u64,
    bytes: Bytes,
}

/// Starts a task that serves the streams. Returns the queues for the bytes to send and for those
/// received. The task ends when a stream does, or when both queues have been dropped.
///
/// `stall_timeout` says how long a stream may go unacknowledged. It must exceed the round trip.
/// `arrived_at` is set whenever anything arrives, be it a part of a segment or an acknowledgement.
pub fn start(
    streams: Vec<Stream>,
    arrived_at: Arc<Mutex<Instant>>,
    stall_timeout: impl Fn() -> Duration + Send + 'static,
) -> (mpsc::Sender<Vec<Bytes>>, mpsc::Receiver<Bytes>) {
    let (to_send, frames) = mpsc::channel(1);
    let (delivered, received) = mpsc::channel(SEGMENTS_AHEAD);
    tokio::spawn(async move {
        let reader_gone = delivered.clone();
        let mut run = pin!(run(streams, frames, delivered, &arrived_at, stall_timeout));
        let ended = tokio::select! {
            biased;
            ended = &mut run => ended,
            () = reader_gone.closed() => timeout(LINGER, run).await.unwrap_or(Ok(())),
        };
        if let Err(error) = ended {
            tracing::debug!(%error, "the streams of a link ended");
        }
    });
    (to_send, received)
}

/// The writing half of one stream, and what it has to acknowledge.
struct Outlet {
    /// This is absent while a write is under way.
    half: Option<WriteHalf<Stream>>,
    segments_received: u64,
    /// The count that the next acknowledgement carries, if one is due.
    ack_due: Option<u64>,
    /// Whether anything has arrived since the last acknowledgement.
    has_news: bool,
}

async fn run(
    streams: Vec<Stream>,
    mut frames: mpsc::Receiver<Vec<Bytes>>,
    delivered: mpsc::Sender<Bytes>,
    arrived_at: &Mutex<Instant>,
    stall_timeout: impl Fn() -> Duration,
) -> io::Result<()> {
    let mut sender = Sender::new(streams.len());
    let mut reorder = ReorderBuffer::default();
    let (readers, writers): (Vec<_>, Vec<_>) = streams.into_iter().map(tokio::io::split).unzip();
    let mut arrivals = stream::select_all(readers.into_iter().enumerate().map(arrivals));
    let mut outlets = Vec::from_iter(writers.into_iter().map(Outlet::new));
    let mut writes = FuturesUnordered::new();
    let mut ack_timer = pin!(sleep(Duration::ZERO));
    let mut stall_timer = pin!(sleep(Duration::ZERO));
    let mut owes_acks = false;
    let mut may_get_frames = true;
    loop {
        let is_done = !may_get_frames && !sender.awaits_acks();
        tokio::select! {
            biased;
            Some(written) = writes.next() => {
                let (index, half): (usize, _) = written?;
                outlets[index].half = Some(half);
            }
            () = &mut ack_timer, if owes_acks => {
                owes_acks = false;
                outlets.iter_mut().for_each(Outlet::acknowledge);
            }
            frame = frames.recv(), if may_get_frames && sender.has_room() => match frame {
                Some(parts) => parts.into_iter().for_each(|part| sender.push(part)),
                None => may_get_frames = false,
            },
            () = delivered.closed(), if is_done => return Ok(()),
            place = delivered.reserve(), if reorder.has_next() => {
                // If the reader is gone, the bytes are dropped and the acknowledgements still count.
                if let (Some(bytes), Ok(place)) = (reorder.pop(), place) {
                    place.send(bytes);
                }
            }
            Some(arrival) = arrivals.next(), if !reorder.has_next() => {
                let (index, arrival) = arrival?;
                *arrived_at.lock() = Instant::now();
                if let Arrival::Ack(count) = arrival {
                    sender.acknowledged(index, count)?;
                } else {
                    if let Arrival::Segment(segment) = arrival {
                        reorder.insert(segment)?;
                        outlets[index].segments_received += 1;
                    }
                    outlets[index].has_news = true;
                    if !owes_acks {
                        owes_acks = true;
                        ack_timer.as_mut().reset(Instant::now() + ACK_DELAY);
                    }
                }
            }
            // This comes after the arrivals, so that acknowledgements which are here count.
            () = &mut stall_timer, if sender.awaits_acks() => {
                sender.look_for_stalls();
                stall_timer.as_mut().reset(Instant::now() + stall_timeout() + ACK_DELAY);
            }
        }
        for (index, outlet) in outlets.iter_mut().enumerate() {
            writes.extend(outlet.next_write(index, &mut sender));
        }
    }
}

impl Outlet {
    fn new(half: WriteHalf<Stream>) -> Self {
        Self { half: Some(half), segments_received: 0, ack_due: None, has_news: false }
    }

    fn acknowledge(&mut self) {
        if std::mem::take(&mut self.has_news) {
            self.ack_due = Some(self.segments_received);
        }
    }

    /// Writes all that is waiting for this stream, unless it is still busy with the last write.
    fn next_write(
        &mut self,
        index: usize,
        sender: &mut Sender,
    ) -> Option<impl Future<Output = io::Result<(usize, WriteHalf<Stream>)>> + use<>> {
        if self.ack_due.is_none() && !sender.has_unwritten(index) {
            return None;
        }
        let mut half = self.half.take()?;
        let segments = sender.take_unwritten(index);
        let bytes: usize = segments.clone().map(|it| Header::BYTES + it.bytes.len()).sum();
        let mut out = Vec::with_capacity(Header::BYTES + bytes);
        if let Some(number) = self.ack_due.take() {
            raft::put(&mut out, &Header { kind: Kind::Ack, number, length: 0 });
        }
        for Segment { offset, bytes } in segments {
            let length = u16::try_from(bytes.len()).expect("segments are bounded");
            raft::put(&mut out, &Header { kind: Kind::Segment, number: *offset, length });
            out.extend_from_slice(bytes);
        }
        Some(async move {
            half.write_all(&out).await?;
            half.flush().await?;
            Ok((index, half))
        })
    }
}
