//! Reads the transactions and checkpoints of a folder of `format-8`, and makes its log's blocks.
//!
//! Replicas hold checkpoints of different blocks. So whether a block of that release is replayed or
//! comes in a checkpoint, it must lead to the same state and digest.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    AccountId, Amount, Hash, Height, ProviderId, PublicKey, encode,
    feed::Event,
    ledger::{AccountInfo, Effect, Entry, Header, Outcome, StorePosition, TransactionId},
};

use super::{Book, Provider};
use crate::{
    Chain, Checked, Chunks, Operation,
    check::{Summary, TxClass},
};

const ENTRIES: u8 = 2;
const MEMPOOL: u8 = 4;
const PROVIDERS: u8 = 9;
const ACCOUNTS: u8 = 11;
/// How the outcome [`Effect::WithdrawalRequested`] begins. It had no `request`.
const REQUESTED: [u8; 2] = [1, 11];

/// Takes a checked transaction from the front of `old`.
pub fn transaction(old: &mut &[u8]) -> io::Result<Checked> {
    let (id, sender, expires, class, bytes, operation) = take(old)?;
    let summary = Summary { id, sender, expires, class, bytes, keep: Amount::ZERO };
    Ok(Checked { summary, operation })
}

pub fn checkpoint(old: &[impl AsRef<[u8]>]) -> io::Result<Chunks> {
    let (mut chain, mut changed) = (Chain::default(), Vec::new());
    for chunk in old {
        match chunk.as_ref() {
            [table @ (ENTRIES | MEMPOOL | PROVIDERS | ACCOUNTS), rows @ ..] => {
                changed.push((*table, rows));
            }
            unchanged => chain.load(unchanged)?,
        }
    }
    let mut requests = Requests::of(chain.book());
    for (table, mut rows) in changed {
        let mut chunk = vec![table];
        while !rows.is_empty() {
            convert_row(table, &mut rows, &mut requests, &mut chunk)?;
        }
        chain.load(&chunk)?;
    }
    Ok(chain.save())
}

/// Does nothing unless `height` is the next.
pub fn make_block(chain: &mut Chain, height: Height, unix_ms: u64) {
    if height == chain.book().head.now {
        chain.make_block_by(unix_ms, execute, digest);
    }
}

fn execute(book: &mut Book, sender: PublicKey, operation: &Operation) -> Outcome {
    let mut effect = book.execute(sender, operation)?;
    match &mut effect {
        Effect::ReplacementAnnounced { hub, due } => {
            *due = Height(book.head.now.0 + u64::from(book.head.terms.silence) + 1);
            book.hubs[&*hub].committee.pending.as_mut().expect("it was just announced").due = *due;
        }
        Effect::StoreNamed { provider } => {
            let provider = &mut book.providers[&*provider];
            provider.last_store = provider.store.map(first_position);
        }
        _ => {}
    }
    Ok(effect)
}

fn digest(before: Hash, header: Header, entries: &[Entry]) -> Hash {
    let mut bytes = encode(&(before, header, entries.len() as u32));
    for entry in entries {
        bytes.extend(encode(entry));
        if matches!(entry.outcome, Ok(Effect::WithdrawalRequested { .. })) {
            bytes.truncate(bytes.len() - size_of::<u64>());
        }
    }
    Hash::of(&[&bytes])
}

fn first_position(store: u64) -> StorePosition {
    StorePosition { store, generation: 0, records: 0 }
}

/// Numbers the requests for withdrawals, all of which are in the feed.
#[derive(Default)]
struct Requests {
    /// The blocks of each account's requests, in order.
    blocks: BTreeMap<AccountId, Vec<Height>>,
    last_numbers: BTreeMap<AccountId, u64>,
}

impl Requests {
    fn of(book: &Book) -> Self {
        let mut requests = Self::default();
        for (&(hub, height, _), event) in book.feed.events() {
            if let (Some(hub), &Event::WithdrawalRequested { account: index, .. }) = (hub, event) {
                requests.blocks.entry(AccountId { hub, index }).or_default().push(height);
            }
        }
        requests
    }

    fn count_before(&self, account: AccountId, block: Height) -> u64 {
        self.blocks.get(&account).map_or(0, |it| it.partition_point(|at| *at < block) as u64)
    }

    /// The kept blocks' entries must come in order.
    fn next_number(&mut self, account: AccountId, block: Height) -> u64 {
        let earlier = self.count_before(account, block);
        let number = self.last_numbers.entry(account).or_insert(earlier);
        *number += 1;
        *number
    }
}

fn convert_row(
    table: u8,
    old: &mut &[u8],
    requests: &mut Requests,
    new: &mut Vec<u8>,
) -> io::Result<()> {
    match table {
        ENTRIES => {
            let (place, id, sender): ((Height, u32), TransactionId, PublicKey) = take(old)?;
            let outcome = if old.starts_with(&REQUESTED) {
                let (_, account, amount): ([u8; 2], _, _) = take(old)?;
                let request = requests.next_number(account, place.0);
                Ok(Effect::WithdrawalRequested { account, amount, request })
            } else {
                take(old)?
            };
            (place, Entry { id, sender, outcome }).serialize(new)
        }
        MEMPOOL => (take::<(TxClass, u64)>(old)?, transaction(old)?).serialize(new),
        PROVIDERS => {
            let (id, key, payee, store): (ProviderId, _, _, Option<u64>) = take(old)?;
            let last_store = store.map(first_position);
            (id, Provider { key, payee, store, last_store }).serialize(new)
        }
        _ => {
            let (_, id, owner, signer, opened): (AccountId, _, _, _, _) = take(old)?;
            let (deposited, withdrawn, pairs) = take(old)?;
            let (requests, moved) = (requests.count_before(id, Height(u64::MAX)), Amount::ZERO);
            let account = AccountInfo {
                id,
                owner,
                signer,
                opened,
                deposited,
                withdrawn,
                pairs,
                requests,
                moved,
            };
            (id, account).serialize(new)
        }
    }
}

fn take<T: BorshDeserialize>(bytes: &mut &[u8]) -> io::Result<T> {
    T::deserialize(bytes)
}
