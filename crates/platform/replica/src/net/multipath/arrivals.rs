//! Reads one stream of a link.

use std::io;

use bytes::{BufMut, buf::Limit};
use futures_util::stream;
use meterline_host::Stream;
use tokio::io::{AsyncReadExt, ReadHalf};

use super::{Header, Kind, SEGMENT_BYTES, Segment};
use crate::error::invalid;

pub enum Arrival {
    Ack(u64),
    Segment(Segment),
    /// Some bytes of a segment, but not its last. They show that the stream works.
    Part,
}

/// All that arrives on one stream, each with the stream's index.
pub fn arrivals(
    (index, half): (usize, ReadHalf<Stream>),
) -> impl stream::Stream<Item = io::Result<(usize, Arrival)>> + Unpin {
    Box::pin(stream::try_unfold(Inlet { half, begun: None }, move |mut inlet| async move {
        Ok(Some(((index, inlet.next().await?), inlet)))
    }))
}

struct Inlet {
    half: ReadHalf<Stream>,
    /// The offset of the segment that is arriving, and its bytes so far.
    begun: Option<(u64, Limit<Vec<u8>>)>,
}

impl Inlet {
    async fn next(&mut self) -> io::Result<Arrival> {
        let (offset, mut bytes) = match self.begun.take() {
            Some(begun) => begun,
            None => {
                let mut header = [0; Header::BYTES];
                self.half.read_exact(&mut header).await?;
                let Header { kind, number, length } = borsh::from_slice(&header)?;
                match (kind, usize::from(length)) {
                    (Kind::Ack, 0) => return Ok(Arrival::Ack(number)),
                    (Kind::Segment, length @ ..=SEGMENT_BYTES) => {
                        (number, Vec::with_capacity(length).limit(length))
                    }
                    _ => return Err(invalid("a segment that is too long")),
                }
            }
        };
        if bytes.has_remaining_mut() && self.half.read_buf(&mut bytes).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if bytes.has_remaining_mut() {
            self.begun = Some((offset, bytes));
            return Ok(Arrival::Part);
        }
        Ok(Arrival::Segment(Segment { offset, bytes: bytes.into_inner().into() }))
    }
}
