//! Datagrams are used only on Linux.

use std::{io, net::SocketAddr};

use tokio::net::TcpStream;

use crate::datagram::DatagramSocket;

pub fn bind(_: SocketAddr, _count: usize) -> io::Result<Vec<Box<dyn DatagramSocket>>> {
    Ok(Vec::new())
}

pub fn beside(_: &TcpStream) -> io::Result<Box<dyn DatagramSocket>> {
    Err(io::ErrorKind::Unsupported.into())
}
