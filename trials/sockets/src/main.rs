//! An intake thread's sockets and nothing else, through epoll and through io_uring.
//!
//! Twelve threads each answer 700 connections on a beat of 1 ms, as on `headline`, and report
//! their CPU time for one request and its answer.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    os::fd::AsRawFd,
    thread::{sleep, spawn},
    time::{Duration, Instant},
};

use io_uring::{IoUring, cqueue, opcode, types::Fixed};
use mio::{Events, Interest, Poll, Token};

const CONNECTIONS: usize = 700;
const EACH_BEAT: usize = 25;
const BEAT: Duration = Duration::from_millis(1);
const RUN: Duration = Duration::from_secs(3);
static REQUEST: [u8; 130] = [1; 130];
static ANSWER: [u8; 380] = [2; 380];

fn main() {
    let ways: [(_, fn(Vec<TcpStream>) -> usize); 2] = [("epoll", epoll), ("io_uring", uring)];
    for (name, serve) in ways.repeat(3) {
        let pairs: Vec<_> = (0..12).map(|_| connect()).collect();
        let start = |(ours, theirs): (Vec<TcpStream>, _)| {
            (spawn(move || ask(theirs)), spawn(move || (serve(ours), cpu_us())))
        };
        let (mut answers, mut cpu) = (0, 0.0);
        for (client, server) in pairs.into_iter().map(start).collect::<Vec<_>>() {
            let (count, used) = server.join().unwrap();
            (answers, cpu) = (answers + count, cpu + used);
            client.join().unwrap();
        }
        println!("{name}: {answers} answers, {:.2} us each", cpu / answers as f64);
    }
}

fn connect() -> (Vec<TcpStream>, Vec<TcpStream>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let tune = |tcp: TcpStream| {
        socket2::SockRef::from(&tcp).set_tcp_congestion(b"cubic").unwrap();
        tcp.set_nodelay(true).and(tcp.set_nonblocking(true)).map(|()| tcp).unwrap()
    };
    let pair = |_| {
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        (tune(listener.accept().unwrap().0), tune(client))
    };
    (0..CONNECTIONS).map(pair).unzip()
}

fn cpu_us() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid to write.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn beats(length: Duration) -> impl Iterator<Item = u32> {
    let began = Instant::now();
    let wait = move |&n: &u32| sleep((began + BEAT * n).saturating_duration_since(Instant::now()));
    (0..).take_while(move |_| began.elapsed() < length).inspect(wait)
}

fn watch(sockets: Vec<TcpStream>) -> (Poll, Events, Vec<mio::net::TcpStream>) {
    let poll = Poll::new().unwrap();
    let mut sockets: Vec<_> = sockets.into_iter().map(mio::net::TcpStream::from_std).collect();
    for (index, socket) in sockets.iter_mut().enumerate() {
        poll.registry().register(socket, Token(index), Interest::READABLE).unwrap();
    }
    (poll, Events::with_capacity(1024), sockets)
}

fn ask(sockets: Vec<TcpStream>) {
    let ((mut poll, mut events, mut sockets), mut draw) = (watch(sockets), 1u64);
    for _ in beats(RUN + RUN / 10) {
        poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|event| drop(sockets[event.token().0].read(&mut [0; 2048])));
        for _ in 0..EACH_BEAT {
            draw = draw.wrapping_mul(6364136223846793005).wrapping_add(1);
            drop(sockets[(draw >> 33) as usize % CONNECTIONS].write(&REQUEST));
        }
    }
}

/// Closing the sockets is left out of the time.
fn close_later(sockets: impl Send + 'static) {
    spawn(move || drop(sockets));
}

fn epoll(sockets: Vec<TcpStream>) -> usize {
    let ((mut poll, mut events, mut sockets), mut owed, mut answers) = (watch(sockets), vec![], 0);
    for _ in beats(RUN) {
        answers += owed.drain(..).filter(|&at: &usize| sockets[at].write(&ANSWER).is_ok()).count();
        poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        let ready = events.iter().map(|event| event.token().0);
        owed.extend(ready.filter(|&at| sockets[at].read(&mut [0; 2048]).is_ok()));
    }
    close_later((poll, sockets));
    answers
}

/// With all that it has: registered files, standing receives, provided buffers, deferred work.
fn uring(sockets: Vec<TcpStream>) -> usize {
    const OTHER: u64 = u64::MAX;
    let mut ring: IoUring =
        IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(4096).unwrap();
    ring.submitter()
        .register_files(&Vec::from_iter(sockets.iter().map(|it| it.as_raw_fd())))
        .unwrap();
    let buffers = vec![0u8; 512 * 2048].leak().as_mut_ptr();
    // SAFETY: a fresh mapping, never unmapped, which the kernel reads as a ring of 512 buffers.
    let slots = unsafe {
        let flags = libc::MAP_ANONYMOUS | libc::MAP_PRIVATE;
        let slots = libc::mmap(std::ptr::null_mut(), 512 * 16, 3, flags, -1, 0);
        ring.submitter().register_buf_ring_with_flags(slots as u64, 512, 0, 0).unwrap();
        slots.cast::<io_uring::types::BufRingEntry>()
    };
    let mut tail = 0u16;
    // SAFETY: the slot and the buffer are within their allocations, and only this thread submits.
    let mut provide = |id: u16| unsafe {
        let slot = &mut *slots.add(usize::from(tail % 512));
        slot.set_addr(buffers.add(usize::from(id) * 2048) as u64);
        slot.set_len(2048);
        slot.set_bid(id);
        tail = tail.wrapping_add(1);
        io_uring::types::BufRingEntry::tail(slots).cast_mut().write_volatile(tail);
    };
    (0..512).for_each(&mut provide);
    let receive = |at: u64| opcode::RecvMulti::new(Fixed(at as u32), 0).build().user_data(at);
    let (mut work, mut answers) = (Vec::from_iter((0..CONNECTIONS as u64).map(receive)), 0);
    for _ in beats(RUN) {
        // SAFETY: all that these point to is static or leaked.
        unsafe {
            ring.submission().push_multiple(&work).unwrap();
            ring.submitter().enter::<()>(work.len() as u32, 0, 1, None).unwrap();
        }
        work.clear();
        for done in ring.completion().filter(|done| done.user_data() != OTHER) {
            if let Some(id) = cqueue::buffer_select(done.flags()) {
                provide(id);
                let send = opcode::Send::new(Fixed(done.user_data() as u32), ANSWER.as_ptr(), 380);
                work.push(send.build().user_data(OTHER));
                answers += 1;
            }
            work.extend((!cqueue::more(done.flags())).then(|| receive(done.user_data())));
        }
    }
    std::mem::forget(ring);
    close_later(sockets);
    answers
}
