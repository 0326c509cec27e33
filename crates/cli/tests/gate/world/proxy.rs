//! The network in front of a hub's replica, which can be made to deliver late, or to lose answers.

use std::{fs, future::pending, io, path::Path, sync::Arc};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    sync::watch,
};

#[derive(Clone, Default)]
pub struct Proxy {
    /// For each connection so far, whether what its client sends may pass.
    valves: Arc<Mutex<Vec<watch::Sender<bool>>>>,
    is_muted: watch::Sender<bool>,
}

impl Proxy {
    /// Takes `address` from the replica of this `config`, which has not started yet.
    pub async fn before(config: &Path, address: &str) -> Self {
        let listener = TcpListener::bind(address).await.unwrap();
        // The fleet has this host to itself, and takes no port this low.
        let inner = format!("{}:9999", listener.local_addr().unwrap().ip());
        fs::write(config, fs::read_to_string(config).unwrap().replacen(address, &inner, 1))
            .unwrap();
        let proxy = Self::default();
        let valves = proxy.valves.clone();
        let is_muted = proxy.is_muted.subscribe();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let (valve, open) = watch::channel(true);
                valves.lock().push(valve);
                tokio::spawn(pass(client, inner.clone(), open, is_muted.clone()));
            }
        });
        proxy
    }

    /// Keeps back what is sent from now on, over the connections that there are now.
    pub fn delay(&self) {
        self.valves.lock().iter().for_each(|valve| _ = valve.send(false));
    }

    /// Keeps back all that the replica sends from now on, over any connection.
    pub fn mute(&self) {
        self.is_muted.send_replace(true);
    }

    /// Lets answers pass on new connections. Those that were muted stay so.
    pub fn unmute(&self) {
        self.is_muted.send_replace(false);
    }

    /// How many connections have been made to the replica so far.
    pub fn connections(&self) -> usize {
        self.valves.lock().len()
    }

    /// How many of the `first` connections their clients have closed.
    pub fn closed(&self, first: usize) -> usize {
        self.valves.lock()[..first].iter().filter(|valve| valve.is_closed()).count()
    }

    pub fn deliver(&self) {
        self.valves.lock().iter().for_each(|valve| _ = valve.send(true));
    }
}

/// The replica is never told that a client has gone.
async fn pass(
    client: TcpStream,
    to: String,
    mut open: watch::Receiver<bool>,
    mut is_muted: watch::Receiver<bool>,
) -> io::Result<()> {
    let (mut answers, mut replica) = TcpStream::connect(to).await?.into_split();
    let ((mut requests, mut client), mut bytes) = (client.into_split(), [0; 4096]);
    tokio::spawn(async move {
        tokio::select! {
            biased;
            true = async { is_muted.wait_for(|is_muted| *is_muted).await.is_ok() } => pending().await,
            _ = copy(&mut answers, &mut client) => {}
        }
    });
    while let Ok(count @ 1..) = requests.read(&mut bytes).await {
        let _ = open.wait_for(|open| *open).await;
        replica.write_all(&bytes[..count]).await?;
    }
    drop(open);
    pending().await
}
