//! A way to the hubs that records every submission that is written to one.
//!
//! Only this can tell that a voucher went out twice, or before an earlier one of its payer.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use meterline_host::{Interceptor, Stream};
use meterline_protocol::hub::Request;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::record::Shared;

pub struct Wiretap {
    pub record: Shared,
    /// The name under which the report counts this sender's submissions.
    pub tally: &'static str,
}

struct Tapped {
    stream: Stream,
    record: Shared,
    tally: &'static str,
    /// The bytes that were written since the end of the last whole frame.
    unparsed: Vec<u8>,
}

impl Interceptor for Wiretap {
    fn wrap(&self, address: &str, stream: Stream) -> Stream {
        if !address.starts_with("hub") {
            return stream;
        }
        let record = self.record.clone();
        Box::new(Tapped { stream, record, tally: self.tally, unparsed: Vec::new() })
    }
}

impl Tapped {
    fn parse(&mut self) {
        while let Some((length, rest)) = self.unparsed.split_first_chunk()
            && let Some(message) = rest.get(..u32::from_le_bytes(*length) as usize)
        {
            if let Ok(Request::Submit(submissions)) = borsh::from_slice(message) {
                let mut record = self.record.lock();
                for (submission, _) in submissions {
                    record.transmitted(&submission);
                    record.tally(self.tally.into());
                }
            }
            self.unparsed.drain(..length.len() + message.len());
        }
    }
}

impl AsyncWrite for Tapped {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let count = ready!(Pin::new(&mut self.stream).poll_write(cx, bytes))?;
        self.unparsed.extend_from_slice(&bytes[..count]);
        self.parse();
        Poll::Ready(Ok(count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

impl AsyncRead for Tapped {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}
