//! What the books already lacked when they were first found sound: bare vouchers that an earlier release
//! took, and sales that no row counts. Any further gap in a signer's books is then a loss.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountId, PublicKey};
use parking_lot::Mutex;

use super::{Database, Repair, Result, Signer};
use crate::{
    Error,
    postgres::{checksum::unseal, records::memo_name},
};

const NAME: &str = "opening";

/// It lists only what is not zero, so it is empty for a store that has taken only this release's orders.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Opening {
    /// With the accounts that their rows listed.
    signers: BTreeMap<PublicKey, Earlier>,
    /// Those that no row listed.
    accounts: BTreeMap<AccountId, Earlier>,
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Earlier {
    /// What was taken, and was neither charged nor credit.
    pub bare: i64,
    /// What was charged for calls that had left no trace in a row.
    pub sold: i64,
}

impl Opening {
    pub fn of(&self, key: PublicKey, accounts: &[AccountId]) -> Earlier {
        let parts =
            accounts.iter().filter_map(|it| self.accounts.get(it)).chain(self.signers.get(&key));
        parts.fold(Earlier::default(), |sum, it| Earlier {
            bare: sum.bare.saturating_add(it.bare),
            sold: sum.sold.saturating_add(it.sold),
        })
    }
}

impl Database {
    /// It does nothing if that was done before, or while the books are damaged.
    pub(crate) async fn note_opening(&self) -> Result<(), Error> {
        if self.update_memo(NAME, |it: &mut Option<Opening>| it.is_some()).await? {
            return Ok(());
        }
        let read = async {
            let look = Repair::new(self.shared.target.connect().await?, self.instance());
            look.db.unless_lost(self.url(), look.find_opening()).await
        };
        let found = self.shared.checked(read).await?;
        self.update_memo(NAME, |it: &mut Option<Opening>| *it = it.take().or(found.clone())).await
    }
}

impl Repair {
    pub(super) async fn opening(&self) -> Result<Option<Opening>> {
        let name = memo_name(NAME);
        let rows = self.db.query("SELECT body FROM record WHERE name = $1", &[&name]).await?;
        Ok(rows.first().and_then(|row| unseal("record", &name, row.get(0)).ok()?))
    }

    async fn find_opening(&self) -> Result<Option<Opening>> {
        self.db.script("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
        if self.imbalance().await? != 0
            || !self.damaged_signers().await?.is_empty()
            || !self.damaged_sales().await?.is_empty()
        {
            return Ok(None);
        }
        let (trades, calls) = (self.trades().await?.by_account, self.calls_by_signer().await?);
        let found = Mutex::new((Opening::default(), BTreeSet::new()));
        self.visit("SELECT key, body FROM signer", |row| {
            let Some(Signer { key, rows, .. }) =
                Signer::read_unless_damaged(row.get(0), row.get(1))
            else {
                return;
            };
            let (opening, listed) = &mut *found.lock();
            let (mut bare, mut sold) = (-rows.balance.unspent.0.cast_signed(), 0);
            for trade in rows.pairs.keys().filter_map(|it| trades.get(it)) {
                (bare, sold) = (bare + trade.gap(), sold + trade.sold);
            }
            let uncounted = sold - calls.get(&key).map_or(0, |&(_, charged)| charged);
            let earlier = Earlier {
                bare,
                sold: if super::losses::may_be_new(&rows) { uncounted } else { 0 },
            };
            opening.signers.extend((earlier != Earlier::default()).then_some((key, earlier)));
            listed.extend(rows.pairs.into_keys());
        })
        .await?;
        let (mut opening, listed) = found.into_inner();
        let unlisted = trades.into_iter().filter(|(account, _)| !listed.contains(account));
        opening
            .accounts
            .extend(unlisted.map(|(id, it)| (id, Earlier { bare: it.gap(), sold: it.sold })));
        Ok(Some(opening))
    }
}
