//! `meterline dev`: a local cluster to try things against.

use std::{
    fs::File,
    future::pending,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use console::style;
use futures_util::future::try_join_all;
use meterline_cluster::{Fleet, Launch, Layout, Node, Plan, Solana};
use meterline_host::keyfile;
use meterline_protocol::{
    Amount,
    ledger::{GenesisAccount, GenesisProvider},
};

use crate::{
    commands::{member, solana::TestLedger},
    process,
    report::units,
    serve,
};

const FOLDER: &str = ".meterline";
pub const NETWORK: &str = ".meterline/network.toml";
const BALANCE: Amount = Amount(1_000_000_000);
const DEPOSIT: Amount = Amount(100_000_000);
const FEE_MONEY: Amount = Amount(100_000_000);

#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster lives. One that is there already carries on as it was
    #[arg(long, default_value = FOLDER)]
    folder: PathBuf,
    /// How many hubs
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=40))]
    hubs: u16,
    /// Replicas of each hub: 1, 3 or 5
    #[arg(long, default_value_t = 3)]
    replicas: u8,
    /// How many relays. Providers use them if there are any
    #[arg(long, default_value_t = 0)]
    relays: u8,
    /// How often each hub seals a root
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(100..=60_000))]
    epoch_ms: u64,
    /// Where to serve the status page. Port 0 takes any that is free
    #[arg(long, default_value = "127.0.0.1:0", value_name = "ADDRESS")]
    page: String,
    #[command(flatten)]
    solana: TestLedger,
}

pub async fn run(args: Args) -> Result<()> {
    tokio::select! {
        ended = keep_running(&args) => ended,
        () = process::interrupted()? => Ok(()),
    }
}

async fn keep_running(args: &Args) -> Result<()> {
    let page = serve::listen(&args.page).await?;
    let layout = if args.folder.join("network.toml").exists() {
        eprintln!("Carrying on in {}. Delete it to start afresh.", args.folder.display());
        Layout::read(&args.folder)?
    } else {
        lay_out(args).await?
    };
    // Or we would take the first one's nodes for ours, and say that all is ready.
    let lock = File::open(layout.network_file())?;
    let shown = args.folder.display();
    ensure!(
        lock.try_lock().is_ok(),
        "{shown} is running already: use it, or give another --folder"
    );
    eprintln!("Starting {} processes...", layout.nodes.len());
    let fleet = Fleet::spawn(layout, Launch::this_program()?)?;
    tokio::select! {
        ready = fleet.ready() => ready?,
        Err(error) = try_join_all(fleet.nodes().iter().map(|it| adopt_if_moved(&fleet, it))) => {
            return Err(error.context(format!("{shown} cannot carry on. Delete it to start afresh")));
        }
    }
    println!("{}", welcome(&fleet, &args.folder, page.local_addr()?));
    tokio::spawn(meterline_monitor::serve_page(page, fleet.network().clone(), pending()));
    // Killing a node to see what happens is half the point, so that ends nothing.
    while fleet.nodes().iter().any(|node| node.pid().is_some()) {
        tokio::time::sleep(Duration::from_millis(500)).await;
        for node in fleet.nodes() {
            if let Err(error) = node.crashed() {
                node.kill();
                let (command, config) = (node.subcommand().join(" "), node.config.display());
                eprintln!("{error}\nTo bring it back: {} {command} {config}", program());
            }
        }
    }
    bail!("every node has exited")
}

/// The cluster's nodes all live in one folder. So on another machine, none is older than the others.
async fn adopt_if_moved(fleet: &Fleet, node: &Node) -> Result<()> {
    loop {
        tokio::time::sleep(Duration::from_millis(250)).await;
        // Its peers' adoption may end its wait at any moment, and a refusal then means nothing.
        if fleet.awaits_operator(node.id).await
            && let Err(error) = member::adopt_moved(node.id.group, &node.config).await
            && fleet.awaits_operator(node.id).await
        {
            return Err(error).context(node.id);
        }
    }
}

async fn lay_out(args: &Args) -> Result<Layout> {
    let [payer, provider, payee, spare] = [(); 4].map(|()| keyfile::generate());
    let mut plan = Plan::local(args.hubs, args.replicas)?;
    plan.add_local_relays(args.relays.into())?;
    plan.epoch_ms = args.epoch_ms;
    plan.balances =
        vec![(payer.public(), BALANCE), (spare.public(), BALANCE), (provider.public(), FEE_MONEY)];
    plan.providers = vec![GenesisProvider { key: provider.public(), payee: payee.public() }];
    plan.hubs[0].accounts = vec![GenesisAccount {
        owner: payer.public(),
        signer: payer.public(),
        deposit: DEPOSIT,
        pairs: plan.terms.opening_pairs,
    }];
    let wallet = keyfile::generate();
    let layout = match args.solana.prepare(&wallet).await? {
        None => plan.write(&args.folder).await?,
        Some(solana) => {
            Solana::fill_in(&mut plan.terms, |_| false);
            let layout =
                solana.found(plan, &args.folder, &[payer.clone(), provider.clone()]).await?;
            let file = args.folder.join("wallet.key");
            keyfile::write(&file, &wallet)?;
            println!("The program is {}. {} has SOL and tokens.", solana.address(), file.display());
            layout
        }
    };
    let names = ["payer.key", "provider.key", "payee.key", "spare.key"];
    for (name, key) in names.into_iter().zip([payer, provider, payee, spare]) {
        keyfile::write(&args.folder.join(name), &key)?;
    }
    Ok(layout)
}

fn welcome(fleet: &Fleet, folder: &Path, page: SocketAddr) -> String {
    let (program, shown) = (program(), folder.display());
    let (balance, deposit) = (units(BALANCE), units(DEPOSIT));
    let node = |node: &Node| {
        format!("  {:<11} pid {:<8} {shown}/{}/log\n", node.id, node.pid().unwrap_or(0), node.id)
    };
    let nodes: String = fleet.nodes().iter().map(node).collect();
    let export = if folder == Path::new(FOLDER) {
        String::new()
    } else {
        format!("  export METERLINE_NETWORK={shown}/network.toml\n")
    };
    format!(
        "{nodes}
  {shown}/payer.key      began with {balance}, and {deposit} more in account 0/0
  {shown}/provider.key   is the hot key of provider 0, with money for fees
  {shown}/payee.key      is paid what provider 0 earns
  {shown}/spare.key      began with {balance}, and no account
  {shown}/cold-keys/     holds the keys of the ledger's admin and the hubs' owners

The status page is at http://{page}

{} Ctrl-C stops it. In another terminal, try:

{export}  {program} pay 250 --to 0 --key {shown}/payer.key --provider-key {shown}/provider.key
  {program} claim --wait --key {shown}/provider.key
  {program} status
",
        style("Ready.").green().bold()
    )
}

/// As the user ran it, so that the commands we print can be pasted.
fn program() -> String {
    std::env::args().next().unwrap_or_else(|| "meterline".into())
}
