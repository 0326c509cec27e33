//! The commands that serve HTTP: a provider's two ways to charge, and the status page.

use std::{
    io::{self, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use meterline_client::{Client, Network};
use meterline_gate::{
    Config, Facilitator, Gate, Origin, REFUND_KEY_UPGRADE, SHARED_COUNT_UPGRADE, SLOW_PAYMENT_MS,
    Settings,
};
use meterline_host::{Probe, keyfile};
use meterline_metrics::{Process, Vitals};
use meterline_protocol::{Amount, PublicKey};
use tokio::net::{TcpListener, TcpSocket, lookup_host};

use crate::{commands::KeyFile, process};

/// Room for a thousand agents that connect at once.
const BACKLOG: u32 = 4096;
/// A shorter token could be guessed.
const MIN_TOKEN_BYTES: usize = 16;
const FACILITATOR_DRAIN: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Exposure {
    /// Serve /metrics, /healthz, /readyz and /throttled here, such as 127.0.0.1:7002
    #[arg(long, value_name = "ADDRESS")]
    http: Option<String>,
}

impl Exposure {
    /// Serves metrics and health, if asked to, from before there is anything to probe.
    pub async fn open<V: Vitals>(&self, folder: &Path) -> Result<Probe<V>> {
        let probe = Probe::default();
        if let Some(address) = &self.http {
            let listener = listen(address).await?;
            tracing::info!(address = %listener.local_addr()?, "serving metrics and health");
            let process = Process::starting_now(crate::version::parts().into(), folder.into());
            tokio::spawn(meterline_metrics::expose(listener, probe.clone(), process));
        }
        Ok(probe)
    }
}

#[derive(clap::Args)]
pub struct GateArgs {
    /// The API's address, its prices, and where the network file and the key are
    #[arg(default_value = "gate.toml")]
    file: PathBuf,
    #[command(flatten)]
    http: Exposure,
}

impl GateArgs {
    pub async fn run(self) -> Result<()> {
        let mut reloads = process::Reloads::listen()?;
        let config = Config::read(&self.file)?;
        let folder = config.folder.clone().unwrap_or_default();
        let (port, probe) = (Port::bind(&config.listen).await?, self.http.open(&folder).await?);
        let gate = Gate::open(config, port.address).await?;
        let listener = port.listen()?;
        let vitals = gate.vitals();
        probe.attach(move || vitals.clone());
        let shutdown = ready(&listener)?;
        // Whoever started the gateway may have read the first line and closed the pipe.
        let _ = writeln!(io::stdout(), "\n{}", gate.price_table());
        let gate = Arc::new(gate);
        let reloading = async {
            while reloads.next().await {
                let (gate, file) = (gate.clone(), self.file.clone());
                let _ = tokio::task::spawn_blocking(move || reload(&gate, &file)).await;
            }
        };
        let shutdown = async {
            tokio::select! {
                () = shutdown => {}
                () = reloading => {}
            }
        };
        gate.clone().serve(listener, shutdown).await
    }
}

fn reload(gate: &Arc<Gate>, file: &Path) {
    match Config::read(file).and_then(|config| gate.reload(&config)) {
        Ok(()) => {
            tracing::info!("reloaded the prices");
            let _ = writeln!(io::stdout(), "\n{}", gate.price_table());
        }
        Err(error) => {
            tracing::error!(error = format!("{error:#}"), "cannot reload, so nothing has changed");
        }
    }
}

#[derive(clap::Args)]
pub struct FacilitatorArgs {
    #[command(flatten)]
    key: KeyFile,
    /// The provider's payee. It sells nothing if the key earns for any other
    #[arg(long, value_name = "PUBLIC_KEY")]
    payee: Option<PublicKey>,
    /// Keep it private: only your own service needs to reach it
    #[arg(long, default_value = "127.0.0.1:8403", value_name = "ADDRESS")]
    listen: String,
    /// A file with the token that your service sends as `Authorization: Bearer TOKEN`. It is needed
    /// unless --listen is on loopback
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// An origin at which agents reach your service, such as https://api.example.com. Repeat it
    /// for each one. Payments that are bound to any other origin are refused
    #[arg(long = "origin", value_name = "URL", required = true)]
    origins: Vec<Origin>,
    /// Where this instance keeps receipts and credit, unless it has --store
    #[arg(long, default_value = "facilitator-data")]
    folder: PathBuf,
    /// A PostgreSQL database that all of your instances share, as postgres://user@host/database
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// How often to claim earnings. Each claim costs a fee [default: 3600, or a day on Solana]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    claim_every_s: Option<u32>,
    /// The most to have taken at one hub beyond what its newest root pays [default: ten minutes'
    /// takings there, and at least 1000000000]
    #[arg(long)]
    cap: Option<Amount>,
    /// It is read only to be refused with the steps of the upgrade.
    #[arg(long, hide = true)]
    refund_key: Option<PathBuf>,
    /// Credit that is idle for this long is refunded unasked
    #[arg(long, default_value_t = 86_400, value_parser = clap::value_parser!(u32).range(1..))]
    refund_after_s: u32,
    /// It is read only to be refused with the steps of the upgrade.
    #[arg(long, alias = "count-address", hide = true)]
    count_listen: Vec<String>,
    #[command(flatten)]
    http: Exposure,
}

impl FacilitatorArgs {
    pub async fn run(self, client: Client) -> Result<()> {
        let (port, probe) = (Port::bind(&self.listen).await?, self.http.open(&self.folder).await?);
        ensure!(
            self.count_listen.is_empty(),
            "remove --count-listen and --count-address; {SHARED_COUNT_UPGRADE}"
        );
        ensure!(self.refund_key.is_none(), "remove --refund-key; {REFUND_KEY_UPGRADE}");
        let token = self.token_file.as_deref().map(read_token).transpose()?;
        ensure!(
            token.is_some() || port.address.ip().is_loopback(),
            "whoever reaches {} could settle your payers' orders: make a token with `meterline keys new \
             facilitator.token`, give that as --token-file, and have your service send it",
            port.address
        );
        let settings = Settings {
            key: self.key.read()?,
            next_key: None,
            payee: self.payee,
            origins: self.origins,
            store: self.store.as_deref(),
            folder: Some(&self.folder),
            claim_every: self.claim_every_s.map(|it| Duration::from_secs(it.into())),
            cap: self.cap,
            drain: FACILITATOR_DRAIN,
            slow_payment: Duration::from_millis(SLOW_PAYMENT_MS.into()),
            refund_after: Duration::from_secs(self.refund_after_s.into()),
        };
        let mut facilitator = Facilitator::open(client, settings).await?;
        if let Some(token) = token {
            facilitator.demand_token(&token);
        }
        let listener = port.listen()?;
        let vitals = facilitator.vitals();
        probe.attach(move || vitals.clone());
        let shutdown = ready(&listener)?;
        facilitator.serve(listener, shutdown).await
    }
}

fn read_token(file: &Path) -> Result<String> {
    let text = keyfile::read_private(file).context("cannot read --token-file")?;
    let token = text.trim();
    ensure!(
        token.len() >= MIN_TOKEN_BYTES && token.bytes().all(|it| it.is_ascii_graphic()),
        "--token-file must hold one word of at least {MIN_TOKEN_BYTES} ASCII characters"
    );
    Ok(token.into())
}

#[derive(clap::Args)]
pub struct MonitorArgs {
    /// It shows only what is public, and holds no key
    #[arg(long, default_value = "127.0.0.1:8400", value_name = "ADDRESS")]
    listen: String,
}

impl MonitorArgs {
    pub async fn run(self, network: Network) -> Result<()> {
        let listener = listen(&self.listen).await?;
        let shutdown = ready(&listener)?;
        meterline_monitor::serve_page(listener, network, shutdown).await;
        Ok(())
    }
}

/// A bound port, which refuses connections until it listens. A wrong address then fails at once,
/// while a load balancer passes over a service whose start waits for the ledger or the store.
struct Port {
    socket: TcpSocket,
    address: SocketAddr,
}

impl Port {
    async fn bind(address: &str) -> Result<Self> {
        let bind = async {
            let address = lookup_host(address).await?.next().context("it names no address")?;
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            anyhow::Ok(Self { address: socket.local_addr()?, socket })
        };
        bind.await.with_context(|| format!("cannot listen on {address}"))
    }

    fn listen(self) -> Result<TcpListener> {
        self.socket.listen(BACKLOG).with_context(|| format!("cannot listen on {}", self.address))
    }
}

pub async fn listen(address: &str) -> Result<TcpListener> {
    Port::bind(address).await?.listen()
}

/// Says where we are, and gives the signal to stop.
pub fn ready(listener: &TcpListener) -> Result<impl Future<Output = ()> + use<>> {
    let shutdown = process::interrupted()?;
    // A log that cannot be written must not stop the service.
    let _ = writeln!(io::stdout(), "listening on http://{}", listener.local_addr()?);
    Ok(shutdown)
}
