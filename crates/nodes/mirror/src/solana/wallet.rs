//! What commands do on Solana themselves, without a mirror: deploy, fund, and make test money.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use meterline_host::{Os, System, keyfile};
use meterline_protocol::{Amount, PublicKey, SecretKey};
use meterline_solana_layout::AccountMeta;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Address, Call,
    Commitment::{Confirmed, Finalized},
    Error, Head, Http, Landed, Result, Rpc, address_of, await_finalized,
    instructions::{self, BUFFER_BYTES, LOADER, MINT_BYTES, PROGRAM_BYTES},
    signature_text, token_account_of, wire,
};

/// Longer than a blockhash lasts.
const PATIENCE: Duration = Duration::from_secs(120);
/// A blockhash lasts 150 blocks, and some slots have none.
const BLOCKHASH_SLOTS: u64 = 200;
const POLL: Duration = Duration::from_millis(100);
const RESEND: Duration = Duration::from_secs(2);
/// The loader reads no instruction of over 1,232 bytes, and a transaction holds three such.
const WRITE_BYTES: usize = 1200;
const WRITES_TOGETHER: usize = 3;
const UPLOADS_AT_ONCE: usize = 16;

/// A key that pays for transactions, and a node to send them to.
pub struct Wallet {
    pub rpc: Http,
    key: SecretKey,
}

impl Wallet {
    pub fn new(rpc: Http, key: SecretKey) -> Self {
        Self { rpc, key }
    }

    pub fn address(&self) -> Address {
        address_of(&self.key)
    }

    /// Sees a transaction into a confirmed block. It is signed only once, so it cannot land twice.
    /// After any error but [`Error::Undecided`], it has had no effect and will have none.
    pub async fn send(&self, calls: &[Call], cosigners: &[&SecretKey]) -> Result<Landed> {
        let keys = [&[&self.key], cosigners].concat();
        let signed = wire::sign(calls, &keys, self.rpc.blockhash().await?);
        self.rpc.simulate(&signed.bytes).await?;
        let mut sent = None::<Instant>;
        let has_landed = async || {
            if sent.is_none_or(|it| it.elapsed() > RESEND) {
                // Anything on the way may repeat a request, so even the first refusal may be of a copy.
                let _ = self.rpc.send(&signed.bytes).await;
                sent = Some(Instant::now());
            }
            self.rpc.transaction(signed.signature, Confirmed).await.ok()?
        };
        match poll(has_landed).await {
            None => Err(Error::Undecided(signature_text(signed.signature))),
            Some(Landed { failure: Some(why), .. }) => Err(Error::Refused(why)),
            Some(landed) => Ok(landed),
        }
    }

    /// Once its slot is final, checks that a confirmed transaction was not lost with a fork.
    pub async fn check_final(&self, &Landed { signature, .. }: &Landed) -> Result<()> {
        let found = poll(async || self.rpc.transaction(signature, Finalized).await.ok()?).await;
        let succeeded = found.filter(|landed| landed.failure.is_none());
        succeeded.map(drop).ok_or_else(|| Error::Undecided(signature_text(signature)))
    }

    /// Waits until the ledger's block that has `slot` is final.
    pub async fn await_block(&self, head: &Head, slot: u64) -> Result<()> {
        await_finalized(&self.rpc, |last| head.height_at(last + 1) > head.height_at(slot)).await
    }

    /// Moves tokens from this wallet into the vault, for the balance of `to`.
    pub fn fund(&self, program: Address, mint: Address, to: PublicKey, amount: Amount) -> Call {
        let from = token_account_of(self.address(), mint);
        let mut call = Call::fund(program, self.address(), from, to, amount);
        // Without this, two equal fundings under one blockhash would be one transaction.
        let address = Address(std::array::from_fn(|_| Os.random() as u8));
        call.accounts.push(AccountMeta { address, is_signer: false, is_writable: false });
        call
    }

    /// Gives SOL to another wallet.
    pub fn endow(&self, to: Address, lamports: u64) -> Call {
        instructions::transfer(self.address(), to, lamports)
    }

    /// Waits until whatever was signed before is final, or can never land.
    pub async fn outwait(&self) -> Result<()> {
        let (now, _) = self.rpc.account(self.address(), Confirmed).await?;
        await_finalized(&self.rpc, |last| last > now + BLOCKHASH_SLOTS).await
    }

    /// Deploys `code` at the address of `program`, unless it is there. This wallet may upgrade it.
    /// The code is first uploaded to `buffer_key`'s account, as far as that lacks it.
    pub async fn deploy(
        &self,
        program: &SecretKey,
        buffer_key: &SecretKey,
        code: &[u8],
    ) -> Result<()> {
        let (me, buffer) = (self.address(), address_of(buffer_key));
        let loaded = async |address| {
            let (_, account) = self.rpc.account(address, Confirmed).await?;
            Ok(account.filter(|it| it.owner == LOADER).map_or(Vec::new(), |it| it.data))
        };
        if !loaded(address_of(program)).await?.is_empty() {
            return Ok(());
        }
        let uploaded = loaded(buffer).await?;
        if uploaded.is_empty() {
            let create = self.create(buffer, BUFFER_BYTES + code.len(), LOADER).await?;
            self.send(&[create, instructions::initialize_buffer(buffer, me)], &[buffer_key])
                .await?;
        }
        let has = |at, part| {
            uploaded.get(BUFFER_BYTES + at..).is_some_and(|it: &[u8]| it.starts_with(part))
        };
        let parts = (0..).step_by(WRITE_BYTES).zip(code.chunks(WRITE_BYTES));
        let parts = parts.filter(|&(at, part): &(usize, _)| !has(at, part));
        let writes = parts.map(|(at, part)| instructions::write_buffer(buffer, me, at, part));
        let upload = async |writes: &[Call]| self.send(writes, &[]).await.map(drop);
        let writes = Vec::from_iter(writes);
        let uploads = stream::iter(writes.chunks(WRITES_TOGETHER)).map(Ok);
        uploads.try_for_each_concurrent(UPLOADS_AT_ONCE, upload).await?;
        let create = self.create(address_of(program), PROGRAM_BYTES, LOADER).await?;
        let deploy = instructions::deploy(me, address_of(program), buffer, code.len());
        let Landed { slot, .. } = self.send(&[create, deploy], &[program]).await?;
        // A program can be called from the next slot on.
        let is_later =
            async || (self.rpc.account(me, Confirmed).await.ok()?.0 > slot).then_some(());
        poll(is_later).await.ok_or_else(|| Error::NoAnswer("it makes no blocks".into()))
    }

    /// Asks a test network for SOL.
    pub async fn airdrop(&self, lamports: u64) -> Result<()> {
        let (me, before) = (self.address(), self.rpc.lamports(self.address()).await?);
        self.rpc.call("requestAirdrop", json!([me.to_string(), lamports]), |_| Some(())).await?;
        let has_come = async || (self.rpc.lamports(me).await.ok()? > before).then_some(());
        poll(has_come).await.ok_or_else(|| Error::NoAnswer("the airdrop did not come".into()))
    }

    /// Makes a new token, and gives this wallet `supply` of it. Returns its mint.
    pub async fn make_token(&self, supply: Amount) -> Result<Address> {
        let (me, key) = (self.address(), keyfile::generate());
        let mint = address_of(&key);
        let calls = [
            self.create(mint, MINT_BYTES, Address::TOKEN_PROGRAM).await?,
            instructions::initialize_mint(mint, me),
            instructions::open_token_account(me, me, mint),
            instructions::mint_to(mint, me, token_account_of(me, mint), supply),
        ];
        self.send(&calls, &[&key]).await.map(|_| mint)
    }

    /// Pays for the token account of `owner`, unless that exists.
    pub async fn open_token_account(&self, owner: Address, mint: Address) -> Result<()> {
        let open = instructions::open_token_account(self.address(), owner, mint);
        self.send(&[open], &[]).await.map(drop)
    }

    async fn create(&self, new: Address, bytes: usize, owner: Address) -> Result<Call> {
        let method = "getMinimumBalanceForRentExemption";
        let rent = self.rpc.call(method, json!([bytes]), Value::as_u64).await?;
        Ok(instructions::create(self.address(), new, rent, bytes, owner))
    }
}

/// Looks until something is found, or [`PATIENCE`] ends.
async fn poll<T>(mut look: impl AsyncFnMut() -> Option<T>) -> Option<T> {
    let found = async {
        loop {
            match look().await {
                Some(found) => return found,
                None => sleep(POLL).await,
            }
        }
    };
    timeout(PATIENCE, found).await.ok()
}
