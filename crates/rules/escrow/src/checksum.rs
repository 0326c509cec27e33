//! Checksums of the state in memory (R8).
//!
//! Replicas compare the results of commands, which say nothing about a row that was damaged after
//! its last use. So a row is checked before a query reads it, a command changes it, or a checkpoint
//! saves it. A mismatch stops the process. The disk holds nothing of the damage, so a restart cures it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::AccountLeaf;

use crate::{Account, Head, Pair, fold};

pub trait Checksummed: Sized {
    /// It differs whenever any one word does. For a table's row, it is zero by default.
    fn computed(&self) -> u64;

    fn stored(&self) -> u64;

    fn verified(&self) -> &Self {
        let is_sound = self.computed() == self.stored();
        assert!(is_sound, "a row does not match its checksum: check this replica's memory");
        self
    }
}

/// A row is hashed as a few short chains, which the processor works on side by side.
#[inline(always)]
fn fold_all<const N: usize>(words: [u64; N]) -> u64 {
    words.iter().copied().fold(0, fold)
}

impl Checksummed for Pair {
    fn computed(&self) -> u64 {
        let [now, newer, older] = self.total.values();
        let (epoch, attempt) =
            (self.total.changed_in().0.into(), u64::from_le_bytes(self.attempt.0));
        let rest = [self.previous.0, epoch, attempt, word(self.account.0, self.provider.0)];
        let at = |i: usize| u64::from_le_bytes(self.signature.0.as_chunks().0[i]);
        let halves =
            (fold_all([at(0), at(1), at(2), at(3)]), fold_all([at(4), at(5), at(6), at(7)]));
        fold_all([fold_all([now.0, newer.0, older.0]), fold_all(rest), halves.0, halves.1])
    }

    fn stored(&self) -> u64 {
        self.checksum
    }
}

impl Checksummed for Account {
    fn computed(&self) -> u64 {
        let [now, newer, older] = self.leaf.values();
        let of = |AccountLeaf { deposited, spent, released }| {
            fold_all([deposited.0, spent.0, released.0])
        };
        fold_all([word(self.leaf.changed_in().0, self.allowance), of(older), of(newer), of(now)])
    }

    fn stored(&self) -> u64 {
        self.checksum
    }
}

impl Checksummed for Head {
    /// The rules have a checksum of their own, and replicas compare the digest. The count of receipts
    /// is added last, so that a voucher can keep the checksum right without computing it.
    fn computed(&self) -> u64 {
        let Head { terms, cursor, deposited, epochs, closed, last_intake_epoch, .. } = self;
        let end = (closed, last_intake_epoch, self.frozen, self.foreign_root);
        checksum_of(&(terms, cursor, deposited, epochs, end)).wrapping_add(self.receipts)
    }

    fn stored(&self) -> u64 {
        self.checksum
    }
}

impl Head {
    pub fn update_checksum(&mut self) {
        self.checksum = self.computed();
    }

    pub(crate) fn count_receipt(&mut self) {
        self.receipts += 1;
        self.checksum = self.checksum.wrapping_add(1);
    }
}

/// A value with its checksum. It is encoded as the value alone, which is verified first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Guarded<T> {
    value: T,
    checksum: u64,
}

impl<T: BorshSerialize> Guarded<T> {
    pub fn new(value: T) -> Self {
        Self { checksum: checksum_of(&value), value }
    }

    pub fn get(&self) -> &T {
        &self.verified().value
    }

    /// Only for a command whose result the replicas compare.
    pub(crate) fn unverified(&self) -> &T {
        &self.value
    }

    pub(crate) fn change(&mut self, change: impl FnOnce(&mut T)) {
        self.verified();
        change(&mut self.value);
        self.checksum = self.computed();
    }
}

impl<T: BorshSerialize> Checksummed for Guarded<T> {
    fn computed(&self) -> u64 {
        checksum_of(&self.value)
    }

    fn stored(&self) -> u64 {
        self.checksum
    }
}

impl<T: BorshSerialize + Default> Default for Guarded<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T: BorshSerialize> BorshSerialize for Guarded<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.get().serialize(writer)
    }
}

impl<T: BorshSerialize + BorshDeserialize> BorshDeserialize for Guarded<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        T::deserialize_reader(reader).map(Self::new)
    }
}

pub(crate) fn word(high: u32, low: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}

pub(crate) fn checksum_of(value: &impl BorshSerialize) -> u64 {
    let mut checksum = Checksum(0);
    value.serialize(&mut checksum).expect("a checksum takes any bytes");
    checksum.0
}

struct Checksum(u64);

impl io::Write for Checksum {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (words, rest) = bytes.as_chunks();
        let words = words.iter().copied().map(u64::from_le_bytes);
        self.0 = words.chain(rest.iter().copied().map(u64::from)).fold(self.0, fold);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use meterline_protocol::{
        AccountIndex, Amount, Epoch, Height, ProviderId, PublicKey, Signature,
        feed::{Cursor, Event, Page},
        rules::{Rule, RuleChange},
    };

    use crate::{Checked, Command, Escrow, Payment};

    const PAYER: AccountIndex = AccountIndex(0);
    const SHOP: ProviderId = ProviderId(0);
    const OTHER_SHOP: ProviderId = ProviderId(1);

    type Action = fn(&mut Escrow);

    fn follow(escrow: &mut Escrow, events: Vec<Event>) {
        let from = escrow.head.cursor;
        let to = Cursor { height: Height(from.height.0 + 1), offset: 0 };
        escrow.apply(&Command::Ledger(Page { from, to, events }));
    }

    fn pay(escrow: &mut Escrow, provider: ProviderId, total: u64) {
        let payment = Payment {
            account: PAYER,
            provider,
            total: Amount(total),
            attempt: total.into(),
            price: None,
            signature: Signature([7; 64]),
            stamp: Default::default(),
        };
        escrow.apply(&Command::Vouchers(vec![Checked::Signed(payment)]));
    }

    fn with_two_pairs() -> Escrow {
        let (mut escrow, key) = (Escrow::new(1), PublicKey([1; 32]));
        let deposit = Amount(1000);
        let opened =
            Event::AccountOpened { account: PAYER, owner: key, signer: key, deposit, pairs: 2 };
        let shops = [SHOP, OTHER_SHOP].map(|provider| Event::ProviderRegistered { provider, key });
        follow(&mut escrow, shops.into_iter().chain([opened]).collect());
        pay(&mut escrow, SHOP, 10);
        pay(&mut escrow, OTHER_SHOP, 20);
        escrow
    }

    fn read_pair(escrow: &mut Escrow) {
        escrow.newest(PAYER, SHOP);
    }

    fn save(escrow: &mut Escrow) {
        escrow.begin_checkpoint(false);
        while escrow.next_chunk().is_some() {}
    }

    fn set_total(escrow: &mut Escrow, total: u64, epoch: Epoch) {
        let tracked = &mut escrow.pairs.change_derived(0).total;
        tracked.set(Amount(total), (SHOP, PAYER), epoch, &mut escrow.changed_pairs);
    }

    fn index_entry(escrow: &mut Escrow) -> &mut (ProviderId, u32) {
        escrow.accounts.change_derived(0).pairs.entries.iter_mut().find(|it| it.0 == SHOP).unwrap()
    }

    /// Each action must stop after the damage, and must not stop without it.
    #[track_caller]
    fn assert_stops(damage: Action, actions: &[Action]) {
        for (place, action) in actions.iter().enumerate() {
            action(&mut with_two_pairs());
            let mut escrow = with_two_pairs();
            damage(&mut escrow);
            let outcome = catch_unwind(AssertUnwindSafe(|| action(&mut escrow)));
            assert!(outcome.is_err(), "action {place} used the damaged row");
        }
    }

    #[test]
    fn a_damaged_pair_is_never_read_changed_or_saved() {
        let actions = [read_pair, |it: &mut Escrow| pay(it, SHOP, 100), save];
        assert_stops(|it| set_total(it, 10 ^ 32, it.head.epochs.open), &actions);
        assert_stops(|it| set_total(it, 10, it.head.epochs.open.next()), &actions);
        assert_stops(|it| it.pairs.change_derived(0).previous.0 ^= 1, &actions);
        assert_stops(|it| it.pairs.change_derived(0).attempt.0[7] ^= 128, &actions);
        assert_stops(|it| it.pairs.change_derived(0).signature.0[63] ^= 1, &actions);
    }

    #[test]
    fn no_flipped_bit_of_an_idle_pair_is_read_changed_or_saved() {
        let with_idle_pairs = || {
            let mut escrow = with_two_pairs();
            escrow.pairs.note_sealed();
            escrow.pairs.tidy(0, Epoch(1));
            save(&mut escrow);
            escrow.note_saved(std::iter::empty());
            escrow.pairs.tidy(0, Epoch(1));
            assert_eq!(escrow.idle_pair_count(), 2);
            escrow
        };
        let read: Action = |it| _ = [SHOP, OTHER_SHOP].map(|shop| it.newest(PAYER, shop));
        let repeat: Action = |it| _ = [SHOP, OTHER_SHOP].map(|shop| pay(it, shop, 10));
        let raise: Action = |it| _ = [SHOP, OTHER_SHOP].map(|shop| pay(it, shop, 100));
        for action in [read, repeat, raise, save] {
            action(&mut with_idle_pairs());
            for bit in 0..8 * with_idle_pairs().pairs.packed_bytes().len() {
                let mut escrow = with_idle_pairs();
                escrow.pairs.packed_bytes()[bit / 8] ^= 1 << (bit % 8);
                assert!(catch_unwind(AssertUnwindSafe(|| action(&mut escrow))).is_err(), "{bit}");
            }
        }
    }

    #[test]
    fn a_damaged_index_never_yields_the_statement_of_another_pair() {
        assert_stops(|it| index_entry(it).1 ^= 1, &[read_pair]);
    }

    #[test]
    fn a_damaged_balance_is_never_read_changed_or_saved() {
        let damage = |escrow: &mut Escrow| {
            let tracked = &mut escrow.accounts.change_derived(0).leaf;
            let mut leaf = tracked.now();
            leaf.deposited.0 ^= 1 << 32;
            tracked.set(leaf, PAYER, escrow.head.epochs.open, &mut escrow.changed_accounts);
        };
        let deposit: Action =
            |it| follow(it, vec![Event::Deposited { account: PAYER, amount: Amount(1) }]);
        assert_stops(damage, &[|it| _ = it.balance(PAYER), |it| pay(it, SHOP, 100), deposit, save]);
    }

    /// A peer that is rebuilt from a checkpoint would get the damage too.
    #[test]
    fn no_damaged_field_of_a_row_is_saved() {
        let damages: [Action; 7] = [
            |it| it.pairs.change_derived(0).provider.0 ^= 4,
            |it| it.pairs.change_derived(0).account.0 ^= 4,
            |it| it.pairs.change_derived(0).total.sealed_mut()[0].0 ^= 1,
            |it| it.accounts.change_derived(0).leaf.sealed_mut()[1].spent.0 ^= 1,
            |it| it.accounts.change_derived(0).allowance ^= 1,
            |it| it.accounts.change_derived(0).releases.value.requests ^= 1,
            |it| it.providers.change_derived(0).floor.value ^= 1,
        ];
        damages.into_iter().for_each(|damage| assert_stops(damage, &[save]));
    }

    #[test]
    fn damaged_keys_are_never_read_or_saved() {
        let damage: Action = |it| it.providers.change_derived(0).key.value[3] ^= 1;
        assert_stops(damage, &[|it| _ = it.provider_key(SHOP), save]);
        let damage: Action = |it| it.accounts.change_derived(0).keys.value[1][3] ^= 1;
        assert_stops(damage, &[|it| _ = it.account_keys(PAYER), save]);
    }

    #[test]
    fn a_damaged_head_is_never_changed_or_saved_and_refuses_nothing() {
        let actions =
            [|it: &mut Escrow| follow(it, Vec::new()), |it: &mut Escrow| pay(it, SHOP, 5), save];
        assert_stops(|it| it.head.frozen = true, &actions);
        assert_stops(|it| it.head.terms.lease_ms ^= 1 << 40, &actions);
        assert_stops(|it| it.head.epochs.posted.0 ^= 1, &actions);
        assert_stops(|it| it.head.receipts ^= 4, &actions);
    }

    #[test]
    fn damaged_rules_are_never_read_changed_or_saved() {
        let change: Action = |it| {
            let rule = Rule::Payer { account: PAYER, is_refused: true };
            it.apply(&Command::Rule(RuleChange { version: 0, rule }));
        };
        let damage: Action = |it| _ = it.head.rules.value.refused_payers.insert(AccountIndex(4));
        assert_stops(damage, &[|it| _ = it.head().rules.get(), change, save]);
    }

    #[test]
    fn a_damaged_index_never_hides_a_pair() {
        let mut escrow = with_two_pairs();
        index_entry(&mut escrow).0.0 ^= 4;
        let read = catch_unwind(AssertUnwindSafe(|| escrow.newest(PAYER, SHOP)));
        assert!(!matches!(read, Ok(None)), "it said that the payer has never paid the provider");
    }
}
