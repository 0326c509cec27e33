//! A hub's public and private ports. Each has its own accept queue, thread and places.

use std::io;

use meterline_host::{Host, Incoming, Priority};
use meterline_listener::{Class, Listener, Place};
use meterline_protocol::SecretKey;
use tokio::sync::mpsc;

use crate::{Config, Hub, hello::Port};

/// The most connections that may wait to be taken up by one intake thread.
pub const MAX_ARRIVALS: usize = 256;

pub struct Arrival {
    pub port: Port,
    pub incoming: Box<dyn Incoming>,
    pub place: Place,
}

pub struct Ports(Vec<(Port, Listener, Box<dyn meterline_host::Listener>)>);

impl Ports {
    pub async fn open(host: &Host, config: &Config, key: &SecretKey) -> io::Result<Self> {
        let descriptors = host.system.descriptors();
        let public = Listener::public(config.listener, descriptors);
        let socket = host.net.listen(&config.listen, key).await?;
        let mut ports = vec![(Port::Public, public.clone(), socket)];
        if let Some(address) = &config.private_listen {
            let private = Listener::private(&public, descriptors, Class::Operator);
            ports.push((Port::Private, private, host.net.listen(address, key).await?));
        }
        Ok(Self(ports))
    }

    pub fn listeners(&self) -> Vec<Listener> {
        self.0.iter().map(|(_, listener, _)| listener.clone()).collect()
    }

    /// Deals each port's connections out to the intake threads in turn.
    pub(super) fn accept_for(self, hub: &Hub, threads: &[mpsc::Sender<Arrival>]) {
        for (port, listener, mut socket) in self.0 {
            let threads = threads.to_vec();
            hub.spawn("accept", Priority::Foreground, async move {
                for thread in threads.iter().cycle() {
                    let (incoming, place) = listener.accept(&mut *socket).await;
                    let _ = thread.send(Arrival { port, incoming, place }).await;
                }
            });
        }
    }
}
