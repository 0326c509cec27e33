//! What both ends have: the sequence, the keys, and the connection with its frames.

use std::{
    io,
    mem::MaybeUninit,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker, ready},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::BytesMut;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{
    Way,
    sequence::Sequence,
    wire::{Head, Keys, Piece},
};
use crate::{Stream, frame, prefetch, prefetch::prefetch_room, tls::consume};

/// The most new bytes in one frame of the connection, and the longest such frame.
pub const MAX_WRITE: usize = 32 << 10;
const MAX_FRAME: usize = 40 << 10;
const READ_BYTES: usize = 16 << 10;

pub struct End {
    pub sequence: Sequence,
    pub keys: Option<Keys>,
    stream: Stream,
    readiness: Arc<Readiness>,
    /// A copy of the waker in that, which can be compared without a lock.
    reader: Waker,
    /// Frames that have been read from the stream, or the start of one.
    frames: BytesMut,
    unsent: Vec<u8>,
    written: usize,
}

/// Stands between the stream and its reader, so that a datagram does not touch the stream's cold memory.
struct Readiness {
    may_be_readable: AtomicBool,
    reader: Mutex<Waker>,
}

impl Wake for Readiness {
    fn wake(self: Arc<Self>) {
        self.may_be_readable.store(true, SeqCst);
        let reader = self.reader.lock().clone();
        reader.wake();
    }
}

impl End {
    pub fn new(stream: Stream) -> Self {
        let (sequence, keys, frames, unsent, written) = Default::default();
        let reader = Waker::noop().clone();
        let readiness =
            Arc::new(Readiness { may_be_readable: true.into(), reader: reader.clone().into() });
        Self { sequence, keys, stream, readiness, reader, frames, unsent, written }
    }

    /// It guesses that the next bytes go the way that the last came.
    pub fn prefetch(&self, way: Way) {
        if let Way::In = way {
            prefetch(&self.readiness.may_be_readable);
        }
        match &self.keys {
            Some(keys) if self.sequence.received_by_datagram == self.sequence.received => {
                keys.prefetch(way);
                if let Way::Out = way {
                    prefetch_room(&self.sequence.unacknowledged);
                }
            }
            _ => prefetch(&*self.stream),
        }
    }

    pub fn bytes(&self) -> usize {
        self.sequence.bytes() + self.frames.capacity() + self.unsent.capacity()
    }

    /// Numbers `bytes`, if they may go as a datagram. The caller must then seal and send them.
    pub fn as_datagram(&mut self, bytes: &[u8], is_settled: bool) -> Option<(&mut Keys, Head)> {
        let fits = self.unsent.is_empty() && self.sequence.fits_a_datagram(bytes);
        let keys = self.keys.as_mut().filter(|keys| fits && keys.may_seal())?;
        Some((keys, Head::Data(self.sequence.send_as_datagram(bytes, is_settled))))
    }

    /// Queues all that is unacknowledged, and then `bytes`, for the connection.
    pub fn queue_piece(&mut self, kind: fn(Piece) -> Head, bytes: &[u8], is_settled: bool) {
        let (piece, earlier) = self.sequence.send_reliably(bytes.len(), is_settled);
        self.queue(kind(piece), &[&earlier, bytes]);
    }

    pub fn queue(&mut self, head: Head, parts: &[&[u8]]) {
        let head_length = borsh::object_length(&head).expect("it is short");
        let length = head_length + parts.iter().map(|part| part.len()).sum::<usize>();
        self.unsent.reserve(size_of::<u32>() + length);
        (length as u32, head).serialize(&mut self.unsent).expect("memory takes all");
        parts.iter().for_each(|part| self.unsent.extend_from_slice(part));
    }

    pub fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.unsent.is_empty() {
            return Poll::Ready(Ok(()));
        }
        let mut stream = Pin::new(&mut self.stream);
        while self.written < self.unsent.len() {
            match ready!(stream.as_mut().poll_write(cx, &self.unsent[self.written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.written += count,
            }
        }
        ready!(stream.poll_flush(cx))?;
        (self.unsent, self.written) = Default::default();
        Poll::Ready(Ok(()))
    }

    pub fn poll_shutdown(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.resend();
        ready!(self.poll_flush(cx))?;
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }

    pub fn resend(&mut self) {
        if !self.sequence.unacknowledged.is_empty() {
            self.queue_piece(Head::Data, &[], false);
        }
    }

    /// Returns whether there was anything to read.
    pub fn read(&mut self, data: &mut ReadBuf<'_>) -> bool {
        let unread = &mut self.sequence.unread;
        if unread.is_empty() {
            return false;
        }
        let count = data.remaining().min(unread.len());
        data.put_slice(&unread[..count]);
        consume(unread, count);
        true
    }

    /// The connection's next message, whose piece it has taken in. It is `None` once that is closed.
    pub fn poll_message(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Option<Head>>> {
        loop {
            if let Some(end) =
                frame::frame_end(&self.frames, MAX_FRAME).map_err(io::Error::other)?
            {
                let mut bytes = &self.frames[size_of::<u32>()..end];
                let head = Head::deserialize(&mut bytes)?;
                if let Head::Data(piece) | Head::Recover(piece) = head {
                    self.sequence.receive_reliably(piece, bytes)?;
                }
                consume(&mut self.frames, end);
                return Poll::Ready(Ok(Some(head)));
            }
            if !self.reader.will_wake(cx.waker()) {
                self.reader = cx.waker().clone();
                *self.readiness.reader.lock() = self.reader.clone();
            }
            if !self.readiness.may_be_readable.load(SeqCst) {
                return Poll::Pending;
            } else if ready!(self.poll_fill())? == 0 {
                return Poll::Ready(Ok(None));
            }
        }
    }

    #[inline(never)]
    fn poll_fill(&mut self) -> Poll<io::Result<usize>> {
        let mut buffer = [const { MaybeUninit::uninit() }; READ_BYTES];
        let (mut buffer, waker) = (ReadBuf::uninit(&mut buffer), self.readiness.clone().into());
        self.readiness.may_be_readable.store(false, SeqCst);
        let cx = &mut Context::from_waker(&waker);
        let read = ready!(Pin::new(&mut self.stream).poll_read(cx, &mut buffer));
        self.readiness.may_be_readable.store(true, SeqCst);
        self.frames.extend_from_slice(buffer.filled());
        Poll::Ready(read.map(|()| buffer.filled().len()))
    }
}
