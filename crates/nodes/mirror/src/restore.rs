//! Starts from the program's accounts, when no node has the history that led to them.
//!
//! The accounts hold the book, but neither the blocks nor the hubs' feeds. So questions about those
//! are left to other mirrors. And some accounts, such as balances, do not say whose they are. Each of
//! them enters the book when a query or an instruction first names it.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join_all;
use imbl::OrdSet;
use meterline_ledger::server::Copies;
use meterline_protocol::{
    AccountId, Amount, Epoch, Height, HubId, ProviderId, PublicKey,
    ledger::{
        AccountInfo, Action, ValidatorInfo,
        wire::{Finding, Query},
    },
};
use meterline_settlement::{Book, Key};
use meterline_solana_layout::{
    Address, Head, Place, Seed,
    data::{self, Table},
};

use crate::{
    quorum::agreed,
    rent::rent_of,
    replay::{Finished, constants},
    solana::Rpc,
};

type Accounts = BTreeMap<Address, Vec<u8>>;

/// What a ledger lacks that was not replayed from its founding. The default lacks nothing.
#[derive(Clone, Default)]
pub struct Restored {
    /// The first block that is known.
    pub since: Height,
    /// The program, and its accounts before that block.
    accounts: Option<Arc<(Address, Accounts)>>,
    /// Those that have entered the book.
    named: OrdSet<Address>,
}

impl Restored {
    /// Puts these accounts' rows into the book, unless they are there.
    pub fn name(&mut self, chain: &mut Copies, seeds: impl IntoIterator<Item = Seed>) {
        let Some((program, accounts)) = self.accounts.as_deref() else { return };
        for seed in seeds {
            let address = seed.address(program);
            let Some(data) = accounts.get(&address) else { continue };
            if self.named.insert(address).is_none() {
                chain.change(|chain| enter(chain.book_mut(), seed, data));
            }
        }
    }

    /// The same for all that a transaction may touch.
    pub fn name_for(&mut self, chain: &mut Copies, sender: PublicKey, action: &Action) {
        if self.accounts.is_some() {
            let seeds = chain.read(|chain| Seed::touched_by(chain.book(), sender, action));
            self.name(chain, seeds.into_iter().chain([Seed::Balance(sender)]));
        }
    }
}

impl BorshSerialize for Restored {
    fn serialize<W: std::io::Write>(&self, to: &mut W) -> std::io::Result<()> {
        let unnamed = self.accounts.as_deref().map(|(program, accounts)| {
            (program, Vec::from_iter(accounts.iter().filter(|it| !self.named.contains(it.0))))
        });
        (self.since, unnamed).serialize(to)
    }
}

impl BorshDeserialize for Restored {
    fn deserialize_reader<R: std::io::Read>(from: &mut R) -> std::io::Result<Self> {
        let (since, accounts): (_, Option<_>) = BorshDeserialize::deserialize_reader(from)?;
        Ok(Self { since, accounts: accounts.map(Arc::new), named: OrdSet::new() })
    }
}

impl Finished {
    /// `None` if the answer is in the history that it lacks.
    pub fn find(mut self, query: Query) -> Option<(Height, Finding)> {
        let seed = match query {
            Query::Feed { from, .. } if from.height < self.restored.since => return None,
            Query::FirstProviderOf(_) if self.restored.since > Height(0) => {
                return Some((self.chain.height(), Finding::NoHistory));
            }
            Query::RepayRent { provider, account } => {
                return Some((self.chain.height(), Finding::Rent(self.rent(provider, account))));
            }
            Query::Balance(key) => Some(Seed::Balance(key)),
            Query::Presented { account, provider } => Some(Seed::Pair(account, provider)),
            Query::Repaid { provider, signer } => Some(Seed::Repaid(provider, signer)),
            Query::Refunded { provider, account } => {
                let found = self.chain.read(|chain| chain.book().account(account));
                found.map(|it| Seed::Repaid(provider, it.signer))
            }
            _ => None,
        };
        self.restored.name(&mut self.chain, seed);
        let finding = self.chain.read(|chain| {
            let (book, finding) = (chain.book(), chain.find(query));
            // A pair's account is swept once its hub's window has closed.
            let may_be_swept = matches!(query, Query::Presented { account, provider }
                if finding == Finding::Presented(None)
                    && book.recovered(account.hub, provider) > Amount::ZERO
                    && book.hub(account.hub).and_then(|it| it.frozen).is_some_and(|at| at < self.restored.since)
                    && book.hub(account.hub).is_some_and(|it| it.window_closed));
            (!may_be_swept).then_some(finding)
        })?;
        Some((self.chain.height(), finding))
    }

    fn rent(mut self, provider: ProviderId, account: AccountId) -> Amount {
        let found = self.chain.read(|chain| chain.book().account(account));
        let seeds = found.map(|it| [Seed::Balance(it.owner), Seed::Repaid(provider, it.signer)]);
        self.restored.name(&mut self.chain, seeds.into_iter().flatten());
        self.chain.read(|it| rent_of(it.book(), it.book().accounts_to_repay(provider, account)))
    }

    /// Whether it is a whole block. A restore begins in the middle of one.
    pub fn is_whole(&self) -> bool {
        self.chain.height() >= self.restored.since
    }
}

/// The ledger after the program's newest instruction, if a quorum shows the same accounts.
pub async fn fetch(
    program: Address,
    ours: &Head,
    nodes: &[Arc<dyn Rpc>],
    quorum: usize,
) -> Option<Finished> {
    let reads = Vec::from_iter(nodes.iter().map(|rpc| read(&**rpc, program)));
    let (head, accounts) = agreed(join_all(reads).await.into_iter().flatten().collect(), quorum)?;
    let mut chain =
        Finished::genesis(&head).ok().filter(|_| constants(&head) == constants(ours))?.chain;
    let last = head.height_at(head.last_slot);
    chain.change(|chain| chain.skip_to(Height(last.0 - 1)));

    let counts = data::read(&accounts[&Seed::Head.address(&program)], Table::Counts);
    let [hubs, _, providers]: [u32; 3] = counts.unwrap_or_default();
    let hubs = (0..=u16::MAX).take(hubs as usize).map(HubId);
    let mut seeds = Vec::from_iter(hubs.flat_map(|id| [Seed::Hub(id), Seed::Roots(id)]));
    seeds.extend((0..providers).map(|id| Seed::Provider(ProviderId(id))));
    for data in accounts.values() {
        seeds.extend(
            data::read(data, Table::Validator).map(|it: ValidatorInfo| Seed::Validator(it.key)),
        );
        if let Some(AccountInfo { id, owner, signer, .. }) = data::read(data, Table::Account) {
            seeds.push(Seed::Account { owner, hub: id.hub, signer });
            seeds.extend(
                data::rows(data, Table::Reserving).map(|it| Seed::Pair(id, ProviderId(it.0))),
            );
        }
    }
    let accounts = Some(Arc::new((program, accounts)));
    let mut restored = Restored { since: Height(last.0 + 1), accounts, named: OrdSet::new() };
    restored.name(&mut chain, seeds);
    let hot_keys = chain.read(|chain| {
        Vec::from_iter(
            (0..providers).filter_map(|id| Some(chain.book().provider(ProviderId(id))?.key)),
        )
    });
    restored.name(&mut chain, hot_keys.into_iter().map(Seed::ProviderName));
    Some(Finished { chain, sequence: head.sequence, restored })
}

/// The head, and all accounts but the marks, if they are final.
async fn read(rpc: &dyn Rpc, program: Address) -> Option<(Head, Accounts)> {
    let finalized = rpc.finalized_slot().await.ok()?;
    let all = rpc.accounts(program).await;
    let all = all.inspect_err(|error| tracing::warn!(%error, "cannot read the program's accounts"));
    let is_mark = |data: &[u8]| {
        let has = |table| data::first(data, table).is_some();
        has(Table::Rent)
            && ![Table::Presented, Table::Reserved, Table::FreeToSettle].into_iter().any(has)
    };
    let lasting = all.ok()?.into_iter().filter(|(_, account)| !is_mark(&account.data));
    let accounts = Accounts::from_iter(lasting.map(|(address, account)| (address, account.data)));
    let head = Head::read(accounts.get(&Seed::Head.address(&program))?)?;
    (head.last_slot <= finalized).then_some((head, accounts))
}

fn enter(book: &mut Book, seed: Seed, data: &[u8]) {
    let mut table = |key: &dyn Fn(u32) -> Key| {
        for (number, value) in data::rows(data, Place::of(key(0)).table) {
            book.set_row(key(number), value)
                .expect("the mirror and the program are of one release");
        }
    };
    let hub_id = |number| HubId(number as u16);
    let single_rows = match seed {
        Seed::Head | Seed::Vault | Seed::Mark(_) | Seed::HubName(_) => vec![],
        Seed::Balance(key) => vec![Key::Balance(key)],
        Seed::Validator(key) => vec![Key::Validator(key)],
        Seed::Hub(hub) => vec![Key::Hub(hub), Key::Paused(hub)],
        Seed::Roots(hub) => return table(&|epoch| Key::Root((hub, Epoch(epoch)))),
        Seed::Provider(id) => {
            table(&|hub| Key::Paid((id, hub_id(hub))));
            table(&|hub| Key::Recovered((hub_id(hub), id)));
            vec![Key::Provider(id), Key::Float(id)]
        }
        Seed::ProviderName(key) => vec![Key::ProviderId(key), Key::ReplacedKey(key)],
        Seed::Account { owner, hub, signer } => {
            let Some(id) = data::read(data, Table::AccountId) else { return };
            table(&|provider| Key::Reserving((id, ProviderId(provider))));
            table(&|provider| Key::Refunded((id, ProviderId(provider))));
            table(&|provider| Key::Secured((id, ProviderId(provider))));
            vec![
                Key::AccountId((owner, hub, signer)),
                Key::Account(id),
                Key::Moves(id),
                Key::Charged(id),
            ]
        }
        Seed::Pair(id, provider) => {
            let pair = (id, provider);
            vec![Key::Presented(pair), Key::Reserved((provider, id)), Key::FreeToSettle(pair)]
        }
        Seed::Repaid(provider, signer) => vec![Key::Repaid((provider, signer))],
    };
    single_rows.into_iter().for_each(|key| table(&|_| key));
}
