use super::*;
use crate::{exposure::Report, recovery::pending::OpenPair};

const HOLDER: u64 = 1;
const MEMBER: u64 = 2;
const ACCOUNT: AccountId = AccountId { hub: HubId(0), index: AccountIndex(0) };
const ROOT: Epoch = Epoch(1);

/// One pair at two instances. By default its leaf is 30, of which each instance has taken 10.
struct World {
    facts: Facts,
    count: Count,
    tallies: BTreeMap<u64, HubTally>,
    limit: Amount,
    pending: BTreeMap<u64, Pending>,
    recoveries: Recoveries,
}

impl World {
    /// The provider had earned `base` before the count began.
    fn new(base: u64) -> Self {
        let mut count = Count::default();
        let mut own = Takings::default();
        count.note_root(Earnings { epoch: Epoch(0), earned: Amount(base) }, &own);
        let report = Report { instance: MEMBER, ..Report::default() };
        count.grant(&report, &mut own, None, Epoch(0));
        let facts = Facts {
            root: Earnings { epoch: ROOT, earned: Amount(30) },
            leaves: [(ACCOUNT.index, Amount(30))].into(),
            freeze: None,
            awaits_predecessor: false,
        };
        let tallies = BTreeMap::new();
        let (limit, pending) = (Amount(100), BTreeMap::new());
        let mut world =
            Self { facts, count, tallies, limit, pending, recoveries: Recoveries::default() };
        world.take(HOLDER, 10, ROOT);
        world.take(MEMBER, 30, ROOT);
        world
    }

    fn take(&mut self, instance: u64, total: u64, epoch: Epoch) {
        let tally = self.tallies.entry(instance).or_default();
        tally.takings.try_add(epoch, Amount(10), Amount::MAX);
        tally.pair(ACCOUNT.index).takings.add(PairTakings::of_step(Amount(10), Amount(total)));
    }

    fn member(&mut self) -> &mut HubTally {
        self.tallies.get_mut(&MEMBER).unwrap()
    }

    fn freeze(&mut self, presented: u64, is_window_open: bool) {
        self.facts.freeze = Some(Frozen { presented: Amount(presented), is_window_open });
    }

    /// What a payment of 10 up to `total` is owed, or `None` if it must wait.
    fn ask(&mut self, attempt: u8, total: u64) -> Option<u64> {
        let payment = Unanswered {
            attempt: [attempt; 8],
            account: ACCOUNT,
            total: Amount(total),
            price: Amount(10),
        };
        let mut own = self.tallies[&HOLDER].takings.clone();
        let Self { facts, count, tallies, limit, pending, recoveries } = self;
        let round = Round { facts, count, holder: HOLDER, tallies, limit: *limit, pending };
        let decided = round.decide(&[payment], &mut own, recoveries);
        self.tallies.get_mut(&HOLDER).unwrap().takings = own;
        decided.first().map(|(_, owed)| owed.0)
    }
}

#[test]
fn what_an_unanswered_payment_is_owed() {
    type Case = (&'static str, fn(&mut World), u64, Option<u64>);
    let cases: [Case; 16] = [
        ("its step is in the root", |_| (), 20, Some(10)),
        ("another instance took its step", |it| it.take(MEMBER, 20, ROOT), 20, Some(0)),
        (
            "it is a replay, and another payer's step is the surplus",
            |it| {
                it.take(MEMBER, 20, ROOT);
                it.facts.root.earned = Amount(40);
            },
            20,
            Some(0),
        ),
        ("an instance is away", |it| drop(it.tallies.remove(&MEMBER)), 20, None),
        (
            "another attempt may get the receipt",
            |it| it.member().pair(ACCOUNT.index).note_open(Amount(20)),
            20,
            None,
        ),
        (
            "a later attempt is open",
            |it| it.member().pair(ACCOUNT.index).note_open(Amount(40)),
            20,
            Some(10),
        ),
        ("a tally includes a step above the leaf", |it| it.take(MEMBER, 40, ROOT.next()), 20, None),
        ("a live hub's root does not hold it yet", |_| (), 40, None),
        ("a frozen root does not hold it", |it| it.freeze(0, true), 40, Some(0)),
        ("the gap is from before the count", |it| *it = World::new(10), 20, Some(0)),
        ("the cap has no room", |it| it.limit = Amount(15), 20, None),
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
        let pair = OpenPair { attempts: vec![(Amount(10), Amount(10))], ..OpenPair::default() };
        world.pending.entry(MEMBER).or_default().pairs.insert(AccountIndex(1), pair);
    }
    fn backdated(world: &mut World) {
        world.member().takings.try_add(ROOT.next(), Amount(10), Amount::MAX);
        world.pending.entry(MEMBER).or_default().logged.insert(ROOT, Amount(10));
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
        world.tallies.clear();
        world.take(HOLDER, 110, ROOT);
        world.take(MEMBER, second, ROOT);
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
    world.take(HOLDER, 20, ROOT);
    pay_out(&mut world, 50);
    world.facts.root.earned = Amount(50);
    let payments = [50, 40].map(|total| Unanswered {
        attempt: [total; 8],
        account: ACCOUNT,
        total: Amount(total.into()),
        price: Amount(10),
    });
    let mut own = world.tallies[&HOLDER].takings.clone();
    let World { facts, count, tallies, limit, pending, recoveries } = &mut world;
    let round = Round { facts, count, holder: HOLDER, tallies, limit: *limit, pending };
    let decided = round.decide(&payments, &mut own, recoveries);
    assert_eq!(Vec::from_iter(decided.iter().map(|(_, owed)| owed.0)), [10, 10]);
}

/// The root has no gap, and after it the member has a receipt for the step from 40 to 50.
fn later_receipt(world: &mut World, presented: u64, is_window_open: bool) {
    world.take(HOLDER, 20, ROOT);
    world.take(MEMBER, 50, ROOT.next());
    world.freeze(presented, is_window_open);
}

#[test]
fn a_gap_is_given_once_and_asking_again_gets_the_same_answer() {
    let mut world = World::new(0);
    world.facts.root.earned = Amount(1000);
    assert_eq!([1, 2, 1].map(|attempt| world.ask(attempt, 20)), [Some(10), Some(0), Some(10)]);
    assert_eq!(world.tallies[&HOLDER].takings.total, Amount(20), "it makes no room under the cap");
}

#[test]
fn the_tally_that_a_member_left_holds_until_it_is_back() {
    let mut world = World::new(0);
    world.recoveries.saved.insert(MEMBER, world.tallies.remove(&MEMBER).unwrap());
    world.count.note_leaving(MEMBER);
    assert_eq!(world.ask(1, 20), Some(10));
    let report = Report { instance: MEMBER, need: Some(Amount::ZERO), ..Report::default() };
    world.count.grant(&report, &mut Takings::default(), None, ROOT);
    assert_eq!(world.ask(2, 20), None);
}
