//! [`Ledger`] over the network. Each call is a small loop that asks again until it is answered.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use meterline_host::{Net, System};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, Epoch, Height, HubId, LedgerId, ProviderId, PublicKey,
    SecretKey, encode,
    feed::{Cursor, Page},
    ledger::{
        AccountInfo, AccountRecord, Action, Block, Executed, Float, Freeze, HubInfo, MAX_LIFETIME,
        MAX_TRANSACTION, PostedRoot, ProviderInfo, Rejection, Repaid, Status, Transaction,
        TransactionId, ValidatorInfo,
        wire::{
            Admitted, Finding, Goodbye, MAX_ENTRIES, MAX_LISTED_HUBS, MAX_UNANSWERED, Query, Reply,
            Request,
        },
    },
};
use tokio::sync::Semaphore;

use super::{Error, Ledger, Network, Undecided, session::Line};

/// Three times the longest failover.
const PATIENCE: Duration = Duration::from_secs(30);
/// Enough to fill the next block while the outcomes of this one are fetched, and fewer than the
/// ledger queues.
const MAX_CLAIMS: usize = 16_384;
const MAX_OTHERS: usize = 8192;
/// After a full queue, claimants come back spread over this many milliseconds.
const BACKOFF_SPREAD_MS: u64 = 1000;

/// What has become of one transaction's copies.
#[derive(Default)]
struct Tries {
    /// Those that were sent and not rejected. While there is one, only a final rejection is a failure (R3).
    open: u64,
    has_met_a_full_queue: bool,
}

/// One connection to one of the ledger's replicas at a time.
pub struct Remote {
    id: LedgerId,
    system: Arc<dyn System>,
    line: Line,
    outwaits_all: bool,
    open_line: Box<dyn Fn() -> Line + Send + Sync>,
    /// Transactions on their way. Claims are counted apart, so that a deposit waits for none.
    claims: Semaphore,
    others: Semaphore,
    /// Their requests take only part of the line, so that lookups stay prompt.
    requests: Semaphore,
}

impl Remote {
    /// Connects in the background, on the calling runtime. Calls fail once no replica has served
    /// for 30 s, and work again when one does.
    pub fn connect(net: Arc<dyn Net>, system: Arc<dyn System>, network: &Network) -> Self {
        Self::with_patience(net, system, network, PATIENCE)
    }

    /// With `Duration::MAX`, calls outwait any outage.
    pub fn with_patience(
        net: Arc<dyn Net>,
        system: Arc<dyn System>,
        network: &Network,
        patience: Duration,
    ) -> Self {
        Self::open(net, system, network, None, patience)
    }

    /// As [`Self::with_patience`], for a hub or a validator. `network` lists the ledger's
    /// addresses for admitted keys, and `key` is the hub's hot key or the validator's key. Until
    /// the ledger has admitted a hub that names this key, calls fail with `NotAdmitted`.
    pub fn connect_admitted(
        net: Arc<dyn Net>,
        system: Arc<dyn System>,
        network: &Network,
        key: &SecretKey,
        patience: Duration,
    ) -> Self {
        Self::open(net, system, network, Some(key.clone()), patience)
    }

    fn open(
        net: Arc<dyn Net>,
        system: Arc<dyn System>,
        network: &Network,
        key: Option<SecretKey>,
        patience: Duration,
    ) -> Self {
        network.addresses.iter().for_each(|address| net.prepare(address));
        let (id, network, first) = (network.ledger, network.clone(), system.random());
        let open_line =
            move || Line::open(net.clone(), network.clone(), key.clone(), first, patience);
        Self {
            id,
            line: open_line(),
            outwaits_all: patience == Duration::MAX,
            open_line: Box::new(open_line),
            system,
            claims: Semaphore::new(MAX_CLAIMS),
            others: Semaphore::new(MAX_OTHERS),
            requests: Semaphore::new(MAX_UNANSWERED / 4),
        }
    }

    async fn ask(&self, query: Query) -> Result<(Height, Finding), Error> {
        loop {
            let at_least = self.line.height().unwrap_or_default();
            match self.line.call(|id| Request::Ask { id, at_least, query }).await? {
                Reply::Found { height, finding, .. } => return Ok((height, finding)),
                Reply::NotYet { .. } => {}
                _ => return Err(Error::Nonsense),
            }
        }
    }

    fn gate(&self, action: &Action) -> &Semaphore {
        if matches!(action, Action::Claim { .. }) { &self.claims } else { &self.others }
    }

    /// Sends a transaction until it is executed or rejected.
    async fn see_through(
        &self,
        transaction: &Transaction,
        tries: &mut Tries,
    ) -> Result<Executed, Error> {
        let result = match self.offer(transaction, tries).await {
            Ok(Admitted::Executed(executed)) => Ok(executed),
            Ok(Admitted::Queued { after }) => self.await_outcome(transaction.id(), after).await,
            Err(error) => Err(error),
        };
        result.map_err(|why| match why {
            Error::Rejected(rejection) if rejection.is_final() => why,
            // The ledger cannot tell whether it executed the transaction, but we can.
            Error::Rejected(Rejection::Forgotten) if tries.open == 0 => Rejection::Expired.into(),
            _ if tries.open == 0 => why,
            _ => Error::Undecided(Box::new(Undecided { transaction: transaction.clone(), why })),
        })
    }

    async fn await_outcome(&self, id: TransactionId, queued: Height) -> Result<Executed, Error> {
        let mut after = queued;
        loop {
            self.reach(Height(after.0 + 1)).await?;
            let _turn = self.requests.acquire().await;
            after = match self.ask(Query::Outcome(id)).await? {
                (_, Finding::Outcome(Some(executed))) => return Ok(executed),
                // No queue is this long, so we were away while its block came and went.
                (height, Finding::Outcome(None)) if height.0 > queued.0 + MAX_LIFETIME => {
                    return Err(Rejection::Forgotten.into());
                }
                (height, Finding::Outcome(None)) => height,
                _ => return Err(Error::Nonsense),
            };
        }
    }

    /// Offers a transaction until the ledger admits it, or rejects it for more than a full queue.
    async fn offer(&self, transaction: &Transaction, tries: &mut Tries) -> Result<Admitted, Error> {
        loop {
            let turn = self.requests.acquire().await;
            let bytes = encode(transaction);
            if bytes.len() > MAX_TRANSACTION {
                return Err(Rejection::TooLarge.into());
            }
            let copy = |id| {
                tries.open += 1;
                Request::Submit { id, transaction: bytes.clone() }
            };
            let rejection = match self.line.call(copy).await? {
                Reply::Submitted { result: Ok(admitted), .. } => return Ok(admitted),
                Reply::Submitted { result: Err(rejection), .. } => rejection,
                _ => return Err(Error::Nonsense),
            };
            tries.open -= 1;
            if rejection != Rejection::QueueFull {
                return Err(rejection.into());
            }
            tries.has_met_a_full_queue = true;
            drop((turn, bytes));
            self.back_off().await?;
        }
    }

    async fn back_off(&self) -> Result<(), Error> {
        self.reach(Height(self.line.height().unwrap_or_default().0 + 1)).await?;
        tokio::time::sleep(Duration::from_millis(self.system.random() % BACKOFF_SPREAD_MS)).await;
        Ok(())
    }
}

/// Asks `$query`, and unwraps the kind of finding that answers it.
macro_rules! find {
    ($remote:expr, $query:expr, $kind:ident) => {
        match $remote.ask($query).await?.1 {
            Finding::$kind(found) => found,
            _ => return Err(Error::Nonsense),
        }
    };
}

/// Joins the pages of a list of accounts.
async fn all_accounts<T, F: Future<Output = Result<Vec<T>, Error>>>(
    page_after: impl Fn(Option<AccountId>) -> F,
    id: fn(&T) -> AccountId,
) -> Result<Vec<T>, Error> {
    let mut all = Vec::new();
    loop {
        let page = page_after(all.last().map(id)).await?;
        let is_last = page.len() < MAX_ENTRIES;
        all.extend(page);
        if is_last {
            return Ok(all);
        }
    }
}

#[async_trait]
impl Ledger for Remote {
    fn id(&self) -> LedgerId {
        self.id
    }

    async fn reach(&self, height: Height) -> Result<Height, Error> {
        self.line.reach(height).await
    }

    async fn submit(&self, sender: &SecretKey, mut action: Action) -> Result<Executed, Error> {
        let _place = self.gate(&action).acquire().await;
        loop {
            let transaction = self.sign(sender, action).await?;
            let mut tries = Tries::default();
            let result = self.see_through(&transaction, &mut tries).await;
            // Unless it waited for room, nobody could carry it, and a new one would fare no better.
            let is_worth_repeating = tries.has_met_a_full_queue || self.outwaits_all;
            match result {
                // It is certain never to be executed, so a new one is no repeat.
                Err(Error::Rejected(Rejection::Expired)) if is_worth_repeating => {
                    action = transaction.body.action
                }
                result => return result,
            }
        }
    }

    async fn sign(&self, sender: &SecretKey, action: Action) -> Result<Transaction, Error> {
        let expires = Height(self.reach(Height(0)).await?.0 + MAX_LIFETIME);
        Ok(Transaction::sign(sender, self.id, expires, self.system.random(), action))
    }

    async fn send(&self, transaction: &Transaction) -> Result<Executed, Error> {
        let _place = self.gate(&transaction.body.action).acquire().await;
        // The caller may have sent a copy before.
        self.see_through(transaction, &mut Tries { open: 1, ..Tries::default() }).await
    }

    async fn block(&self, height: Height) -> Result<Option<Block>, Error> {
        let mut entries = Vec::new();
        loop {
            let query = Query::Block { height, skip: entries.len() as u32 };
            let Some((header, more)) = find!(self, query, Block) else { return Ok(None) };
            let ended = more.is_empty();
            entries.extend(more);
            if ended || entries.len() >= header.transactions as usize {
                return Ok(Some(Block { header, entries }));
            }
        }
    }

    async fn feed(&self, hub: HubId, from: Cursor) -> Result<Option<Page>, Error> {
        Ok(find!(self, Query::Feed { hub, from }, Feed))
    }

    async fn balance(&self, key: PublicKey) -> Result<Amount, Error> {
        Ok(find!(self, Query::Balance(key), Balance))
    }

    async fn last_sent(&self, key: PublicKey) -> Result<Height, Error> {
        Ok(find!(self, Query::LastSent(key), LastSent))
    }

    async fn hub(&self, hub: HubId) -> Result<Option<HubInfo>, Error> {
        Ok(find!(self, Query::Hub(hub), Hub).map(|hub| *hub))
    }

    async fn hubs(&self) -> Result<Vec<HubInfo>, Error> {
        let mut hubs = Vec::new();
        while let Ok(from) = hubs.len().try_into().map(HubId) {
            let page = self.hubs_from(from).await?;
            let is_last = page.len() < MAX_LISTED_HUBS;
            hubs.extend(page);
            if is_last {
                break;
            }
        }
        Ok(hubs)
    }

    async fn hubs_from(&self, from: HubId) -> Result<Vec<HubInfo>, Error> {
        Ok(find!(self, Query::Hubs { from }, Hubs))
    }

    async fn paused_hubs(&self) -> Result<Vec<HubId>, Error> {
        // A ledger that cannot pause a hub hangs up on this query, which must fail no other call.
        let ask = |id| Request::Ask { id, at_least: Height(0), query: Query::Paused };
        match (self.open_line)().call(ask).await {
            Ok(Reply::Found { finding: Finding::Paused(hubs), .. }) => Ok(hubs),
            Ok(_) => Err(Error::Nonsense),
            Err(Error::Goodbye(Goodbye::Malformed(_))) => Ok(Vec::new()),
            Err(error) => Err(error),
        }
    }

    async fn root(&self, hub: HubId, epoch: Epoch) -> Result<Option<PostedRoot>, Error> {
        Ok(find!(self, Query::Root { hub, epoch }, Root))
    }

    async fn account(&self, account: AccountId) -> Result<Option<AccountInfo>, Error> {
        Ok(find!(self, Query::Account(account), Account))
    }

    async fn accounts_of(&self, owner: PublicKey) -> Result<Vec<AccountInfo>, Error> {
        let page =
            |after| async move { Ok(find!(self, Query::AccountsOf { owner, after }, Accounts)) };
        all_accounts(page, |last| last.id).await
    }

    async fn record(&self, account: AccountId) -> Result<Option<AccountRecord>, Error> {
        Ok(find!(self, Query::Record(account), Record).map(|record| *record))
    }

    async fn records_of(&self, owner: PublicKey) -> Result<Vec<AccountRecord>, Error> {
        let page =
            |after| async move { Ok(find!(self, Query::RecordsOf { owner, after }, Records)) };
        all_accounts(page, |last| last.info.id).await
    }

    async fn provider(&self, provider: ProviderId) -> Result<Option<ProviderInfo>, Error> {
        Ok(find!(self, Query::Provider(provider), Provider))
    }

    async fn provider_of(&self, key: PublicKey) -> Result<Option<ProviderInfo>, Error> {
        Ok(find!(self, Query::ProviderOf(key), Provider))
    }

    async fn freeze(&self, hub: HubId) -> Result<Option<Freeze>, Error> {
        Ok(find!(self, Query::Freeze(hub), Freeze).map(|freeze| *freeze))
    }

    async fn validator(&self, key: PublicKey) -> Result<Option<ValidatorInfo>, Error> {
        Ok(find!(self, Query::Validator(key), Validator))
    }

    async fn recovered(&self, hub: HubId, provider: ProviderId) -> Result<Amount, Error> {
        Ok(find!(self, Query::Recovered { hub, provider }, Recovered))
    }

    async fn presented(
        &self,
        account: AccountId,
        provider: ProviderId,
    ) -> Result<Option<Amount>, Error> {
        Ok(find!(self, Query::Presented { account, provider }, Presented))
    }

    async fn reserved(
        &self,
        hub: HubId,
        provider: ProviderId,
    ) -> Result<Vec<(AccountId, Amount)>, Error> {
        let mut reserved = Vec::<(AccountId, Amount)>::new();
        loop {
            let index = AccountIndex(reserved.last().map_or(0, |(last, _)| last.index.0 + 1));
            let from = AccountId { hub, index };
            let page = find!(self, Query::Reserved { provider, from }, Reserved);
            let is_last = page.len() < MAX_ENTRIES;
            reserved.extend(page);
            if is_last {
                return Ok(reserved);
            }
        }
    }

    async fn repaid(&self, provider: ProviderId, signer: PublicKey) -> Result<Vec<Repaid>, Error> {
        Ok(find!(self, Query::Repaid { provider, signer }, Repaid))
    }

    async fn refunded(&self, provider: ProviderId, account: AccountId) -> Result<Amount, Error> {
        Ok(find!(self, Query::Refunded { provider, account }, Refunded))
    }

    async fn float(&self, provider: ProviderId) -> Result<Option<Float>, Error> {
        Ok(find!(self, Query::Float(provider), Float))
    }

    async fn move_requests(&self, account: AccountId) -> Result<u64, Error> {
        Ok(find!(self, Query::MoveRequests(account), MoveRequests))
    }

    async fn first_provider_of(&self, key: PublicKey) -> Result<Option<ProviderId>, Error> {
        match self.ask(Query::FirstProviderOf(key)).await?.1 {
            Finding::FirstProvider(first) => Ok(first),
            Finding::NoHistory => Err(Error::NoHistory),
            _ => Err(Error::Nonsense),
        }
    }

    async fn program(&self) -> Result<Option<[u8; 32]>, Error> {
        Ok(find!(self, Query::Program, Program))
    }

    async fn repay_rent(&self, provider: ProviderId, account: AccountId) -> Result<Amount, Error> {
        Ok(find!(self, Query::RepayRent { provider, account }, Rent))
    }

    async fn status(&self) -> Result<Status, Error> {
        match self.line.call(|id| Request::Status { id }).await? {
            Reply::Status { status, .. } => Ok(status),
            _ => Err(Error::Nonsense),
        }
    }
}
