//! UDP on Linux, in batches.

#![expect(unsafe_code, reason = "no safe wrapper has `recvmmsg` without allocating")]

use std::{
    io,
    mem::{MaybeUninit, replace, zeroed},
    net::SocketAddr,
    os::fd::{AsRawFd, RawFd},
    ptr::null_mut,
    task::{Context, Poll, ready},
};

use libc::{iovec, mmsghdr};
use socket2::{Domain, SockAddr, SockAddrStorage, SockFilter, Socket, Type};
use tokio::{
    io::{Interest, unix::AsyncFd},
    net::TcpStream,
};

use crate::{
    Os, System,
    datagram::{BATCH, Datagram, DatagramSocket, MAX_DATAGRAM},
};

/// What a server's socket asks for in each direction. `net.core.rmem_max` and `wmem_max` may allow less.
const BUFFER_BYTES: usize = 4 << 20;

struct Udp {
    /// It is made at the first poll, so that the thread that polls is the one that is woken. It is not
    /// told when the socket is writable, which would wake that thread after each datagram.
    readiness: Option<AsyncFd<RawFd>>,
    socket: Socket,
    is_connected: bool,
}

/// Opens `count` sockets at one address. A datagram goes to the one whose place is its first byte.
pub fn bind(address: SocketAddr, count: usize) -> io::Result<Vec<Box<dyn DatagramSocket>>> {
    let first_byte = [
        SockFilter::new((libc::BPF_LD | libc::BPF_B | libc::BPF_ABS) as u16, 0, 0, 0),
        SockFilter::new((libc::BPF_RET | libc::BPF_A) as u16, 0, 0, 0),
    ];
    let bind = |_| {
        let socket = open(address)?;
        socket.set_reuse_port(true)?;
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_send_buffer_size(BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        steer(&socket, &first_byte)?;
        Ok(Box::new(Udp { readiness: None, socket, is_connected: false }) as _)
    };
    (0..count).map(bind).collect()
}

fn steer(socket: &Socket, program: &[SockFilter]) -> io::Result<()> {
    let (len, filter) = (program.len() as u16, program.as_ptr().cast_mut().cast());
    let (program, option) = (libc::sock_fprog { len, filter }, libc::SO_ATTACH_REUSEPORT_CBPF);
    let (value, size) = ((&raw const program).cast(), size_of_val(&program) as libc::socklen_t);
    // SAFETY: the kernel only reads the program and its instructions, which outlive the call.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, option, value, size) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// A socket with the same two addresses as `tcp`. So ports run out no sooner than they do for TCP.
pub fn beside(tcp: &TcpStream) -> io::Result<Box<dyn DatagramSocket>> {
    let socket = open(tcp.local_addr()?)?;
    // Descriptors are numbered from the lowest that is free, and the last are left for connections.
    if socket.as_raw_fd() as usize > Os.descriptors() / 4 * 3 {
        return Err(io::ErrorKind::QuotaExceeded.into());
    }
    socket.set_reuse_address(true)?;
    socket.bind(&tcp.local_addr()?.into())?;
    socket.connect(&tcp.peer_addr()?.into())?;
    Ok(Box::new(Udp { readiness: None, socket, is_connected: true }))
}

fn open(address: SocketAddr) -> io::Result<Socket> {
    Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)
}

/// What a system call needs for one datagram.
struct Parts {
    bytes: iovec,
    peer: SockAddrStorage,
    peer_length: libc::socklen_t,
}

impl Parts {
    fn header(&mut self) -> mmsghdr {
        // SAFETY: it consists of integers and raw pointers.
        let mut header: mmsghdr = unsafe { zeroed() };
        (header.msg_hdr.msg_iov, header.msg_hdr.msg_iovlen) = (&raw mut self.bytes, 1);
        if self.peer_length > 0 {
            header.msg_hdr.msg_name = (&raw mut self.peer).cast();
            header.msg_hdr.msg_namelen = self.peer_length;
        }
        header
    }
}

/// Collects as many `items` as fit. The rest of `room` is not touched.
fn collect<T>(room: &mut [MaybeUninit<T>], items: impl Iterator<Item = T>) -> &mut [T] {
    let mut count = 0;
    for (place, item) in room.iter_mut().zip(items) {
        place.write(item);
        count += 1;
    }
    // SAFETY: so many have just been written.
    unsafe { std::slice::from_raw_parts_mut(room.as_mut_ptr().cast(), count) }
}

fn receive(fd: RawFd, is_connected: bool, datagrams: &mut [Datagram]) -> io::Result<usize> {
    let mut room = [const { MaybeUninit::uninit() }; BATCH];
    let parts = datagrams.iter_mut().map(|datagram| {
        let bytes = iovec { iov_base: datagram.bytes.as_mut_ptr().cast(), iov_len: MAX_DATAGRAM };
        let peer = SockAddrStorage::zeroed();
        Parts { bytes, peer_length: if is_connected { 0 } else { peer.size_of() }, peer }
    });
    let parts = collect(&mut room, parts);
    let mut room = [const { MaybeUninit::uninit() }; BATCH];
    let headers = collect(&mut room, parts.iter_mut().map(Parts::header));
    // SAFETY: each header points to room of the sizes that it gives, which outlives the call.
    let count =
        unsafe { libc::recvmmsg(fd, headers.as_mut_ptr(), headers.len() as _, 0, null_mut()) };
    let count = usize::try_from(count).map_err(|_| io::Error::last_os_error())?;
    for ((datagram, header), parts) in datagrams.iter_mut().zip(&headers[..count]).zip(parts) {
        let peer = replace(&mut parts.peer, SockAddrStorage::zeroed());
        // SAFETY: the kernel has written an address of that length, or left one of no family.
        datagram.peer = unsafe { SockAddr::new(peer, header.msg_hdr.msg_namelen) }.as_socket();
        datagram.length = header.msg_len as usize;
    }
    Ok(count)
}

impl DatagramSocket for Udp {
    #[expect(deprecated, reason = "it is sound, since `readiness` is dropped before `socket`")]
    fn poll_receive(&mut self, cx: &mut Context<'_>, datagrams: &mut [Datagram]) -> Poll<usize> {
        let fd = self.socket.as_raw_fd();
        if self.readiness.is_none() {
            self.readiness = AsyncFd::with_interest(fd, Interest::READABLE).ok();
        }
        let Some(readiness) = &self.readiness else { return Poll::Pending };
        while let Ok(mut guard) = ready!(readiness.poll_read_ready(cx)) {
            match receive(fd, self.is_connected, datagrams) {
                Ok(count) => {
                    if count < datagrams.len().min(BATCH) {
                        guard.clear_ready();
                    }
                    return Poll::Ready(count);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => guard.clear_ready(),
                // It tells of an earlier datagram that was refused, and others may wait behind it.
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                    return Poll::Ready(0);
                }
                Err(_) => guard.clear_ready(),
            }
        }
        Poll::Pending
    }

    fn send(&mut self, datagrams: &[Datagram]) {
        if let [Datagram { peer: None, length, bytes }] = datagrams {
            let _ = self.socket.send(&bytes[..*length]);
            return;
        }
        let mut room = [const { MaybeUninit::uninit() }; BATCH];
        let parts = datagrams.iter().filter_map(|datagram| {
            let (peer, bytes) =
                (SockAddr::from(datagram.peer?), &datagram.bytes[..datagram.length]);
            let bytes = iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
            Some(Parts { bytes, peer_length: peer.len(), peer: peer.as_storage() })
        });
        let parts = collect(&mut room, parts);
        let mut room = [const { MaybeUninit::uninit() }; BATCH];
        let (fd, mut rest) =
            (self.socket.as_raw_fd(), collect(&mut room, parts.iter_mut().map(Parts::header)));
        while !rest.is_empty() {
            // SAFETY: each header points to an address and bytes that outlive the call, and are only read.
            let sent = unsafe { libc::sendmmsg(fd, rest.as_mut_ptr(), rest.len() as _, 0) };
            // One that cannot be sent must not take the others with it.
            rest = &mut rest[sent.max(1) as usize..];
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, time::Duration};

    use meterline_protocol::SecretKey;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        join,
        time::timeout,
    };

    use crate::{
        Net, Os, Tls,
        datagram::{Accepted, Datagram, Id, SharedSocket},
        reserve,
    };

    #[tokio::test]
    async fn datagrams_are_used_only_if_both_sides_offer_them() {
        for (server_offers, caller_offers) in [(false, true), (true, false)] {
            let net = Tls::default();
            let reserved = reserve(([127, 0, 0, 1], 0).into()).unwrap();
            let (address, key) =
                (reserved.local_addr().unwrap().to_string(), SecretKey::from_seed([1; 32]));
            let (mut listener, _sockets) =
                net.listen_with_datagrams(&address, &key, server_offers.into()).await.unwrap();
            let dial = match caller_offers {
                true => net.dial_with_datagrams(&address, key.public(), None),
                false => net.dial(&address, key.public(), None),
            };
            let (near, far) =
                join!(dial, async { listener.accept().await.secure_with_datagrams().await });
            let (mut near, (mut far, _, is_agreed)) = (near.unwrap(), far.unwrap());
            near.write_u8(7).await.and(near.flush().await).unwrap();
            assert_eq!((is_agreed, far.read_u8().await.unwrap()), (false, 7));
        }
    }

    #[tokio::test]
    async fn an_exchange_goes_through_the_socket_that_the_offer_names() {
        let net = Tls::default();
        let reserved = reserve(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, key) =
            (reserved.local_addr().unwrap().to_string(), SecretKey::from_seed([1; 32]));
        let (mut listener, sockets) = net.listen_with_datagrams(&address, &key, 4).await.unwrap();
        let mut sockets = Vec::from_iter(
            sockets.into_iter().zip(0..).map(|(it, place)| SharedSocket::new(it, place)),
        );
        assert_eq!(sockets.len(), 4);
        for socket in &mut sockets {
            let dial = net.dial_with_datagrams(&address, key.public(), None);
            let (near, far) =
                join!(dial, async { listener.accept().await.secure_with_datagrams().await });
            let (mut near, mut far) =
                (near.unwrap(), Accepted::new(far.unwrap().0, Some([127, 0, 0, 1].into())));
            far.offer_keys(Id { socket: socket.place, slot: 0 }, &Os);
            let call = async {
                for byte in (0..=255).cycle() {
                    near.write_u8(byte).await.and(near.flush().await).unwrap();
                    let reply = near.read_u16().await.unwrap().to_be_bytes();
                    assert_eq!(reply[0], byte);
                    if reply[1] == 1 {
                        break;
                    }
                }
            };
            tokio::select! {
                called = timeout(Duration::from_secs(60), call) => called.unwrap(),
                () = echo(&mut far, socket) => {}
            }
        }
    }

    /// Answers each byte with itself, and with whether the answer is a datagram.
    async fn echo(far: &mut Accepted, socket: &mut SharedSocket) {
        let mut batch = [Datagram::EMPTY; 2];
        loop {
            tokio::select! {
                count = poll_fn(|cx| socket.socket.poll_receive(cx, &mut batch)) => {
                    for datagram in &mut batch[..count] {
                        far.receive(datagram, socket);
                    }
                }
                Ok(byte) = far.read_u8() => if !far.try_send(&[byte, 1], socket) {
                    far.write_all(&[byte, 0]).await.and(far.flush().await).unwrap();
                },
            }
            socket.flush();
        }
    }
}
