use meterline_protocol::HubId;

use super::*;
use crate::recovery::PairTakings;

const ACCOUNT: AccountId = AccountId { hub: HubId(0), index: AccountIndex(0) };
const ROOT: Epoch = Epoch(1);

/// One pair. By default its leaf is 30, of which the first 10 and the last have been taken.
struct World {
    facts: Facts,
    count: Count,
    tally: Tally,
    limit: Amount,
    recoveries: Recoveries,
}

impl World {
    /// The provider had earned `base` before the count began.
    fn new(base: u64) -> Self {
        let mut count = Count::default();
        count.note_root(Earnings { epoch: Epoch(0), earned: Amount(base) }, &Takings::default());
        let facts = Facts {
            root: Earnings { epoch: ROOT, earned: Amount(30) },
            leaves: [(ACCOUNT.index, Amount(30))].into(),
            freeze: None,
        };
        let (tally, recoveries) = Default::default();
        let mut world = Self { facts, count, tally, limit: Amount(100), recoveries };
        world.take(10, ROOT);
        world.take(30, ROOT);
        world
    }

    fn take(&mut self, total: u64, epoch: Epoch) {
        self.tally.takings.try_add(epoch, Amount(10), Amount::MAX);
        *self.tally.logged.entry(epoch).or_default() += Amount(10);
        let step = PairTakings::of_step(Amount(10), Amount(total));
        self.tally.pairs.entry(ACCOUNT.index).or_default().takings.add(step);
    }

    fn open(&mut self, index: AccountIndex, total: u64) {
        self.tally.pairs.entry(index).or_default().open.push((Amount(total), Amount(10)));
    }

    fn freeze(&mut self, presented: u64, is_window_open: bool) {
        self.facts.freeze = Some(Frozen { presented: Amount(presented), is_window_open });
    }

    /// What a payment of 10 up to `total` is owed, or `None` if it must wait.
    fn ask(&mut self, attempt: u8, total: u64) -> Option<u64> {
        self.ask_all(&[(attempt, total)]).pop()
    }

    fn ask_all(&mut self, asked: &[(u8, u64)]) -> Vec<u64> {
        let payments = Vec::from_iter(asked.iter().map(|&(attempt, total)| Unanswered {
            attempt: [attempt; 8],
            account: ACCOUNT,
            total: Amount(total),
            price: Amount(10),
        }));
        let Self { facts, count, tally, limit, recoveries } = self;
        let backdated = if facts.freeze.is_some() { Amount::ZERO } else { tally.backdated(ROOT) };
        let pending = tally.open(&facts.leaves) + backdated;
        let round = Round { facts, count, tally: &tally.clone(), limit: *limit, pending };
        let decided = round.decide(&payments, &mut tally.takings, recoveries);
        decided.iter().map(|(_, owed)| owed.0).collect()
    }
}

#[test]
fn what_an_unanswered_payment_is_owed() {
    type Case = (&'static str, fn(&mut World), u64, Option<u64>);
    let cases: [Case; 15] = [
        ("its step is in the root", |_| (), 20, Some(10)),
        ("another attempt took its step", |it| it.take(20, ROOT), 20, Some(0)),
        (
            "it is a replay, and another payer's step is the surplus",
            |it| {
                it.take(20, ROOT);
                it.facts.root.earned = Amount(40);
            },
            20,
            Some(0),
        ),
        ("another attempt may get the receipt", |it| it.open(ACCOUNT.index, 20), 20, None),
        ("a later attempt is open", |it| it.open(ACCOUNT.index, 40), 20, Some(10)),
        ("a tally includes a step above the leaf", |it| it.take(40, ROOT.next()), 20, None),
        ("a live hub's root does not hold it yet", |_| (), 40, None),
        ("a frozen root does not hold it", |it| it.freeze(0, true), 40, Some(0)),
        ("the gap is from before the count", |it| *it = World::new(10), 20, Some(0)),
        ("the cap has no room", |it| it.limit = Amount(25), 20, None),
        ("a later receipt is not presented yet", |it| later_receipt(it, 0, true), 40, None),
        ("a later receipt was presented", |it| later_receipt(it, 20, true), 40, Some(10)),
        ("a later receipt was never paid", |it| later_receipt(it, 0, false), 40, Some(0)),
        ("the hub has paid out", |it| pay_out(it, 30), 20, Some(10)),
        (
            "it has paid out, and the pair never reached that total",
            |it| pay_out(it, 30),
            40,
            Some(0),
        ),
    ];
    for (name, arrange, total, owed) in cases {
        let mut world = World::new(0);
        arrange(&mut world);
        assert_eq!(world.ask(1, total), owed, "{name}");
    }
}

#[test]
fn a_payment_waits_only_if_it_needs_what_is_pending() {
    fn open(world: &mut World) {
        world.open(AccountIndex(1), 10);
    }
    fn backdated(world: &mut World) {
        world.tally.takings.try_add(ROOT.next(), Amount(10), Amount::MAX);
        world.tally.logged.insert(ROOT, Amount(30));
    }
    for arrange in [open, backdated] {
        for (earned, owed) in [(30, None), (40, Some(10)), (20, Some(0))] {
            let mut world = World::new(0);
            arrange(&mut world);
            world.facts.root.earned = Amount(earned);
            assert_eq!(world.ask(1, 20), owed, "{earned}");
        }
    }
}

#[test]
fn what_a_lost_store_took_is_not_owed_to_a_payment_above_the_first_known_step() {
    // Nothing is known of the steps up to 100, and some other pair has made a surplus.
    for (second, total, owed) in [(120, 115, 0), (130, 120, 10), (120, 100, 10)] {
        let mut world = World::new(0);
        world.tally = Tally::default();
        world.take(110, ROOT);
        world.take(second, ROOT);
        world.facts.leaves = [(ACCOUNT.index, Amount(second))].into();
        assert_eq!(world.ask(1, total), Some(owed), "{second} {total}");
    }
}

fn pay_out(world: &mut World, leaf: u64) {
    world.freeze(0, false);
    world.facts.leaves = [(ACCOUNT.index, Amount(leaf))].into();
}

#[test]
fn two_lost_steps_of_one_pair_are_both_owed_after_the_hub_has_paid_out() {
    let mut world = World::new(0);
    world.take(20, ROOT);
    pay_out(&mut world, 50);
    world.facts.root.earned = Amount(50);
    assert_eq!(world.ask_all(&[(1, 50), (2, 40)]), [10, 10]);
}

/// The root has no gap, and after it there is a receipt for the step from 40 to 50.
fn later_receipt(world: &mut World, presented: u64, is_window_open: bool) {
    world.take(20, ROOT);
    world.take(50, ROOT.next());
    world.freeze(presented, is_window_open);
}

#[test]
fn a_gap_is_given_once_and_asking_again_gets_the_same_answer() {
    let mut world = World::new(0);
    world.facts.root.earned = Amount(1000);
    assert_eq!([1, 2, 1].map(|attempt| world.ask(attempt, 20)), [Some(10), Some(0), Some(10)]);
    assert_eq!(world.tally.takings.total, Amount(30), "it makes no room under the cap");
}

#[test]
#[ignore = "known bug: journal/bugs/stores/recoveries-grow-for-ever.md"]
fn recoveries_of_long_ago_are_not_kept_one_by_one() {
    const EPOCHS_A_MONTH: u32 = 86_400;
    let mut world = World::new(0);
    world.limit = Amount::MAX;
    for month in 1..=100 {
        let leaf = 30 + 20 * u64::from(month);
        let epoch = Epoch(EPOCHS_A_MONTH * u32::from(month));
        world.take(leaf, epoch);
        world.facts.root = Earnings { epoch, earned: Amount(leaf) };
        world.facts.leaves.insert(ACCOUNT.index, Amount(leaf));
        assert_eq!(world.ask(month, leaf - 10), Some(10));
    }
    assert!(world.recoveries.given.len() < 100, "all are kept");
}
