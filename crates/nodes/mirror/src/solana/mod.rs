//! A small client of Solana: its RPC calls, its transactions' bytes, and a wallet.

mod http;
mod instructions;
mod slots;
mod wallet;
pub mod wire;

use async_trait::async_trait;
use meterline_protocol::{Amount, SecretKey, Signature};
pub use meterline_solana_layout::{Address, Call, Head, Seed, Setup};

pub use self::{
    http::Http,
    instructions::{TokenAccount, token_account_of},
    slots::{await_finalized, slot_time},
    wallet::Wallet,
};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The call may have taken effect.
    #[error("the Solana node gave no usable answer: {0}")]
    NoAnswer(String),
    #[error("Solana refuses: {0}")]
    Refused(String),
    #[error("{0}: the program is not audited, so it runs only on a local test network")]
    NotLocal(String),
    #[error("too many of its sender's transactions are on their way, or have wasted a fee")]
    NoCredit,
    /// It was sent, and the node then fell silent.
    #[error("Solana transaction {0} may have been executed, or may yet be: look before repeating")]
    Undecided(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Commitment {
    Confirmed,
    Finalized,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Account {
    pub owner: Address,
    pub lamports: u64,
    pub data: Vec<u8>,
}

/// A transaction in an address's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed {
    pub signature: Signature,
    pub slot: u64,
    pub has_failed: bool,
}

/// A transaction that is in a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Landed {
    pub signature: Signature,
    pub slot: u64,
    /// Solana's date of that slot, if the node has it.
    pub unix_s: Option<u32>,
    pub bytes: Vec<u8>,
    pub failure: Option<String>,
    /// Its return data, and the program that gave it.
    pub returned: Option<(Address, Vec<u8>)>,
}

/// One RPC node. It may fail, lag, repeat itself and leave things out. A quorum must invent nothing.
/// Every call ends within a few seconds.
#[async_trait]
pub trait Rpc: Send + Sync {
    /// It fails if the node knows that it is behind its network.
    async fn finalized_slot(&self) -> Result<u64>;
    /// The slot at which the account was read, and the account.
    async fn account(&self, address: Address, at: Commitment) -> Result<(u64, Option<Account>)>;
    /// The transactions that name `address`, by falling slot. Some may not be final yet.
    async fn history(
        &self,
        address: Address,
        before: Option<Signature>,
        limit: usize,
    ) -> Result<Vec<Listed>>;
    async fn transaction(&self, signature: Signature, at: Commitment) -> Result<Option<Landed>>;
    async fn blockhash(&self) -> Result<[u8; 32]>;
    /// Sends a transaction on, if it succeeds in a simulation. It may still never land.
    async fn send(&self, transaction: &[u8]) -> Result<()>;
    /// All of the program's accounts, as of one finalized slot.
    async fn accounts(&self, program: Address) -> Result<Vec<(Address, Account)>>;
    /// The program's marks and pairs whose rent `payer` has paid.
    async fn rented(&self, program: Address, payer: Address) -> Result<Vec<(Address, Account)>>;

    /// The program's head, and the slot at which it was read.
    async fn head(&self, program: Address, at: Commitment) -> Result<(u64, Head)> {
        let (slot, account) = self.account(Seed::Head.address(&program), at).await?;
        let head = account.filter(|it| it.owner == program).and_then(|it| Head::read(&it.data));
        Ok((slot, head.ok_or_else(|| Error::Refused(format!("program {program} has no ledger")))?))
    }

    /// Whether anyone can spend what is paid to `address`. Nobody can for a token account, a mint, a
    /// program, or a derived address that is not in use, such as a token account that is not open.
    async fn is_wallet(&self, address: Address) -> Result<bool> {
        let (_, account) = self.account(address, Commitment::Confirmed).await?;
        Ok(account.map_or(address.is_on_curve(), |it| it.owner == Address::SYSTEM_PROGRAM))
    }

    async fn lamports(&self, wallet: Address) -> Result<u64> {
        Ok(self.account(wallet, Commitment::Confirmed).await?.1.map_or(0, |it| it.lamports))
    }

    async fn tokens(&self, token_account: Address) -> Result<Amount> {
        Ok(self.token_account(token_account).await?.map_or(Amount::ZERO, |it| it.amount))
    }

    /// `None` unless there is a token account at this address.
    async fn token_account(&self, address: Address) -> Result<Option<TokenAccount>> {
        Ok(self.account(address, Commitment::Confirmed).await?.1.and_then(TokenAccount::read))
    }
}

pub fn address_of(key: &SecretKey) -> Address {
    Address(key.public().0)
}

/// A signature as Solana writes it, which is how it names a transaction.
fn signature_text(signature: Signature) -> String {
    bs58::encode(signature.0).into_string()
}
