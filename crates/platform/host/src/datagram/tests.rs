//! Both ends on a paused clock, with a network that does to each datagram what a test says.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{ReadBuf, duplex},
    task::coop::unconstrained,
    time::sleep,
};

use super::{
    wire::{Head, Piece},
    *,
};
use crate::{Os, Socket, frame};

const ID: Id = Id { socket: 0, slot: 0 };

fn caller() -> SocketAddr {
    ([192, 0, 2, 1], 1).into()
}

#[derive(Clone, Default)]
struct Mailbox {
    incoming: Arc<Mutex<VecDeque<Datagram>>>,
    outgoing: Arc<Mutex<Vec<Datagram>>>,
}

impl DatagramSocket for Mailbox {
    fn poll_receive(&mut self, _: &mut Context<'_>, datagrams: &mut [Datagram]) -> Poll<usize> {
        let Some(datagram) = self.incoming.lock().pop_front() else { return Poll::Pending };
        datagrams[0] = datagram;
        Poll::Ready(1)
    }

    fn send(&mut self, datagrams: &[Datagram]) {
        self.outgoing.lock().extend_from_slice(datagrams);
    }
}

/// Gets a random number, whether the datagram is the caller's, and the datagram. Returns what arrives, and
/// after how many milliseconds.
type Network = fn(u64, bool, Datagram) -> Vec<(u64, Datagram)>;

fn read(stream: &mut dyn Socket) -> std::io::Result<Vec<u8>> {
    let (mut all, mut room) = (Vec::new(), [0; 700]);
    loop {
        let (cx, mut room) = (&mut Context::from_waker(Waker::noop()), ReadBuf::new(&mut room));
        if Pin::new(&mut *stream).poll_read(cx, &mut room)?.is_pending() {
            return Ok(all);
        }
        assert!(!room.filled().is_empty());
        all.extend_from_slice(room.filled());
    }
}

fn write(stream: &mut dyn Socket, bytes: &[u8]) {
    let cx = &mut Context::from_waker(Waker::noop());
    let written = Pin::new(&mut *stream).poll_write(cx, bytes).map(Result::unwrap);
    assert_eq!(written, Poll::Ready(bytes.len()));
    assert!(Pin::new(stream).poll_flush(cx).is_ready());
}

#[derive(Debug, Default)]
struct Outcome {
    longest_ms: u64,
    replies: usize,
    replies_by_datagram: usize,
}

/// The server sends each request back in two halves, after 2 and 4 ms. All must return, in order.
async fn echo(network: Network, mut seed: u64) -> Outcome {
    let mut random = move || {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        seed >> 33
    };
    let ((near, far), boxes) = (duplex(1 << 20), [Mailbox::default(), Mailbox::default()]);
    let mut dialled = Dialled::new(Box::new(near), Box::new(boxes[0].clone()));
    let mut accepted = Accepted::new(Box::new(far), Some(caller().ip()));
    let mut socket = SharedSocket::new(Box::new(boxes[1].clone()), 0);
    let (mut awaited, mut owed, mut flying) = (VecDeque::new(), VecDeque::new(), Vec::new());
    let mut outcome = Outcome::default();
    for now in 0..3000 {
        if now < 2500 && random() % 8 == 0 {
            let length = if random() % 20 == 0 { 3000 } else { 2 + random() % 300 };
            let request = Vec::from_iter((0..length).map(|_| random() as u8));
            write(&mut dialled, &request);
            awaited.extend(request.into_iter().map(|byte| (now, byte)));
        }
        for (mailbox, is_callers) in boxes.iter().zip([true, false]) {
            for sent in mailbox.outgoing.lock().drain(..) {
                assert!(is_callers || sent.peer.unwrap().ip() == caller().ip());
                if is_callers || sent.peer == Some(caller()) {
                    let sent = Datagram { peer: Some(caller()), ..sent };
                    let copies = network(random(), is_callers, sent).into_iter();
                    flying.extend(copies.map(|(delay, it)| (now + delay, is_callers, it)));
                }
            }
        }
        for (_, is_callers, mut datagram) in flying.extract_if(.., |it| it.0 <= now) {
            if is_callers {
                accepted.receive(&mut datagram, &mut socket);
            } else {
                boxes[0].incoming.lock().push_back(datagram);
            }
        }
        accepted.offer_keys(ID, &Os);
        let request = read(&mut accepted).unwrap();
        let halves = request.chunks(request.len() / 2 + 1).map(Vec::from);
        owed.extend([now + 2, now + 4].into_iter().zip(halves));
        while let Some((_, reply)) = owed.pop_front_if(|it| it.0 <= now) {
            accepted.owes_more = !owed.is_empty();
            outcome.replies += 1;
            match accepted.try_send(&reply, &mut socket) {
                true => outcome.replies_by_datagram += 1,
                false => write(&mut accepted, &reply),
            }
        }
        socket.flush();
        for byte in read(&mut dialled).unwrap() {
            let (sent, expected) = awaited.pop_front().unwrap();
            assert_eq!(byte, expected);
            outcome.longest_ms = outcome.longest_ms.max(now - sent);
        }
        sleep(Duration::from_millis(1)).await;
    }
    assert!(awaited.is_empty());
    outcome
}

async fn check(name: &str, network: Network, within_ms: u64, percent_by_datagram: usize) {
    for seed in 0..10 {
        let it = unconstrained(echo(network, seed)).await;
        let has_share = 100 * it.replies_by_datagram >= percent_by_datagram * it.replies;
        assert!(it.longest_ms <= within_ms && has_share, "{name}, seed {seed}: {it:?}");
    }
}

fn unless(is_lost: bool, datagram: Datagram) -> Vec<(u64, Datagram)> {
    Vec::from_iter((!is_lost).then_some((0, datagram)))
}

#[tokio::test(start_paused = true)]
async fn copies_replays_and_forgeries_change_nothing() {
    let networks: [(&str, Network); 6] = [
        ("sound", |_, _, it| vec![(0, it)]),
        ("copied", |_, _, it| vec![(0, it); 3]),
        ("replayed from another port", |random, _, it| {
            let peer = Some((caller().ip(), 2).into());
            vec![(0, it.clone()), (random % 100, Datagram { peer, ..it })]
        }),
        ("raced from another address", |_, _, it| {
            vec![(0, Datagram { peer: Some(([192, 0, 2, 9], 1).into()), ..it }), (0, it)]
        }),
        ("altered", |random, _, it| {
            let mut forged = it.clone();
            forged.bytes[random as usize / 8 % it.length] ^= 1 << (random % 8);
            vec![(0, forged), (0, it)]
        }),
        ("cut short", |random, _, it| {
            vec![(0, Datagram { length: random as usize % it.length, ..it }), (0, it)]
        }),
    ];
    for (name, network) in networks {
        check(name, network, 5, 60).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_waits_where_datagrams_are_blocked() {
    check("requests", |_, is_callers, it| unless(is_callers, it), 4, 0).await;
    check("replies", |_, is_callers, it| unless(!is_callers, it), 4, 0).await;
    check("long ones", |_, _, it| unless(it.length > 200, it), 4, 0).await;
}

#[tokio::test(start_paused = true)]
async fn disorder_costs_only_its_delay_and_loss_one_timeout() {
    check("disorder", |random, _, it| vec![(random % 15, it)], 35, 60).await;
    check("rare loss", |random, _, it| unless(random % 50 == 0, it), 100, 0).await;
    check("much loss", |random, _, it| unless(random % 4 == 0, it), 100, 0).await;
    check("all but probes", |_, _, it| unless(it.length < MAX_DATAGRAM, it), 100, 0).await;
    let raced: Network =
        |_, _, it| vec![(0, Datagram { peer: Some((caller().ip(), 2).into()), ..it }), (0, it)];
    check("raced from another port", raced, 100, 0).await;
}

#[test]
fn a_piece_that_is_ahead_of_either_stream_ends_the_connection() {
    for (offset, ack, is_taken) in
        [(0, 0, true), (1, 0, false), (u64::MAX, 0, false), (0, 1, false)]
    {
        let ((mut near, far), mut bytes) = (duplex(100), Vec::new());
        frame::put(&mut bytes, &(Head::Data(Piece { offset, ack, is_settled: true }), 7u8));
        write(&mut near, &bytes);
        assert_eq!(read(&mut Accepted::new(Box::new(far), None)).ok(), is_taken.then(|| vec![7]));
    }
}
