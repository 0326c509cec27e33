//! The network in front of a hub's replica, which can be made to deliver late, or to lose answers.

use std::{
    fs,
    future::pending,
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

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
    /// A process, and how many connections have come from any other.
    others: Arc<Mutex<Option<(u32, usize)>>>,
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
        let (valves, others) = (proxy.valves.clone(), proxy.others.clone());
        let is_muted = proxy.is_muted.subscribe();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                if let Some((pid, count)) = &mut *others.lock() {
                    *count += usize::from(!is_from(&client, *pid));
                }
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

    /// From now on, counts each new connection that is not seen to belong to the process `pid`.
    pub fn count_all_but(&self, pid: u32) {
        *self.others.lock() = Some((pid, 0));
    }

    pub fn counted(&self) -> usize {
        self.others.lock().expect("it has been told to count").1
    }

    pub fn deliver(&self) {
        self.valves.lock().iter().for_each(|valve| _ = valve.send(true));
    }
}

/// Whether the process `pid` holds the other end of this connection.
fn is_from(client: &TcpStream, pid: u32) -> bool {
    let in_table = |address| match address {
        Ok(SocketAddr::V4(address)) => {
            format!("{:08X}:{:04X}", u32::from_ne_bytes(address.ip().octets()), address.port())
        }
        _ => "none".into(),
    };
    let ends = format!("{} {}", in_table(client.peer_addr()), in_table(client.local_addr()));
    // The kernel may skip a row if other sockets close while its table is being read.
    let socket = (0..10).find_map(|_| {
        let table = fs::read_to_string("/proc/net/tcp").unwrap();
        let inode = table.lines().find(|row| row.contains(&ends))?.split_whitespace().nth(9)?;
        Some(PathBuf::from(format!("socket:[{inode}]")))
    });
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
    descriptors.flat_map(|it| fs::read_link(it.path())).any(|open| Some(open) == socket)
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
