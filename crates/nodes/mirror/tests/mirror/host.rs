//! A host whose sockets are pipes and whose threads are tasks, so that tests need no real time.

use std::{collections::BTreeMap, io, time::Duration};

use async_trait::async_trait;
use meterline_host::{Incoming, Job, Listener, Net, Priority, Stream, System};
use meterline_protocol::{PublicKey, SecretKey};
use parking_lot::Mutex;
use tokio::sync::mpsc;

#[derive(Default)]
pub struct Machine {
    ports: Mutex<BTreeMap<String, mpsc::UnboundedSender<Caller>>>,
    draws: Mutex<u64>,
}

struct Port(mpsc::UnboundedReceiver<Caller>);
struct Caller(Stream, Option<PublicKey>);

#[async_trait]
impl Net for Machine {
    async fn listen(&self, address: &str, _: &SecretKey) -> io::Result<Box<dyn Listener>> {
        let (sender, callers) = mpsc::unbounded_channel();
        self.ports.lock().insert(address.into(), sender);
        Ok(Box::new(Port(callers)))
    }

    async fn dial(
        &self,
        address: &str,
        _: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        let (near, far) = tokio::io::duplex(1 << 16);
        let caller = Caller(Box::new(far), ours.map(SecretKey::public));
        let accepted = self.ports.lock().get(address).and_then(|port| port.send(caller).ok());
        accepted.ok_or(io::ErrorKind::ConnectionRefused)?;
        Ok(Box::new(near))
    }
}

#[async_trait]
impl Listener for Port {
    async fn accept(&mut self) -> Box<dyn Incoming> {
        match self.0.recv().await {
            Some(caller) => Box::new(caller),
            None => std::future::pending().await,
        }
    }
}

#[async_trait]
impl Incoming for Caller {
    async fn secure(self: Box<Self>) -> io::Result<(Stream, Option<PublicKey>)> {
        Ok((self.0, self.1))
    }
}

impl System for Machine {
    fn spawn(&self, _: &str, _: Priority, job: Job) {
        tokio::spawn(job);
    }

    fn cores(&self) -> usize {
        1
    }

    fn stolen(&self) -> Option<Duration> {
        None
    }

    fn descriptors(&self) -> usize {
        4096
    }

    fn unix_ms(&self) -> u64 {
        0
    }

    fn random(&self) -> u64 {
        let mut draws = self.draws.lock();
        *draws += 1;
        *draws
    }
}
