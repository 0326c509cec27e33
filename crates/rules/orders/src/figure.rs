//! An attempt's id carries a figure of its signer's credit, so that the pair's hub keeps that too.
//!
//! ```text
//! | 24 random bits | 20 bits of figure | 20 bits of a keyed hash of those and of the voucher |
//! ```
//!
//! Hubs and relays can put any id on a voucher, and so can the payer of a bare one. Only a pair's last
//! id counts, so each of them has one guess at the hash.

use std::fmt;

use meterline_protocol::{AccountId, Amount, Hash, SecretKey};

use crate::AttemptKey;

/// A figure is exact below twice this, and is otherwise rounded up by less than one part in this many.
const PRECISION: u64 = 1 << 14;
const FIELD_BITS: u32 = 20;
const FIELD: u64 = (1 << FIELD_BITS) - 1;

/// What figures are authenticated under. The default is for commands that have no voucher or receipt.
#[derive(Clone, Copy, Default)]
pub struct FigureKey([u8; 16]);

impl FigureKey {
    /// The hot key is the only secret that a provider has outside its store.
    pub fn new(hot_key: &SecretKey) -> Self {
        let hash = Hash::of(&[b"figures of credit", hot_key.expose_seed()]);
        Self(*hash.0.first_chunk().expect("a hash is longer"))
    }

    /// Its input has one length, so none can be extended.
    fn hash(self, AttemptKey { account, total, .. }: AttemptKey, start: u64) -> u64 {
        let AccountId { hub, index } = account;
        let hash = Hash::of(&[
            &self.0,
            &hub.0.to_le_bytes(),
            &index.0.to_le_bytes(),
            &total.0.to_le_bytes(),
            &start.to_le_bytes(),
        ]);
        u64::from_be_bytes(*hash.0.first_chunk().expect("a hash is longer")) & FIELD
    }
}

impl fmt::Debug for FigureKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("FigureKey")
    }
}

impl AttemptKey {
    /// Puts a figure into an id that is random.
    pub fn with_figure(self, figure: Amount, key: FigureKey) -> Self {
        let start = (self.random_part() << FIELD_BITS | pack(figure)) << FIELD_BITS;
        Self { id: (start | key.hash(self, start)).to_be_bytes(), ..self }
    }

    /// All that the signer had unspent once this attempt was paid, and all that the account had had back.
    pub fn figure(self, key: FigureKey) -> Option<Amount> {
        let id = u64::from_be_bytes(self.id);
        (id & FIELD == key.hash(self, id & !FIELD)).then(|| unpack(id >> FIELD_BITS & FIELD))
    }

    /// Whether its figure has more than this account has paid, which the signer's other accounts then did.
    pub fn shows_other_accounts(self, key: FigureKey) -> bool {
        self.figure(key) > Some(unpack(pack(self.total)))
    }

    pub(crate) fn random_part(self) -> u64 {
        u64::from_be_bytes(self.id) >> (2 * FIELD_BITS)
    }
}

/// A floating-point number. Rounding up may carry into its exponent.
fn pack(Amount(amount): Amount) -> u64 {
    let shift = (amount / PRECISION).checked_ilog2().unwrap_or(0);
    u64::from(shift) * PRECISION + amount.div_ceil(1 << shift)
}

fn unpack(packed: u64) -> Amount {
    let shift = (packed / PRECISION).saturating_sub(1);
    let amount = u128::from(packed - shift * PRECISION) << shift;
    amount.try_into().map_or(Amount::MAX, Amount)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_figure_is_never_too_low_and_at_most_one_part_in_16384_too_high() {
        let attempt = AttemptKey { account: "3/7".parse().unwrap(), total: Amount(9), id: [5; 8] };
        let [ours, theirs] = [1, 2].map(|it| FigureKey::new(&SecretKey::from_seed([it; 32])));
        let edges = (0..64)
            .flat_map(|bit| [-1, 0, 1, 12_345].map(|it| (1_u64 << bit).saturating_add_signed(it)));
        for amount in edges.chain([u64::MAX]) {
            let made = attempt.with_figure(Amount(amount), ours);
            let figure = made.figure(ours).unwrap().0;
            assert!(
                amount <= figure && figure - amount <= amount / PRECISION,
                "{amount}: {figure}"
            );
            assert_eq!(made.random_part(), attempt.random_part());
            assert_eq!(made.shows_other_accounts(ours), amount > 9);
            assert_eq!(AttemptKey { total: Amount(10), ..made }.figure(ours), None);
            assert_eq!(made.figure(theirs), None);
        }
        assert_eq!(attempt.figure(ours), None);
    }
}
