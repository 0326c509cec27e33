//! Limits the Solana fees that one sender can make the wallet pay for nothing.
//!
//! A transaction can pass its simulation and then abort, if its sender has emptied its balance or
//! had another carry it meanwhile. The program cannot charge for that, so each sender gets credit.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meterline_protocol::{PublicKey, Signature, ledger::TransactionId};
use tokio::time::Instant;

/// The most fees that may be at stake or lost for one sender. At three mirrors together, that is
/// less than the rent of a new key's balance.
const CREDIT: u32 = 64;
/// One lost fee is forgiven in this time, and one for each that the sender pays.
const FORGIVEN: Duration = Duration::from_secs(3600);

/// A Solana transaction that the wallet has signed, and whose fate is not known yet.
#[derive(Clone, Copy)]
pub struct Stake {
    pub sender: PublicKey,
    pub id: TransactionId,
    pub signature: Signature,
    pub placed: Instant,
}

#[derive(Clone, Copy)]
pub enum Fate {
    Paid,
    Lost,
    /// It did not land, or it repeated another of ours. Neither is the sender's doing.
    Void,
}

#[derive(Default)]
pub struct Stakes(BTreeMap<PublicKey, Sender>);

struct Sender {
    /// Each with the number of its sends that no node has refused.
    open: BTreeMap<[u8; 64], (Stake, u32)>,
    /// When all its losses will have been forgiven.
    clear_at: Instant,
}

impl Stakes {
    /// Whether the transaction may be sent. Sending it again needs no more credit.
    pub fn place(&mut self, stake: Stake) -> bool {
        let new = || Sender { open: BTreeMap::new(), clear_at: stake.placed };
        let Sender { open, clear_at } = self.0.entry(stake.sender).or_insert_with(new);
        // A transaction's copies count as one, or a node that drops them would use up the credit.
        let ids = BTreeSet::from_iter(open.values().map(|it| it.0.id).chain([stake.id]));
        let used = clear_at.duration_since(stake.placed) + FORGIVEN * ids.len() as u32;
        let has_credit = used <= FORGIVEN * CREDIT;
        if has_credit {
            open.entry(stake.signature.0).or_insert((stake, 0)).1 += 1;
        }
        has_credit
    }

    /// Takes back one [`Self::place`].
    pub fn refused(&mut self, stake: &Stake) {
        let Some(sender) = self.0.get_mut(&stake.sender) else { return };
        sender.open.entry(stake.signature.0).and_modify(|(_, sends)| *sends -= 1);
        sender.open.retain(|_, (_, sends)| *sends > 0);
    }

    pub fn settle(&mut self, stake: &Stake, fate: Fate, now: Instant) {
        let Some(Sender { open, clear_at }) = self.0.get_mut(&stake.sender) else { return };
        let owed = clear_at.duration_since(now);
        match open.remove(&stake.signature.0).map(|_| fate) {
            Some(Fate::Paid) => {
                open.retain(|_, (other, _)| other.id != stake.id);
                *clear_at = now + owed.saturating_sub(FORGIVEN);
            }
            Some(Fate::Lost) => *clear_at = now + owed + FORGIVEN,
            Some(Fate::Void) | None => {}
        }
    }

    /// All open stakes. It also forgets the senders that have their whole credit.
    pub fn open(&mut self, now: Instant) -> Vec<Stake> {
        self.0.retain(|_, sender| !sender.open.is_empty() || sender.clear_at > now);
        self.0.values().flat_map(|sender| sender.open.values().map(|it| it.0)).collect()
    }
}
