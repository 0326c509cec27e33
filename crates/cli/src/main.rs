//! The `meterline` program. Results go to standard output, and all else to standard error.

/// Takes the place of the standard macro, which would end the process if the log's disk were full.
macro_rules! eprintln {
    ($($words:tt)*) => {{
        let _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($words)*)));
    }};
}

mod arguments;
mod commands;
#[cfg(feature = "devtools")]
mod demo;
mod dev;
mod fleet;
mod log;
mod memory;
mod node;
mod process;
mod proxy;
mod report;
mod runtimes;
mod serve;
mod version;

use std::{io::Write, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use meterline_client::{Client, Network};
use meterline_host::Host;

use crate::{
    commands::{
        accept, exit, keys, member, operator, overload, payer, proposals, provider, solana,
        statement, status, verify,
    },
    log::LogFormat,
    report::Report,
    runtimes::Runtimes,
};

/// Pay per request through a fleet of payment hubs. Start with `meterline demo`.
///
/// Amounts are whole units, each a millionth of the ledger's currency. The exit code is 0 for
/// success, 1 for a failure or refusal, 2 for a wrong command line, and 3 for an unknown outcome.
#[derive(Parser)]
#[command(version, long_version = version::TEXT.as_str())]
struct Cli {
    /// The file that says where the ledger is
    #[arg(long, global = true, value_name = "FILE", env = "METERLINE_NETWORK")]
    #[arg(default_value = dev::NETWORK, help_heading = "Global options")]
    network: PathBuf,
    /// How the log is written to standard error
    #[arg(long, global = true, value_name = "FORMAT", env = "METERLINE_LOG")]
    #[arg(default_value = "text", help_heading = "Global options")]
    log: LogFormat,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a ledger, validators and two hubs, pay, kill a leader, claim, and balance the books
    #[cfg(feature = "devtools")]
    Demo {
        /// Play another story instead
        #[arg(long)]
        scenario: Option<demo::Scenario>,
        #[command(flatten)]
        solana: solana::TestLedger,
    },
    /// Keep a local cluster running, with funded keys to try the other commands with
    Dev(dev::Args),
    /// Run a workload against a local cluster, check every answer, and report
    #[cfg(feature = "devtools")]
    Bench(meterline_bench::Options),
    /// Play one part of a benchmark whose nodes and generators are on separate machines
    #[cfg(feature = "devtools")]
    #[command(subcommand)]
    BenchPart(meterline_bench::Part),
    /// Turn a fleet file into each node's folder, or add hubs, validators or relays to a running fleet
    #[command(subcommand)]
    Fleet(fleet::Command),
    /// Make a key, or show one's public half
    Keys(Reported<keys::Args>),
    /// Move money on the ledger to another key
    Transfer(Reported<keys::Transfer>),
    /// Learn what became of a transaction whose outcome was unknown. It is never executed twice
    Resend(Reported<commands::resend::Args>),
    /// As a payer: open an account, or top it up
    Deposit(Reported<payer::Deposit>),
    /// As a payer: open many accounts from a file of public keys, or keep them topped up
    Accounts(Reported<commands::accounts::Args>),
    /// As a payer: sign a voucher, for its provider to accept
    Pay(Reported<payer::Pay>),
    /// As a payer: run a local proxy that pays for any HTTP client's calls, within budgets
    Proxy(proxy::Args),
    /// As a payer: list what a proxy has paid, to whom and when
    Payments(Reported<commands::payments::Args>),
    /// As a payer: let a proxy's state folder that has moved to this machine pay here
    AdoptState(Reported<proxy::AdoptState>),
    /// As a payer: take back what is unspent
    Withdraw(Reported<commands::withdraw::Args>),
    /// As a payer: get unused credit back from a provider
    Refund(Reported<commands::refund::Request>),
    /// As a payer: raise the number of providers that an account may pay
    BuyPairs(Reported<payer::BuyPairs>),
    /// As a payer: move a deposit to another hub, such as the successor of one that is closed
    Move(Reported<commands::moving::Args>),
    /// As a provider: register a key on the ledger
    Register(Reported<provider::Register>),
    /// As a provider: replace the hot key. --key is the payee's
    ReplaceKey(Reported<provider::ReplaceKey>),
    /// As a provider: let a new store take the place of one that is lost, or has stopped for good
    ForgetStore(Reported<provider::ForgetStore>),
    /// As a provider: let a store that has moved to this machine take payments here
    AdoptStore(Reported<provider::AdoptStore>),
    /// As a provider: rebuild or drop the damaged rows of a store in PostgreSQL
    RepairStore(Reported<provider::RepairStore>),
    /// As a provider: merge an earlier release's stores into one, or move a store into PostgreSQL
    MigrateStore(Reported<commands::migrate::Args>),
    /// As a provider: turn a payer's voucher into a receipt
    Accept(Reported<accept::Args>),
    /// As a provider: claim earnings from every hub
    Claim(Reported<provider::Claim>),
    /// As a provider: list the refunds that are open, or decide one that the ledger has forgotten
    Refunds(Reported<commands::refund::List>),
    /// Show or fund the float from which a provider refunds. As its payee: set the daily ceiling
    Float(Reported<commands::float::Args>),
    /// As a provider: prove what one account has paid, under a root on the ledger
    Proof(Reported<provider::Proof>),
    /// As a provider: charge for an HTTP API, from a reverse proxy in front of it
    Gate(serve::GateArgs),
    /// As a provider: settle payments for an x402 middleware
    Facilitator(serve::FacilitatorArgs),
    /// As a provider or a payer: get your money out of a hub that is dead or frozen
    Exit(Reported<exit::Args>),
    /// Reconcile what is receipted, sealed, claimable and paid, for a provider or a payer
    Statement(Reported<statement::Args>),
    /// List what a gateway has sold, by day, route, model and payer, as CSV
    Sales(Reported<commands::sales::Args>),
    /// Give a period's sales, credit, refunds, payouts and fees, reconciled with the ledger
    Books(Reported<commands::books::Args>),
    /// Check a receipt or a proof, offline
    Verify(Reported<verify::Args>),
    /// Show the ledger, the hubs and their replicas, or what one key holds
    Status(Reported<status::Args>),
    /// Show whom running nodes are throttling, and why
    Throttled(Reported<overload::ShowThrottled>),
    /// Serve a live status page of the ledger and the hubs
    Monitor(serve::MonitorArgs),
    /// Run one replica of a hub, or change or retire a hub as its owner
    #[command(subcommand)]
    Hub(HubCommand),
    /// Run a validator, or act for it on the ledger
    #[command(subcommand)]
    Validator(ValidatorCommand),
    /// Run a relay, which holds providers' connections for the hubs
    #[command(subcommand)]
    Relay(node::Relay),
    /// Found or run one replica of the mock ledger, or run a mirror of a ledger on Solana
    #[command(subcommand)]
    Ledger(LedgerCommand),
    /// Put a ledger on a local Solana network, and move tokens into it and out of it
    Solana(Reported<solana::Args>),
    #[cfg(feature = "devtools")]
    #[command(subcommand, hide = true)]
    FaultyNode(node::Faulty),
    #[cfg(feature = "devtools")]
    #[command(hide = true)]
    ShopApi(meterline_bench::ShopApi),
}

#[derive(Subcommand)]
enum HubCommand {
    #[command(flatten)]
    Node(node::Command),
    /// List, add, promote, move or remove the hub's replicas, while it serves
    Member(Reported<member::Args>),
    #[command(flatten)]
    Owner(operator::HubCommand),
}

#[derive(Subcommand)]
enum LedgerCommand {
    #[command(flatten)]
    Node(node::Ledger),
    /// List, add, promote, move or remove the mock ledger's replicas, while it serves
    Member(Reported<member::Args>),
}

#[derive(Subcommand)]
enum ValidatorCommand {
    #[command(flatten)]
    Node(node::Validator),
    /// Put the validator's addresses on the ledger, or change them
    Register(Reported<operator::RegisterValidator>),
    /// Sign a hub owner's proposal to replace a validator or to hold more pairs. This needs no network
    Approve(Reported<proposals::Approve>),
}

/// A command whose result can be printed for a person or for a program.
#[derive(clap::Args)]
struct Reported<T: clap::Args> {
    #[command(flatten)]
    args: T,
    /// Print the result, or the error, as one line of JSON
    #[arg(long, global = true)]
    json: bool,
}

impl<T: clap::Args> Reported<T> {
    async fn run(self, run: impl AsyncFnOnce(T) -> Result<Report>) -> Result<ExitCode> {
        report::print(run(self.args).await, self.json)
    }
}

fn main() -> ExitCode {
    meterline_host::abort_on_panic();
    let cli: Cli = arguments::parse();
    let serves_http =
        matches!(cli.command, Command::Gate(_) | Command::Facilitator(_) | Command::Proxy(_));
    let is_node = match cli.command {
        Command::Hub(HubCommand::Node(_))
        | Command::Validator(ValidatorCommand::Node(_))
        | Command::Relay(_)
        | Command::Ledger(LedgerCommand::Node(_)) => true,
        #[cfg(feature = "devtools")]
        Command::FaultyNode(_) => true,
        _ => false,
    };
    process::prepare(serves_http || is_node, cli.log);
    memory::keep_warm();
    let log = cli.log;
    let runtimes = match cli.command {
        Command::Gate(_) | Command::Facilitator(_) => Runtimes::with_loops(),
        Command::Proxy(_) => Runtimes::shared(),
        _ => Runtimes::single(),
    };
    let ran = runtimes.map_err(Into::into).and_then(|it| it.main.block_on(run(cli)));
    let code = ran.unwrap_or_else(|error| {
        let report = Report::of_error(&error);
        let message = report.text();
        match log {
            LogFormat::Json => tracing::error!("{message}"),
            LogFormat::Text => {
                let label = console::style("error:").for_stderr().red().bold();
                let _ = log::Lines.write_all(format!("{label} {message}\n").as_bytes());
            }
        }
        report.code()
    });
    log::finish();
    code
}

async fn run(Cli { network, command, .. }: Cli) -> Result<ExitCode> {
    let network = &Whereabouts(network);
    let done = |()| ExitCode::SUCCESS;
    match command {
        #[cfg(feature = "devtools")]
        Command::Demo { scenario, solana } => demo::run(scenario, &solana).await.map(done),
        Command::Dev(args) => dev::run(args).await.map(done),
        #[cfg(feature = "devtools")]
        Command::Bench(options) => bench(move || meterline_bench::bench(&options)).await,
        #[cfg(feature = "devtools")]
        Command::BenchPart(part) => bench(move || part.play()).await,
        #[cfg(feature = "devtools")]
        Command::ShopApi(api) => bench(move || api.serve()).await,
        Command::Fleet(command) => command.run(network).await.map(done),
        Command::Keys(it) => it.run(async |args| args.run()).await,
        Command::Transfer(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Resend(it) => it.run(async |args| args.run(network.client()).await).await,
        Command::Deposit(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Accounts(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Pay(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Proxy(args) => args.run(|| network.client()).await.map(done),
        Command::Payments(it) => it.run(async |args| args.run()).await,
        Command::AdoptState(it) => it.run(async |args| args.run()).await,
        Command::Withdraw(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Refund(it) => it.run(async |args| args.run(|| network.client()).await).await,
        Command::Refunds(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Float(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::BuyPairs(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Move(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::ReplaceKey(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Register(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::AdoptStore(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::RepairStore(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::MigrateStore(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::ForgetStore(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Accept(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Claim(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Proof(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Gate(args) => args.run().await.map(done),
        Command::Facilitator(args) => args.run(network.client()?).await.map(done),
        Command::Exit(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Sales(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Books(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Statement(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Command::Verify(it) => it.run(async |args| args.run()).await,
        Command::Status(it) => it.run(async |args| args.run(&network.read()?).await).await,
        Command::Throttled(it) => it.run(async |args| args.run().await).await,
        Command::Monitor(args) => args.run(network.read()?).await.map(done),
        Command::Hub(HubCommand::Node(command)) => command.hub(Host::os).await.map(done),
        Command::Hub(HubCommand::Member(it)) => it.run(member::Args::of_hub).await,
        Command::Hub(HubCommand::Owner(command)) => run_as_owner(command, network).await,
        Command::Validator(ValidatorCommand::Node(command)) => {
            command.run(Host::os).await.map(done)
        }
        Command::Validator(ValidatorCommand::Register(it)) => {
            it.run(async |args| args.run(&network.client()?).await).await
        }
        Command::Validator(ValidatorCommand::Approve(it)) => it.run(async |args| args.run()).await,
        Command::Relay(command) => command.run(Host::os).await.map(done),
        Command::Ledger(LedgerCommand::Node(command)) => command.run().await.map(done),
        Command::Ledger(LedgerCommand::Member(it)) => it.run(member::Args::of_ledger).await,
        Command::Solana(it) => it.run(async |args| args.run(network).await).await,
        #[cfg(feature = "devtools")]
        Command::FaultyNode(node) => node.run().await.map(done),
    }
}

async fn run_as_owner(command: operator::HubCommand, network: &Whereabouts) -> Result<ExitCode> {
    use operator::HubCommand::*;
    match command {
        SetAddresses(it) => it.run(async |args| args.run(&network.client()?).await).await,
        ProposeReplacement(it) => it.run(async |args| args.run(&network.client()?).await).await,
        ReplaceValidator(it) => {
            it.run(async |args| args.replace_validator(&network.client()?).await).await
        }
        ProposeMaxPairs(it) => it.run(async |args| args.run(&network.client()?).await).await,
        RaiseMaxPairs(it) => {
            it.run(async |args| args.raise_max_pairs(&network.client()?).await).await
        }
        PauseAccounts(it) => {
            it.run(async |args| args.pause_accounts(&network.client()?, true).await).await
        }
        ResumeAccounts(it) => {
            it.run(async |args| args.pause_accounts(&network.client()?, false).await).await
        }
        Rules(it) => it.run(async |args| args.set(&network.client()?, &[]).await).await,
        Weight(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Refuse(it) => it.run(async |args| args.refuse(&network.client()?).await).await,
        Reset(it) => it.run(async |args| args.reset(&network.client()?).await).await,
        Close(it) => it.run(async |args| args.run(&network.client()?).await).await,
        Drain(it) => it.run(async |args| args.drain(&network.client()?).await).await,
        Freeze(it) => it.run(async |args| args.freeze(&network.client()?).await).await,
        WindUp(it) => it.run(async |args| args.wind_up(&network.client()?).await).await,
    }
}

/// The benchmark starts runtimes of its own, and says whether every promise held.
#[cfg(feature = "devtools")]
async fn bench(run: impl FnOnce() -> Result<bool> + Send + 'static) -> Result<ExitCode> {
    let held = tokio::task::spawn_blocking(run).await??;
    Ok(if held { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The network file, read only by the commands that need it.
struct Whereabouts(PathBuf);

impl Whereabouts {
    fn read(&self) -> Result<Network> {
        Network::read(&self.0).context("start `meterline dev`, or give a good --network")
    }

    fn client(&self) -> Result<Client> {
        Ok(Client::connect(&self.read()?))
    }
}
