//! A fleet whose ledger is a program on Solana. Each of the plan's ledger sites gets a mirror.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use meterline_host::keyfile;
use meterline_mirror::{
    Founder,
    solana::{Address, Head, Rpc, Setup, Wallet, address_of, token_account_of},
};
use meterline_protocol::{
    Amount, Hash, SecretKey,
    ledger::{BLOCK_INTERVAL, Terms},
};
use toml::toml;

use crate::{
    Founding, Group, Layout, NodeId, Plan,
    founding::{bound, merge, write_synced},
    layout::{DATA, GENESIS, MIRROR_CONFIG, WALLET},
    unfinished::{self, Unfinished},
};

/// Ten SOL. A mirror lends about a thousandth of one to each transaction, for six minutes.
const MIRROR_LAMPORTS: u64 = 10_000_000_000;
/// It covers the rent of a provider's accounts, in a dollar's millionths and with SOL at $100.
const REGISTRATION_FEE: Amount = Amount(250_000);
/// Twelve hours, since a transaction presents only one receipt.
const BACKLOG: u32 = 21_600;

/// Where and how a ledger is to be deployed.
pub struct Solana {
    /// It pays for everything, provides the plan's money, and may upgrade the program.
    pub wallet: Wallet,
    /// The URLs of the RPC nodes that the mirrors are to follow.
    pub rpc: Vec<String>,
    pub code: Vec<u8>,
    /// Every key that is made follows from this one.
    pub seed: SecretKey,
    pub mint: Address,
    pub slots_per_height: u32,
}

impl Solana {
    /// Gives Solana's default to each term that `is_chosen` does not name.
    pub fn fill_in(terms: &mut Terms, is_chosen: impl Fn(&str) -> bool) {
        if !is_chosen("registration_fee") {
            terms.registration_fee = REGISTRATION_FEE;
        }
        if !is_chosen("backlog") {
            terms.backlog = BACKLOG;
        }
    }

    /// Takes the seed of the deployment into `folder`, if that has not finished.
    pub fn resuming(self, folder: &Path) -> Result<Self> {
        Ok(Self { seed: unfinished::seed(folder)?.unwrap_or(self.seed), ..self })
    }

    pub fn address(&self) -> Address {
        address_of(&self.program())
    }

    fn key(&self, name: &str) -> SecretKey {
        unfinished::derive(&self.seed, name)
    }

    /// The key of the program's address. It has no power once the ledger is founded. Other code or
    /// options give another ledger, which a folder that was begun refuses.
    fn program(&self) -> SecretKey {
        let code = Hash::of(&[&self.code]);
        self.key(&format!("program {code} {} {}", self.mint, self.slots_per_height))
    }

    /// As [`Plan::write`], and then deploys the program and founds the ledger. `keys` are those
    /// that the plan only names, and that must sign: see [`Founder::new`]. With the same seed, it
    /// can be repeated until it succeeds.
    pub async fn found(&self, plan: Plan, folder: &Path, keys: &[SecretKey]) -> Result<Layout> {
        let &Self { ref wallet, mint, slots_per_height, .. } = self;
        let mut founding = plan.with_keys(|name| self.key(name))?;
        let (admin, terms) = (founding.genesis.admin, founding.genesis.terms);
        let cluster = wallet.rpc.genesis().await?;
        let setup = Setup { cluster, mint, admin, terms, slots_per_height };
        founding.network.ledger = Head::new(&self.address(), &setup, 0).ledger;
        let keys = Vec::from_iter(founding.operators().chain(keys));
        let founder = Founder::new(&founding.genesis, &keys)?;
        let unfinished = Unfinished::open(folder)?;
        if !unfinished.is_resumed {
            self.check_tokens(founder.tokens()).await?;
            self.check_pace().await?;
        }

        // Every key is on disk before it is given anything.
        let layout = founding.lay_out(&unfinished.draft)?;
        let (mirrors, others): (Vec<NodeId>, Vec<_>) =
            layout.nodes.iter().partition(|node| node.group == Group::Ledger);
        founding.write(&layout.folder, &others).await?;
        founding.write_cold_keys(&layout.folder)?;
        let mirrors = mirrors.iter().map(|&node| self.write_mirror(&founding, &layout, node));
        let mirrors = mirrors.collect::<Result<Vec<_>>>()?;
        unfinished.publish(&self.seed)?;
        let found = async {
            if unfinished.is_resumed {
                wallet.outwait().await?;
            }
            for mirror in mirrors {
                if wallet.rpc.lamports(mirror).await? == 0 {
                    wallet.send(&[wallet.endow(mirror, MIRROR_LAMPORTS)], &[]).await?;
                }
            }
            wallet.deploy(&self.program(), &self.key("buffer"), &self.code).await?;
            founder.found(wallet, &self.program(), setup).await
        };
        found.await.context("the deployment is unfinished: repeat `solana deploy` to resume it")?;
        unfinished.finish()?;
        Layout::read(folder)
    }

    async fn check_tokens(&self, needed: Amount) -> Result<()> {
        let account = token_account_of(self.wallet.address(), self.mint);
        let held = self.wallet.rpc.tokens(account).await?;
        ensure!(
            held >= needed,
            "the fleet needs {needed} units of the token, and the wallet has {held}: lower `fee_money`"
        );
        Ok(())
    }

    /// Windows count blocks, so faster blocks could end one before a hub's lease does (R14).
    async fn check_pace(&self) -> Result<()> {
        let slot = meterline_mirror::solana::slot_time(&self.wallet.rpc).await?;
        ensure!(
            slot * self.slots_per_height >= BLOCK_INTERVAL,
            "a block must take {BLOCK_INTERVAL:?}, and a slot takes at most {} ms here: raise --slots-per-block",
            slot.as_millis() + 1
        );
        Ok(())
    }

    /// Writes a mirror's folder, and returns its wallet's address.
    fn write_mirror(&self, founding: &Founding, layout: &Layout, node: NodeId) -> Result<Address> {
        let (plan, folder) = (&founding.plan, layout.folder_of(node));
        let wallet = self.key(&format!("{node}-wallet"));
        let site = &plan.ledger[usize::from(node.replica)];
        fs::create_dir_all(folder.join(DATA))?;
        keyfile::write(&folder.join("ledger.key"), founding.ledger_key())?;
        keyfile::write(&layout.wallet_file(node), &wallet)?;
        let mut config = toml! {
            folder = DATA
            listen = (bound(plan.listen, &site.clients)?)
            admitted_listen = (bound(plan.listen_private, &site.admitted)?)
            key_file = "ledger.key"
            wallet_file = WALLET
            rpc = (self.rpc.clone())
            program = (self.address().to_string())
            ledger = (layout.network.ledger.to_string())
        };
        merge(&mut config, &plan.ledger_tuning);
        write_synced(&folder.join(MIRROR_CONFIG), toml::to_string_pretty(&config)?.as_bytes())?;
        // The mirror does not read this. It is how `Layout::read` finds the fleet's members.
        write_synced(&folder.join(GENESIS), &founding.genesis.to_bytes())?;
        Ok(address_of(&wallet))
    }
}
