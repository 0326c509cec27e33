//! One TLS connection over TCP, on rustls's unbuffered interface.
//!
//! Bytes pass through one buffer for each thread, which stays in the cache. A connection has buffers
//! of its own only while something is left over, so a quiet one has none.

use std::{
    cell::RefCell,
    future::poll_fn,
    io,
    mem::take,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, BytesMut};
use rustls::{
    CommonState,
    client::{ClientConnectionData, UnbufferedClientConnection},
    server::{ServerConnectionData, UnbufferedServerConnection},
    unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use crate::turn;

/// The most that one system call reads, and the most data that it writes.
const MAX_TRANSFER: usize = 64 << 10;
/// A read asks the socket for this much even if its caller has less room. It is one full record's data.
const MIN_READ: usize = 16 << 10;
/// The most received bytes that may wait for the rest of their record or their handshake message.
const MAX_UNFINISHED: usize = 20 << 10;

thread_local! {
    static RECORDS: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_UNFINISHED + MAX_TRANSFER]);
}

/// What rustls's two kinds of connection have in common.
pub trait Side: Unpin {
    type Data;

    fn state(&self) -> &CommonState;
    fn process<'c, 'i>(&'c mut self, records: &'i mut [u8])
    -> UnbufferedStatus<'c, 'i, Self::Data>;
}

macro_rules! impl_side {
    ($connection:ty, $data:ty) => {
        impl Side for $connection {
            type Data = $data;

            fn state(&self) -> &CommonState {
                self
            }

            fn process<'c, 'i>(
                &'c mut self,
                records: &'i mut [u8],
            ) -> UnbufferedStatus<'c, 'i, $data> {
                self.process_tls_records(records)
            }
        }
    };
}

impl_side!(UnbufferedClientConnection, ClientConnectionData);
impl_side!(UnbufferedServerConnection, ServerConnectionData);

pub struct TlsStream<S> {
    tcp: TcpStream,
    tls: S,
    /// Received bytes that TLS cannot use yet.
    unfinished: Vec<u8>,
    /// Decrypted bytes for which the reader had no room.
    unread: BytesMut,
    /// Encrypted bytes for which the socket had no room.
    unsent: BytesMut,
    /// What follows `unread`, once the peer has closed or broken the rules.
    end: Option<Result<(), Box<rustls::Error>>>,
}

impl<S: Side> TlsStream<S> {
    /// Shakes hands. The peer may send at most `allowance` bytes meanwhile.
    pub async fn open(tcp: TcpStream, tls: S, mut allowance: usize) -> io::Result<Box<Self>> {
        let (unfinished, unread, unsent) = Default::default();
        let mut stream = Box::new(Self { tcp, tls, unfinished, unread, unsent, end: None });
        // A client's hello is ready before anything has arrived.
        stream.decrypt(&mut [], &mut ReadBuf::new(&mut []));
        poll_fn(|cx| stream.poll_handshake(cx, &mut allowance)).await?;
        Ok(stream)
    }

    pub fn state(&self) -> &CommonState {
        self.tls.state()
    }

    fn poll_handshake(
        &mut self,
        cx: &mut Context<'_>,
        allowance: &mut usize,
    ) -> Poll<io::Result<()>> {
        loop {
            self.check()?;
            ready!(self.poll_unsent(cx))?;
            if !self.state().is_handshaking() {
                return Poll::Ready(Ok(()));
            } else if self.end.is_some() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            } else if *allowance == 0 {
                return Poll::Ready(Err(io::Error::other("the handshake is too long")));
            }
            let most = MIN_READ.min(*allowance);
            *allowance -= ready!(self.poll_receive(cx, most, &mut ReadBuf::new(&mut [])))?;
        }
    }

    fn check(&self) -> io::Result<()> {
        match &self.end {
            Some(Err(error)) => Err(invalid_data((**error).clone())),
            Some(Ok(())) | None => Ok(()),
        }
    }

    /// Reads up to `most` bytes from the socket, decrypts them, and returns how many they were.
    fn poll_receive(
        &mut self,
        cx: &mut Context<'_>,
        most: usize,
        data: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<usize>> {
        let most = most.min(turn::bytes_left());
        if most == 0 {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        RECORDS.with_borrow_mut(|records| {
            let kept = self.unfinished.len();
            let mut room = ReadBuf::new(&mut records[kept..kept + most]);
            ready!(Pin::new(&mut self.tcp).poll_read(cx, &mut room))?;
            let count = room.filled().len();
            if count == 0 {
                let error = "the other side closed the connection";
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, error)));
            }
            turn::count_read(count);
            records[..kept].copy_from_slice(&take(&mut self.unfinished));
            self.decrypt(&mut records[..kept + count], data);
            Poll::Ready(Ok(count))
        })
    }

    /// A failure is kept in `end`, so that the data before it is still delivered.
    fn decrypt(&mut self, records: &mut [u8], data: &mut ReadBuf<'_>) {
        let Err(error) = self.try_decrypt(records, data) else { return };
        self.end = Some(Err(Box::new(error)));
        // The peer is told why, if that needs no waiting.
        while self.state().wants_write()
            && let Ok(ConnectionState::EncodeTlsData(alert)) = self.tls.process(&mut []).state
        {
            append(alert, &mut self.unsent);
        }
        let _ = self.tcp.try_write(&take(&mut self.unsent));
    }

    fn try_decrypt(
        &mut self,
        mut records: &mut [u8],
        data: &mut ReadBuf<'_>,
    ) -> Result<(), rustls::Error> {
        let mut needs_more = false;
        while !needs_more {
            let UnbufferedStatus { mut discard, state } = self.tls.process(records);
            match state? {
                ConnectionState::ReadTraffic(mut traffic) => {
                    while let Some(record) = traffic.next_record().transpose()? {
                        let fitting = record.payload.len().min(data.remaining());
                        data.put_slice(&record.payload[..fitting]);
                        self.unread.extend_from_slice(&record.payload[fitting..]);
                        discard += record.discard;
                    }
                }
                // It leaves with the next write. A reader that waited for room would take the writer's waker.
                ConnectionState::EncodeTlsData(message) => append(message, &mut self.unsent),
                ConnectionState::TransmitTlsData(messages) => messages.done(),
                ConnectionState::PeerClosed | ConnectionState::Closed => {
                    self.end = Some(Ok(()));
                    needs_more = true;
                }
                ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => {
                    needs_more = true;
                }
                state => return Err(rustls::Error::General(format!("{state:?} is not allowed"))),
            }
            records = &mut records[discard..];
        }
        if records.len() > MAX_UNFINISHED {
            return Err(rustls::InvalidMessage::HandshakePayloadTooLarge.into());
        }
        self.unfinished = records.to_vec();
        Ok(())
    }

    /// Encrypts `data` into `records`, or the notice that we close if there is none. Returns the length.
    fn encrypt(&mut self, data: Option<&[u8]>, records: &mut [u8]) -> io::Result<usize> {
        self.check()?;
        let UnbufferedStatus { discard, state } = self.tls.process(&mut self.unfinished);
        let ConnectionState::WriteTraffic(mut traffic) = state.map_err(invalid_data)? else {
            return Err(io::ErrorKind::BrokenPipe.into());
        };
        let length = match data {
            Some(data) => traffic.encrypt(data, records),
            None => traffic.queue_close_notify(records),
        };
        self.unfinished.drain(..discard);
        length.map_err(io::Error::other)
    }

    /// Encrypts and sends, as far as the socket has room. Nothing may be unsent.
    fn send(&mut self, cx: &mut Context<'_>, data: Option<&[u8]>) -> io::Result<()> {
        RECORDS.with_borrow_mut(|records| {
            let length = self.encrypt(data, records)?;
            let mut rest = &records[..length];
            if !rest.is_empty()
                && let Poll::Ready(count) = Pin::new(&mut self.tcp).poll_write(cx, rest)?
            {
                rest.advance(count);
            }
            self.unsent.extend_from_slice(rest);
            Ok(())
        })
    }

    fn poll_unsent(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.tcp).poll_write(cx, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => consume(&mut self.unsent, count),
            }
        }
        Poll::Ready(Ok(()))
    }
}

fn append<Data>(mut message: EncodeTlsData<'_, Data>, out: &mut BytesMut) {
    let start = out.len();
    while let Err(EncodeError::InsufficientSize(needed)) = message.encode(&mut out[start..]) {
        out.resize(start + needed.required_size, 0);
    }
}

/// Frees the buffer once it is empty.
pub fn consume(buffer: &mut BytesMut, count: usize) {
    buffer.advance(count);
    if buffer.is_empty() {
        *buffer = BytesMut::new();
    }
}

fn invalid_data(error: rustls::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

impl<S: Side> AsyncRead for TlsStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        data: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = data.remaining();
        if !self.unread.is_empty() {
            let count = room.min(self.unread.len());
            data.put_slice(&self.unread[..count]);
            consume(&mut self.unread, count);
        }
        while room > 0 && data.remaining() == room {
            if self.end.is_some() {
                return Poll::Ready(self.check());
            }
            ready!(self.poll_receive(cx, room.clamp(MIN_READ, MAX_TRANSFER), data))?;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: Side> AsyncWrite for TlsStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_unsent(cx))?;
        let count = data.len().min(MAX_TRANSFER);
        self.send(cx, Some(&data[..count]))?;
        Poll::Ready(Ok(count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.check()?;
        self.poll_unsent(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_unsent(cx))?;
        // rustls makes the notice only once. If it cannot be sent, the socket's close says the same.
        let _ = self.send(cx, None);
        ready!(self.poll_unsent(cx))?;
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}
