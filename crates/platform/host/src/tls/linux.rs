//! What Linux's TCP is asked to do differently. A kernel that cannot only costs time.

use std::{io, net::IpAddr, os::fd::AsRawFd, time::Duration};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream};

/// Since Linux 6.15.
const TCP_RTO_MIN_US: i32 = 45;
/// A small frame often travels alone, so only a timer can tell that it was lost. Linux waits 200 ms
/// beyond the round trip. This is just above the 40 ms for which it may delay an acknowledgement.
const RESEND_AFTER_US: i32 = 50_000;
/// Bytes that are on their way do not count, so this limits no connection's speed.
const MAX_UNSENT: u32 = 64 << 10;

/// The connections that a listener takes inherit this.
pub fn tune(socket: &TcpSocket) {
    // BBR, a common default, spaces packets out, and every ten seconds nearly stops for 200 ms.
    // Reno is the one that any user may ask for.
    let choose = |name| SockRef::from(socket).set_tcp_congestion(name);
    let _ = choose(b"cubic").or_else(|_| choose(b"reno"));
    set_option(socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, RESEND_AFTER_US);
}

/// The port is left to `connect`. One that `bind` chose would be lost to every other dialler.
pub fn bind_source(socket: &TcpSocket, source: IpAddr) -> io::Result<()> {
    set_option(socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1);
    socket.bind((source, 0).into())
}

/// Keeps what a caller does not take out of the kernel, where no budget of bytes would count it. By
/// default, each such caller could make us compute 4 MiB of replies and have the kernel hold them.
pub fn limit_unsent(socket: &std::net::TcpStream) {
    let _ = SockRef::from(socket).set_tcp_notsent_lowat(MAX_UNSENT);
}

/// Whether the caller has closed its end, even if bytes that it sent before are still unread.
pub fn has_hung_up(socket: &std::net::TcpStream) -> bool {
    let mut sockets = [PollFd::new(socket, PollFlags::RDHUP)];
    poll(&mut sockets, Some(&Timespec::default())) == Ok(1)
}

/// As the kernel has timed it. On a new connection, that is the time of TCP's handshake.
#[expect(unsafe_code, reason = "no safe wrapper has this option")]
pub fn round_trip(socket: &TcpStream) -> Option<Duration> {
    let (fd, mut size) = (socket.as_raw_fd(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: it consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let value = (&raw mut info).cast();
    // SAFETY: the kernel writes at most `size` bytes, which `info` has.
    unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, value, &mut size) };
    (info.tcpi_rtt > 0).then(|| Duration::from_micros(info.tcpi_rtt.into()))
}

#[expect(unsafe_code, reason = "no safe wrapper has these options")]
fn set_option(socket: &TcpSocket, level: i32, name: i32, to: i32) {
    let (value, size) = ((&raw const to).cast(), size_of_val(&to) as libc::socklen_t);
    // SAFETY: the kernel only reads `to`, which has this size and outlives the call.
    unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, value, size) };
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::{
        io::AsyncWriteExt,
        net::TcpStream,
        time::{sleep, timeout},
    };

    use super::{super::tcp, *};

    /// `None` if this kernel has no such option.
    #[expect(unsafe_code, reason = "no safe wrapper has this option")]
    fn resends_after_us(tcp: &TcpStream) -> Option<i32> {
        let (fd, mut us, mut size) = (tcp.as_raw_fd(), 0, size_of::<i32>() as libc::socklen_t);
        let value = (&raw mut us).cast();
        // SAFETY: the kernel writes at most `size` bytes, which `us` has.
        let code =
            unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, &mut size) };
        (code == 0).then_some(us)
    }

    #[tokio::test]
    async fn a_hang_up_is_seen_behind_unread_bytes() {
        let listener = tcp::bind("127.0.0.1:0").await.unwrap();
        let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let accepted = listener.accept().await.unwrap().0;
        caller.write_all(b"hello").await.unwrap();
        accepted.readable().await.unwrap();
        let accepted = accepted.into_std().unwrap();
        assert!(!has_hung_up(&accepted));
        drop(caller);
        let seen = async {
            while !has_hung_up(&accepted) {
                sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(Duration::from_secs(10), seen).await.unwrap();
    }

    #[tokio::test]
    async fn a_round_trip_is_measured_although_the_listener_accepts_nothing() {
        let listener = tcp::bind("127.0.0.1:0").await.unwrap();
        let dialled = tcp::connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
        assert!(round_trip(&dialled).is_some());
    }

    #[tokio::test]
    async fn both_ends_of_a_connection_are_tuned() {
        let listener = tcp::bind("127.0.0.1:0").await.unwrap();
        let dialled = tcp::connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
        for end in [dialled, listener.accept().await.unwrap().0] {
            let control = SockRef::from(&end).tcp_congestion().unwrap();
            assert!(control.starts_with(b"cubic") || control.starts_with(b"reno"));
            // The kernel rounds up to its tick.
            let us = resends_after_us(&end);
            assert!(us.is_none_or(|us| (50_000..60_000).contains(&us)), "{us:?}");
        }
    }
}
