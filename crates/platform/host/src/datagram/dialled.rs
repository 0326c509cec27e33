//! The caller's end.

use std::{
    cell::RefCell,
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use rustls::Side;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep_until},
};

use super::{
    Datagram, DatagramSocket, Way,
    end::{End, MAX_WRITE},
    wire::{Head, Keys, Opened, PADDING},
};
use crate::{Stream, note_rare, prefetch};

/// The timer runs for this long beyond three usual waits, which is about when our TCP would resend.
const MIN_TIMEOUT: Duration = Duration::from_millis(50);
/// This leaves a link time to hear from its relay before it gives that up.
const MAX_TIMEOUT: Duration = Duration::from_millis(200);
/// Probes are this far apart. The gap doubles while they are needed that often, so a bad path soon
/// carries nearly everything over TCP.
const MIN_PROBE_GAP: Duration = Duration::from_secs(1);
const MAX_PROBE_GAP: Duration = Duration::from_secs(64);
/// After so many batches with nothing new, the connection and other tasks get a turn.
const BATCHES_A_READ: usize = 8;

thread_local! {
    /// With room for several, one system call both takes a datagram and shows that it was the last.
    static SCRATCH: RefCell<[Datagram; 4]> = const { RefCell::new([Datagram::EMPTY; 4]) };
}

/// A [`Stream`]. Whichever task it wakes must read until nothing is left, and then finish any write.
pub struct Dialled {
    end: End,
    socket: Box<dyn DatagramSocket>,
    /// Whether a probe has come back since the timer last ran out.
    is_path_open: bool,
    last_probe: Option<Instant>,
    probe_gap: Duration,
    wait: Option<Wait>,
    /// From a write to the next reply, whichever way they went. A wait that timed out does not count.
    usual_wait: Duration,
    unanswered_since: Option<Instant>,
}

struct Wait {
    /// The end of the last datagram, up to which the server has yet to settle.
    offset: u64,
    timer: Pin<Box<Sleep>>,
}

impl Dialled {
    /// For a stream whose handshake has agreed on datagrams.
    pub fn new(stream: Stream, socket: Box<dyn DatagramSocket>) -> Self {
        let (end, probe_gap) = (End::new(stream), MIN_PROBE_GAP);
        let (is_path_open, last_probe, wait, usual_wait, unanswered_since) = Default::default();
        Self {
            end,
            socket,
            is_path_open,
            last_probe,
            probe_gap,
            wait,
            usual_wait,
            unanswered_since,
        }
    }

    fn timeout(&self) -> Duration {
        (MIN_TIMEOUT + 3 * self.usual_wait).min(MAX_TIMEOUT)
    }

    fn try_send(&mut self, bytes: &[u8], now: Instant, cx: &mut Context<'_>) -> bool {
        let Some((keys, head)) = self.end.as_datagram(bytes, false) else { return false };
        send(&mut *self.socket, keys, head, bytes);
        let (offset, timeout) = (self.end.sequence.sent, self.timeout());
        let wait = self.wait.get_or_insert_with(|| {
            let mut timer = Box::pin(sleep_until(now + timeout));
            if timer.as_mut().poll(cx).is_ready() {
                cx.waker().wake_by_ref();
            }
            Wait { offset, timer }
        });
        wait.offset = offset;
        true
    }

    fn probe(&mut self, now: Instant) {
        let Some(keys) = self.end.keys.as_mut().filter(|keys| keys.may_seal()) else { return };
        self.probe_gap = match self.last_probe.map(|last| now - last) {
            Some(gap) if gap < self.probe_gap => return,
            Some(gap) if gap < 2 * self.probe_gap => (2 * self.probe_gap).min(MAX_PROBE_GAP),
            _ => MIN_PROBE_GAP,
        };
        self.last_probe = Some(now);
        send(&mut *self.socket, keys, Head::Probe, PADDING);
    }

    /// Takes one batch.
    fn poll_datagrams(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        SCRATCH.with_borrow_mut(|datagrams| {
            let count = ready!(self.socket.poll_receive(cx, datagrams));
            for datagram in &mut datagrams[..count] {
                match self.end.keys.as_mut().and_then(|keys| keys.open(datagram)) {
                    Some(Opened { head: Head::Data(piece), bytes, .. }) => {
                        self.end.sequence.receive_datagram(piece, bytes);
                    }
                    Some(Opened { head: Head::Probe, is_newest: true, .. }) => {
                        note_rare("datagram-path-opened");
                        self.is_path_open = true;
                    }
                    _ => {}
                }
            }
            Poll::Ready(())
        })
    }

    /// It is ready once there is something to read, or the connection is closed.
    fn poll_receive(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let may_have_datagrams = (0..BATCHES_A_READ)
            .all(|_| self.end.sequence.unread.is_empty() && self.poll_datagrams(cx).is_ready());
        while self.end.sequence.unread.is_empty() {
            match self.end.poll_message(cx)? {
                Poll::Ready(Some(Head::Offer { id, secret })) => {
                    self.end.keys = Some(Keys::new(id, &secret, Side::Client));
                }
                Poll::Ready(Some(_)) => {}
                Poll::Ready(None) => break,
                Poll::Pending => {
                    if may_have_datagrams {
                        crate::turn::wake_after_others(cx);
                    }
                    return Poll::Pending;
                }
            }
        }
        Poll::Ready(Ok(()))
    }

    fn note_progress(&mut self) {
        let now = Instant::now();
        if let Some(written) = self.unanswered_since.take() {
            self.usual_wait = (3 * self.usual_wait + (now - written).min(MAX_TIMEOUT)) / 4;
        }
        self.wait.take_if(|wait| self.end.sequence.settled >= wait.offset);
        let due = now + self.timeout();
        self.wait.iter_mut().for_each(|wait| wait.timer.as_mut().reset(due));
    }
}

fn send(socket: &mut dyn DatagramSocket, keys: &mut Keys, head: Head, bytes: &[u8]) {
    SCRATCH.with_borrow_mut(|datagrams| {
        datagrams[0].peer = None;
        keys.seal(head, bytes, &mut datagrams[0]);
        socket.send(&datagrams[..1]);
    });
}

impl AsyncRead for Dialled {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        data: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        prefetch(&*self.socket);
        self.end.prefetch(Way::In);
        self.wait.iter().for_each(|wait| prefetch(&*wait.timer));
        let before = (self.end.sequence.received, self.end.sequence.unacknowledged.len());
        let polled = self.poll_receive(cx)?;
        let sequence = &self.end.sequence;
        // Replies to earlier bytes say nothing of a datagram that is still unacknowledged.
        if sequence.received > before.0 && sequence.unacknowledged.len() < before.1.max(1) {
            self.note_progress();
        }
        if polled.is_ready() {
            self.end.read(data);
            return Poll::Ready(Ok(()));
        }
        if self.wait.as_mut().is_some_and(|wait| wait.timer.as_mut().poll(cx).is_ready()) {
            note_rare("datagram-timeout");
            (self.wait, self.unanswered_since, self.is_path_open) = (None, None, false);
            self.end.queue_piece(Head::Recover, &[], false);
        }
        let _ = self.end.poll_flush(cx)?;
        Poll::Pending
    }
}

impl AsyncWrite for Dialled {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.end.prefetch(Way::Out);
        prefetch(&*self.socket);
        ready!(self.end.poll_flush(cx))?;
        let bytes = &bytes[..bytes.len().min(MAX_WRITE)];
        let now = Instant::now();
        self.unanswered_since.get_or_insert(now);
        // While replies are slow, the timer would often run out in vain, and be late to notice a loss.
        if !self.is_path_open && self.usual_wait < MAX_TIMEOUT / 2 {
            self.probe(now);
        }
        if !(self.is_path_open && self.try_send(bytes, now, cx)) {
            self.end.queue_piece(Head::Data, bytes, false);
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.end.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.end.poll_shutdown(cx)
    }
}
