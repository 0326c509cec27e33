//! A ledger on Solana: deploying it, and moving tokens into it and out of it.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use meterline_client::Client;
use meterline_cluster::{FleetFile, Plan, Solana, Written};
use meterline_host::keyfile;
use meterline_mirror::solana::{
    Address, Commitment::Confirmed, Head, Http, Rpc, Seed, TokenAccount, Wallet, token_account_of,
};
use meterline_protocol::{Amount, PublicKey, SecretKey, ledger::Action};
use serde_json::json;

use super::{KeyFile, positive};
use crate::{
    Whereabouts, fleet,
    report::{Report, Unfinished, grouped, units},
};

/// A thousand SOL, and a million tokens.
const TEST_LAMPORTS: u64 = 1_000_000_000_000;
pub const TEST_SUPPLY: Amount = Amount(1_000_000_000_000);

#[derive(clap::Args)]
pub struct Args {
    /// A Solana RPC node on this machine. `deploy` gives the mirrors all that you list
    #[arg(long, global = true, value_name = "URL", env = "METERLINE_RPC", value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:8899")]
    rpc: Vec<String>,
    /// The key that holds your SOL and tokens, such as ~/.config/solana/id.json
    #[arg(long, global = true, value_name = "FILE", env = "METERLINE_WALLET")]
    wallet: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Give the wallet test SOL and a million of a new token, and print that token's mint
    TestToken,
    /// Deploy the program, found a fleet's ledger in it, and make a folder for each node
    ///
    /// This takes the place of `fleet write`. Each of the file's ledger sites gets a mirror with 10
    /// SOL. The wallet pays for all of it, provides the file's money, and may upgrade the program.
    /// If it is interrupted, run it again.
    Deploy(Deploy),
    /// Move tokens from the wallet to a key's balance on the ledger
    Fund {
        #[arg(value_parser = positive)]
        amount: Amount,
        /// The key that gets it, in hex or as a Solana address [default: the wallet's]
        #[arg(long, value_name = "PUBLIC_KEY", value_parser = address)]
        to: Option<Address>,
        #[command(flatten)]
        program: Program,
    },
    /// Pay a key's balance out to a wallet's token account, which is opened if need be
    CashOut {
        /// How much to pay out [default: all that the fee leaves]
        #[arg(value_parser = positive)]
        amount: Option<Amount>,
        /// The wallet that gets it [default: yours]
        #[arg(long, value_name = "ADDRESS", value_parser = address)]
        to: Option<Address>,
        /// That wallet has no key, and a program spends from it, as with a multisig
        #[arg(long, requires = "to")]
        off_curve: bool,
        #[command(flatten)]
        key: KeyFile,
        #[command(flatten)]
        program: Program,
    },
    /// Show the wallet's address, SOL and tokens, and what the ledger's vault holds
    Balance(Program),
}

#[derive(clap::Args)]
struct Program {
    /// The address of the ledger's program, as `deploy` printed it
    #[arg(long, value_name = "ADDRESS", env = "METERLINE_PROGRAM")]
    program: Address,
}

#[derive(clap::Args)]
struct Deploy {
    /// The fleet file. deploy/fleet.toml is an example
    file: PathBuf,
    folder: PathBuf,
    /// The SPL token that the ledger is to hold
    #[arg(long, value_name = "ADDRESS")]
    mint: Address,
    /// The file of a key that the fleet file names as the admin, a validator or a provider. Give
    /// this once for each
    #[arg(long = "signer", value_name = "FILE")]
    signers: Vec<PathBuf>,
    #[command(flatten)]
    build: Build,
}

#[derive(clap::Args)]
struct Build {
    /// The program for Solana, as solana/build makes it
    #[arg(long, value_name = "FILE", default_value = "target/solana/meterline.so")]
    code: PathBuf,
    /// How many of Solana's slots make one block of the ledger. They must take at least 2 s
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    slots_per_block: u32,
}

/// The options of the commands that make a local cluster.
#[derive(clap::Args)]
pub struct TestLedger {
    /// Settle in a new test token, on the local Solana node at this URL, and not on the mock
    #[arg(long, value_name = "URL")]
    solana: Option<String>,
    #[command(flatten)]
    build: Build,
}

impl TestLedger {
    /// Gives `key` SOL and a new token, unless the mock is wanted.
    pub async fn prepare(&self, key: &SecretKey) -> Result<Option<Solana>> {
        let Some(url) = &self.solana else { return Ok(None) };
        let wallet = Wallet::new(Http::local(url)?, key.clone());
        let mint = test_token(&wallet).await?;
        self.build.on(wallet, vec![url.clone()], mint).map(Some)
    }
}

impl Build {
    fn on(&self, wallet: Wallet, rpc: Vec<String>, mint: Address) -> Result<Solana> {
        let code = fs::read(&self.code)
            .with_context(|| format!("cannot read {}: run solana/build", self.code.display()))?;
        let (seed, slots_per_height) = (keyfile::generate(), self.slots_per_block);
        Ok(Solana { wallet, rpc, code, seed, mint, slots_per_height })
    }
}

impl Args {
    pub async fn run(self, network: &Whereabouts) -> Result<Report> {
        let key = keyfile::read(&self.wallet.context("give --wallet, the file of your key")?)?;
        let wallet = Wallet::new(Http::local(&self.rpc[0])?, key);
        match self.command {
            Command::TestToken => {
                let mint = test_token(&wallet).await?.to_string();
                Ok(Report::new(&mint, json!({ "mint": mint })))
            }
            Command::Deploy(deploy) => deploy.run(wallet, self.rpc).await,
            Command::Fund { amount, to, program } => {
                let to = PublicKey(to.unwrap_or(wallet.address()).0);
                program.fund(&network.client()?, &wallet, to, amount).await
            }
            Command::CashOut { amount, to, off_curve, key, program } => {
                let (client, to) = (network.client()?, to.unwrap_or(wallet.address()));
                ensure!(
                    off_curve || to.is_on_curve(),
                    "{to} is no wallet with a key: for a token account, give the wallet that owns \
                     it. If a program spends from it, add --off-curve"
                );
                let mint = program.head(&client, &wallet).await?.mint;
                let account = open_token_account(&wallet, to, mint).await?;
                let amount = cash_out(&client, &key.read()?, account, amount).await?;
                let text = format!("Paid {} to {to}, in token account {account}.", units(amount));
                Ok(Report::new(text, json!({ "amount": amount, "account": account.to_string() })))
            }
            Command::Balance(program) => program.balance(&wallet).await,
        }
    }
}

impl Deploy {
    async fn run(self, wallet: Wallet, rpc: Vec<String>) -> Result<Report> {
        let solana = self.build.on(wallet, rpc, self.mint)?.resuming(&self.folder)?;
        let keys: Vec<_> =
            self.signers.iter().map(|it| keyfile::read(it)).collect::<Result<_, _>>()?;
        let found = async |mut plan: Plan, folder: &Path| {
            let text = FleetFile::read(&self.file)?;
            Solana::fill_in(&mut plan.terms, |term| text.sets_term(term));
            let layout = solana.found(plan, folder, &keys).await?;
            Ok(Written::Rest(layout.nodes.clone(), Box::new(layout)))
        };
        let nodes = fleet::write(&self.file, &self.folder, found).await?;
        let folder = |node| format!("{}/{node}", self.folder.display());
        let (folders, program) = (Vec::from_iter(nodes.iter().map(folder)), solana.address());
        Ok(Report::new(
            format!("{}\nThe program is {program}.", folders.join("\n")),
            json!({ "program": program.to_string(), "folders": folders }),
        ))
    }
}

impl Program {
    /// Fails unless the network file's mirrors follow this program. Its own word is worth nothing, since
    /// any program can copy a ledger's id.
    async fn head(&self, client: &Client, wallet: &Wallet) -> Result<Head> {
        let ledger = client.ledger();
        let program = ledger.program().await?.context("the network's ledger is not on Solana")?;
        let (real, given) = (Address(program), self.program);
        ensure!(real == given, "the network's program is {real}, and not {given}: check --program");
        let (_, head) = wallet.rpc.head(self.program, Confirmed).await?;
        let (held, wanted) = (head.ledger, ledger.id());
        ensure!(held == wanted, "the program holds ledger {held}, and not {wanted}: check --rpc");
        Ok(head)
    }

    async fn fund(
        &self,
        client: &Client,
        wallet: &Wallet,
        to: PublicKey,
        amount: Amount,
    ) -> Result<Report> {
        let head = self.head(client, wallet).await?;
        check_is_wallet(wallet, Address(to.0)).await?;
        let landed = wallet.send(&[wallet.fund(self.program, head.mint, to, amount)], &[]).await?;
        let is_final = async {
            client.ledger().reach(head.height_at(landed.slot)).await?;
            anyhow::Ok(wallet.check_final(&landed).await?)
        };
        let advice =
            "the tokens are in a block that is not known to be final: look before repeating";
        is_final.await.context(Unfinished(advice))?;
        let text = format!("Moved {} to the balance of {to}.", units(amount));
        Ok(Report::new(text, json!({ "amount": amount, "to": to })))
    }

    async fn balance(&self, wallet: &Wallet) -> Result<Report> {
        let (address, (_, head)) =
            (wallet.address(), wallet.rpc.head(self.program, Confirmed).await?);
        let lamports = wallet.rpc.lamports(address).await?;
        let tokens = wallet.rpc.tokens(token_account_of(address, head.mint)).await?;
        let vault = wallet.rpc.tokens(Seed::Vault.address(&self.program)).await?;
        Ok(Report::new(
            format!(
                "{address} has {} lamports, and {} units of token {}. The vault holds {}.",
                grouped(lamports),
                units(tokens),
                head.mint,
                units(vault)
            ),
            json!({
                "address": address.to_string(), "mint": head.mint.to_string(),
                "lamports": lamports, "tokens": tokens, "vault": vault,
            }),
        ))
    }
}

async fn test_token(wallet: &Wallet) -> Result<Address> {
    wallet.airdrop(TEST_LAMPORTS).await?;
    Ok(wallet.make_token(TEST_SUPPLY).await?)
}

async fn check_is_wallet(wallet: &Wallet, to: Address) -> Result<()> {
    let is_wallet = wallet.rpc.is_wallet(to).await?;
    ensure!(is_wallet, "{to} is no wallet: for a token account, give the wallet that owns it");
    Ok(())
}

/// Returns the token account of `owner`, once it is known to take tokens.
pub async fn open_token_account(wallet: &Wallet, owner: Address, mint: Address) -> Result<Address> {
    check_is_wallet(wallet, owner).await?;
    let address = token_account_of(owner, mint);
    match wallet.rpc.token_account(address).await? {
        Some(TokenAccount { authority, is_usable, .. }) => {
            ensure!(authority == owner, "token account {address} was handed to {authority}");
            ensure!(is_usable, "token account {address} is frozen");
        }
        None => wallet.open_token_account(owner, mint).await?,
    }
    Ok(address)
}

/// Pays `amount`, or else all that it can, to a token account. Returns how much that was.
pub async fn cash_out(
    client: &Client,
    key: &SecretKey,
    to: Address,
    amount: Option<Amount>,
) -> Result<Amount> {
    let balance = client.ledger().balance(key.public()).await?;
    let amount = amount.unwrap_or(balance.saturating_sub(client.terms().await?.fee));
    ensure!(
        amount > Amount::ZERO,
        "the balance of {} leaves nothing after the fee",
        units(balance)
    );
    client.ledger().execute(key, Action::CashOut { to: to.0, amount }).await?;
    Ok(amount)
}

fn address(text: &str) -> Result<Address, &'static str> {
    let key = text.parse().ok().map(|key: PublicKey| Address(key.0));
    key.or(text.parse().ok()).ok_or("write a Solana address, or 64 hex digits")
}
