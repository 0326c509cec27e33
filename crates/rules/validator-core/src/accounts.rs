//! The checks on one account's leaf.

use meterline_protocol::{AccountIndex, AccountLeaf, Amount, validator::FalseRoot};

use crate::feed::Movement;

/// All that happened to one account between two roots.
#[derive(Default)]
pub(crate) struct AccountChange {
    /// The leaf that the hub sent. If it sent none, it claims that the leaf is unchanged.
    pub offered: Option<AccountLeaf>,
    /// By how much its pairs rose in all.
    pub rise: u128,
    /// Its deposits and withdrawal requests since the previous root's `seen`, in order.
    pub movements: Vec<Movement>,
}

impl AccountChange {
    /// Returns the account's new leaf, if it may follow `old`.
    pub fn check(&self, account: AccountIndex, old: AccountLeaf) -> Result<AccountLeaf, FalseRoot> {
        let new = self.offered.unwrap_or(old);
        let overdrawn = FalseRoot::Overdrawn { account };

        let spent = u64::try_from(u128::from(old.spent.0) + self.rise);
        let spent = Amount(spent.or(Err(overdrawn.clone()))?);
        // The hub handled each request at some moment between the two roots, when the account had
        // spent something between its old and its new sum. More spending leaves less to release.
        let least = self.replay(AccountLeaf { spent, ..old });
        let most = self.replay(old);

        if new.deposited != most.deposited {
            return Err(FalseRoot::WrongDeposited { account, expected: most.deposited });
        }
        if new.spent != spent {
            return Err(FalseRoot::WrongSpent { account, expected: spent });
        }
        if new.spent.checked_add(new.released).is_none_or(|used| used > new.deposited) {
            return Err(overdrawn);
        }
        let (least, most) = (least.released, most.released);
        if new.released < least || new.released > most {
            return Err(FalseRoot::WrongReleased { account, least, most });
        }
        Ok(new)
    }

    /// Applies the movements as a hub would if the account spent nothing meanwhile.
    fn replay(&self, mut leaf: AccountLeaf) -> AccountLeaf {
        for movement in &self.movements {
            match *movement {
                // The ledger keeps an account's deposits within 64 bits. This can saturate only if
                // a lying quorum has put a false leaf on the ledger.
                Movement::Deposit(amount) => {
                    leaf.deposited = leaf.deposited.checked_add(amount).unwrap_or(Amount::MAX);
                }
                Movement::WithdrawalRequest(amount) => {
                    leaf.released += amount.min(leaf.available())
                }
            }
        }
        leaf
    }
}
