//! Starts all that a shop consists of: a fleet, databases, gateways, the API, and nginx beside them.

use std::{
    fs,
    os::unix::{
        fs::{PermissionsExt, chown},
        process::CommandExt,
    },
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use meterline_client::keyfile;
use meterline_cluster::{Fleet, Group, Launch, Layout, Plan, free_addresses};
use meterline_host::cores;
use meterline_protocol::{
    Amount,
    ledger::{GenesisAccount, GenesisProvider},
};
use rayon::prelude::*;
use rustix::process::{Signal, geteuid};
use toml::Table;

use super::{
    api::{CHAT, MODEL, WORK},
    server::{Server, run},
    spec::{CALL_PRICE, DEPOSIT, MAX_TOKENS, Shop, TOKEN_PRICE},
    wallets::{ORIGIN, payer_key},
};
use crate::{seed::Seed, time::Clock};

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;
/// A gateway wants a fee for each pair that is in no root yet.
const FEE_MONEY: Amount = Amount(1 << 40);

/// The cores of each gateway and each database. All else shares the rest.
pub struct Seating {
    gateways: Vec<Vec<usize>>,
    databases: Vec<Vec<usize>>,
    pub rest: Vec<usize>,
}

impl Seating {
    pub fn new(shop: &Shop) -> Result<Self> {
        let mut rest = cores::allowed();
        let needed = shop.gateways * shop.gateway_cores + shop.databases * shop.database_cores;
        ensure!(
            needed == 0 || needed < rest.len(),
            "the gateways and databases are to have {needed} cores, and all else one, but there \
             are {}: lower gateway_cores or database_cores",
            rest.len()
        );
        let mut take = |count, each| (0..count).map(|_| rest.drain(..each).collect()).collect();
        let gateways = take(shop.gateways, shop.gateway_cores);
        let databases = take(shop.databases, shop.database_cores);
        Ok(Self { gateways, databases, rest })
    }
}

pub struct Site {
    pub gateways: Vec<Server>,
    pub databases: Vec<Server>,
    pub nginx: Option<Server>,
    pub api: Server,
    pub fleet: Fleet,
    program: PathBuf,
    folder: PathBuf,
}

pub struct Builder<'a> {
    pub shop: &'a Shop,
    pub seed: Seed,
    pub clock: Clock,
    pub seating: &'a Seating,
    pub program: &'a Path,
    pub folder: &'a Path,
}

impl Builder<'_> {
    pub async fn start(&self) -> Result<Site> {
        fs::set_permissions(self.folder, fs::Permissions::from_mode(0o755))?;
        self.compile_slow_sync()?;
        let fleet = self.fleet().await?;
        let mut free = free_addresses();
        let mut address = || free.next().context("there is no free port on loopback");
        let mut site = Site {
            gateways: Vec::new(),
            databases: Vec::new(),
            nginx: None,
            api: self.api(address()?)?,
            fleet,
            program: self.program.into(),
            folder: self.folder.into(),
        };
        for number in 0..self.shop.databases {
            site.databases.push(self.database(number, address()?)?);
        }
        for number in 0..self.shop.gateways {
            site.gateways.push(self.gateway(number, address()?, &site)?);
        }
        if self.shop.baseline {
            site.nginx = Some(self.nginx(address()?, &site.api.address)?);
        }
        for server in site.servers() {
            server.start().await?;
        }
        Ok(site)
    }

    fn compile_slow_sync(&self) -> Result<()> {
        if self.shop.sync_ms > 0.0 {
            fs::write(self.folder.join("slow_sync.c"), include_str!("slow_sync.c"))?;
            let mut cc = Command::new("cc");
            cc.arg(format!("-DSYNC_US={:.0}", self.shop.sync_ms * 1e3)).current_dir(self.folder);
            run(cc.args(["-shared", "-fPIC", "-o", "slow_sync.so", "slow_sync.c"]))
                .context("sync_ms needs Linux and a C compiler")?;
        }
        Ok(())
    }

    /// The arguments with which `env` runs a program that has a disk.
    fn on_slow_disk(&self, program: &Path) -> Vec<String> {
        let preload = format!("LD_PRELOAD={}/slow_sync.so", self.folder.display());
        let preload = (self.shop.sync_ms > 0.0).then_some(preload);
        preload.into_iter().chain([program.display().to_string()]).collect()
    }

    async fn fleet(&self) -> Result<Fleet> {
        let Self { shop, seed, .. } = *self;
        let mut plan = Plan::local(shop.hubs, shop.replicas)?;
        plan.epoch_ms = (shop.epoch_s * 1e3).round() as u64;
        let provider = seed.key("provider", &[]);
        let (key, payee) = (provider.public(), seed.key("payee", &[]).public());
        plan.providers.push(GenesisProvider { key, payee });
        plan.balances.push((key, FEE_MONEY));
        for (first, hub) in plan.hubs.iter_mut().enumerate() {
            let payers = (first as u32..shop.payers).into_par_iter().step_by(shop.hubs.into());
            let keys = payers.map(|payer| payer_key(seed, payer).public());
            let deposit = Amount(DEPOSIT);
            let account = |owner| GenesisAccount { owner, signer: owner, deposit, pairs: 1 };
            hub.accounts = keys.map(account).collect();
        }
        let layout = plan.write(&self.folder.join("fleet")).await?;
        keyfile::write(&self.folder.join("provider.key"), &provider)?;
        self.found_anew(&layout)?;
        let launch = Launch { leading_args: self.on_slow_disk(self.program), ..Launch::new("env") };
        Fleet::start(layout, launch).await
    }

    /// An earlier release cannot open the replicas' folders that this program has made.
    fn found_anew(&self, layout: &Layout) -> Result<()> {
        if self.program == std::env::current_exe()? {
            return Ok(());
        }
        for node in layout.nodes.iter().filter(|it| it.group != Group::Validators) {
            let folder = layout.folder_of(*node);
            fs::rename(folder.join("data"), folder.join("unused"))?;
            fs::create_dir(folder.join("data"))?;
            let mut found = Command::new(self.program);
            run(found.args([node.group.kind(), "found"]).arg(folder.join("node.toml")))?;
        }
        Ok(())
    }

    fn api(&self, address: String) -> Result<Server> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["shop-api", &address, &self.clock.zero_unix().to_string()]);
        Ok(Server::new("api".into(), address, command, self.folder))
    }

    fn database(&self, number: usize, address: String) -> Result<Server> {
        let (name, programs) = (format!("database-{number}"), postgres_programs()?);
        let (data, is_root) = (self.folder.join(&name), geteuid().is_root());
        fs::create_dir(&data)?;
        if is_root {
            chown(&data, Some(NOBODY), Some(NOBODY))?;
        }
        let command = |program: PathBuf| {
            let mut command = Command::new(program);
            if is_root {
                command.uid(NOBODY).gid(NOBODY);
            }
            command.current_dir(&data);
            command
        };
        let access = ["-U", "shop", "-A", "trust", "--no-sync", "--no-locale", "-E", "UTF8"];
        run(command(programs.join("initdb")).args(access).arg(&data))?;
        fs::write(data.join("pg_hba.conf"), "host all all 127.0.0.0/8 trust\n")?;
        let (host, port) = address.split_once(':').expect("it has a port");
        let mut server = command("env".into());
        server.args(self.on_slow_disk(&programs.join("postgres"))).arg("-D").arg(&data);
        server.args(["-h", host, "-p", port, "-k", ""]);
        for setting in ["shared_buffers=1GB", "dynamic_shared_memory_type=mmap"] {
            server.args(["-c", setting]);
        }
        let mut probe = command(programs.join("pg_isready"));
        probe.args(["-h", host, "-p", port, "-U", "shop", "-d", "postgres"]);
        let server = Server::new(name, address, server, self.folder).with_probe(probe);
        Ok(server.on_cores(&self.seating.databases[number]))
    }

    fn gateway(&self, number: usize, address: String, site: &Site) -> Result<Server> {
        let store = match &site.database_urls()[..] {
            [] => "folder = 'store'".into(),
            [url] => format!("store = {url:?}"),
            urls => format!("store = {urls:?}"),
        };
        let mut settings: Table = format!(
            "listen = '{address}'
            origins = ['{ORIGIN}']
            upstream = 'http://{}'
            network_file = 'fleet/network.toml'
            key_file = 'provider.key'
            {store}
            route = [{{ path = '{WORK}', per_request = {CALL_PRICE} }}]
            server = 'vllm'
            [[model]]
            name = '{MODEL}'
            input = 0
            output = '${TOKEN_PRICE} / 1M'
            max_output = {MAX_TOKENS}",
            site.api.address
        )
        .parse()?;
        settings.extend(self.shop.gateway.clone());
        let name = format!("gateway-{number}");
        let file = self.folder.join(format!("{name}.toml"));
        fs::write(&file, settings.to_string())?;
        let mut command = Command::new("env");
        command.args(self.on_slow_disk(self.program)).arg("gate").arg(file);
        let server = Server::new(name, address, command, self.folder);
        Ok(server.on_cores(&self.seating.gateways[number]))
    }

    /// It has the cores of all the gateways, which are idle meanwhile.
    fn nginx(&self, address: String, api: &str) -> Result<Server> {
        let cores = self.seating.gateways.concat();
        let workers = if cores.is_empty() { self.seating.rest.len().max(1) } else { cores.len() };
        let user = if geteuid().is_root() { "user root;" } else { "" };
        let settings = format!(
            "{user} daemon off; pid nginx.pid; worker_processes {workers};
            events {{ worker_connections 16384; }}
            http {{
                access_log off; keepalive_requests 100000000; client_max_body_size 0;
                client_body_temp_path nginx; proxy_temp_path nginx; fastcgi_temp_path nginx;
                uwsgi_temp_path nginx; scgi_temp_path nginx;
                upstream api {{ server {api}; keepalive 8192; keepalive_requests 100000000; }}
                server {{
                    listen {address} backlog=4096 reuseport;
                    proxy_http_version 1.1; proxy_set_header Connection '';
                    proxy_request_buffering off;
                    location / {{ proxy_pass http://api; }}
                    location {CHAT} {{ proxy_pass http://api; proxy_buffering off; }}
                }}
            }}"
        );
        fs::write(self.folder.join("nginx.conf"), settings)?;
        let mut command = Command::new("nginx");
        command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(self.folder);
        Ok(Server::new("nginx".into(), address, command, self.folder).on_cores(&cores))
    }
}

/// Debian keeps them off the path, in a folder for each version.
fn postgres_programs() -> Result<PathBuf> {
    let debian = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let path = std::env::var_os("PATH").unwrap_or_default();
    let mut folders = debian.map(|it| it.path().join("bin")).chain(std::env::split_paths(&path));
    let has_all = |it: &PathBuf| ["initdb", "pg_isready"].iter().all(|name| it.join(name).exists());
    folders.find(has_all).context("install PostgreSQL, or set databases to 0")
}

impl Site {
    fn servers(&self) -> impl Iterator<Item = &Server> {
        [&self.api].into_iter().chain(&self.databases).chain(&self.gateways).chain(&self.nginx)
    }

    fn database_urls(&self) -> Vec<String> {
        self.databases.iter().map(|it| format!("postgres://shop@{}/postgres", it.address)).collect()
    }

    /// Each process that runs, under the name `TIER/PID`.
    pub fn processes(&self) -> Vec<(String, u32)> {
        let mut all = vec![("wallets", std::process::id())];
        for server in self.servers() {
            let tier = server.name.split('-').next().unwrap_or_default();
            all.extend(server.pids().into_iter().map(|pid| (tier, pid)));
        }
        let nodes = self.fleet.nodes().iter();
        all.extend(nodes.filter_map(|node| Some((node.id.group.kind(), node.pid()?))));
        all.into_iter().map(|(tier, pid)| (format!("{tier}/{pid}"), pid)).collect()
    }

    /// Fails if any process has exited unasked.
    pub fn crashed(&self) -> Result<()> {
        self.fleet.crashed()?;
        self.servers().try_for_each(Server::crashed)
    }

    /// One of the provider's commands, on its store.
    pub fn command(&self, words: &[&str]) -> Command {
        let file = format!("store/{}-0/provider.receipts", self.fleet.network().ledger);
        let mut command = Command::new(&self.program);
        command.current_dir(&self.folder).args(words).arg("--json");
        command.env("METERLINE_NETWORK", "fleet/network.toml").env("METERLINE_KEY", "provider.key");
        command.env("METERLINE_RECEIPTS", self.database_urls().first().unwrap_or(&file));
        command
    }
}

impl Drop for Site {
    /// A database that is killed leaves its shared memory behind.
    fn drop(&mut self) {
        self.databases.iter().for_each(|it| it.stop(Signal::QUIT));
    }
}
