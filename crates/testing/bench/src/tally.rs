//! The figures of a run as they are counted. Tallies add up, so any number of threads or
//! machines can each keep their own.
//!
//! A good voucher is counted as *due* when it is planned, and its wait when its receipt comes.
//! So one that is shed, overtaken or never answered is left over: unserved, an endless wait.

use std::{collections::VecDeque, io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use hdrhistogram::Histogram;
use serde::Serialize;

use crate::{
    time::{MILLISECOND, Micros, SECOND},
    workload::Workload,
};

/// The longest that a failover may keep a voucher waiting.
pub const PROMISED: Micros = 10 * SECOND;
const SLOT: Micros = 10 * MILLISECOND;
/// An outage is measured in windows of this many slots.
const WINDOW: usize = 10;
/// A wait is filed as sealing or not this long after its plan, when the seals by then are known.
const HINDSIGHT: Micros = 2 * SECOND;

/// Waits in milliseconds. `None` is endless.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

#[derive(Clone)]
pub struct Waits(Histogram<u64>);

impl Waits {
    pub fn new(digits: u8) -> Self {
        Self(Histogram::new(digits).expect("a histogram can be this precise"))
    }

    pub fn record(&mut self, wait: Micros) {
        self.0.record(wait.max(0) as u64).expect("the histogram grows to fit");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows to fit");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// Of these waits and `endless` more. All are zero if there are none at all.
    pub fn percentiles(&self, endless: u64) -> Percentiles {
        let at = |quantile: f64| {
            let rank = (quantile * (self.count() + endless) as f64).ceil();
            let among_served = (rank - 0.5).max(0.0) / self.count().max(1) as f64;
            (rank <= self.count() as f64)
                .then(|| self.0.value_at_quantile(among_served) as f64 / 1e3)
        };
        Percentiles { p50: at(0.5), p99: at(0.99), p999: at(0.999), max: at(1.0) }
    }
}

impl BorshSerialize for Waits {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let steps = self.0.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()));
        BorshSerialize::serialize(&(self.0.sigfig(), steps.collect::<Vec<_>>()), writer)
    }
}

impl BorshDeserialize for Waits {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (digits, steps) = <(u8, Vec<(u64, u64)>)>::deserialize_reader(reader)?;
        let mut waits = Histogram::new(digits).map_err(io::Error::other)?;
        for (wait, count) in steps {
            waits.record_n(wait, count).map_err(io::Error::other)?;
        }
        Ok(Self(waits))
    }
}

/// Of vouchers planned in the measured time, but `receipts` by when they came.
#[derive(Clone)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct StreamTally {
    pub receipts: u64,
    pub due: u64,
    pub unfunded: u64,
    pub shed: u64,
    pub bad: u64,
    /// Good vouchers that named their price.
    pub priced: u64,
    pub waits: Waits,
}

impl StreamTally {
    fn new() -> Self {
        Self { receipts: 0, due: 0, unfunded: 0, shed: 0, bad: 0, priced: 0, waits: Waits::new(3) }
    }

    pub fn unserved(&self) -> u64 {
        self.due - self.waits.count()
    }

    fn sum<'a>(tallies: impl Iterator<Item = &'a Self>) -> Self {
        let mut sum = Self::new();
        tallies.for_each(|tally| sum.merge(tally));
        sum
    }

    fn merge(&mut self, other: &Self) {
        self.receipts += other.receipts;
        self.due += other.due;
        self.unfunded += other.unfunded;
        self.shed += other.shed;
        self.bad += other.bad;
        self.priced += other.priced;
        self.waits.merge(&other.waits);
    }
}

/// One second of the run, warm-up included.
#[derive(Clone)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Second {
    pub receipts: u64,
    pub due: u64,
    pub waits: Waits,
}

/// Of one hub's vouchers that were planned in one slot.
#[derive(Clone, Copy, Default)]
#[derive(BorshSerialize, BorshDeserialize)]
struct Slot {
    due: u32,
    served: u32,
    /// Served within a second.
    timely: u32,
    /// Served within the promised time.
    as_promised: u32,
    longest_wait: Micros,
}

/// Where a good voucher is counted.
#[derive(Clone, Copy)]
pub struct Place {
    pub hub: usize,
    pub stream: usize,
    pub planned: Micros,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Tally {
    pub measured: Range<Micros>,
    /// By hub, then by stream.
    streams: Vec<Vec<StreamTally>>,
    pub seconds: Vec<Second>,
    /// How long after its planned time each voucher was handed to its connection.
    pub lateness: Waits,
    slots: Vec<Vec<Slot>>,
    sealing: Waits,
    /// The hub, planned time and wait of receipts not yet filed as sealing or not.
    unfiled: VecDeque<(usize, Micros, Micros)>,
}

impl Tally {
    pub fn new(workload: &Workload) -> Self {
        let measured = workload.measured();
        let second = Second { receipts: 0, due: 0, waits: Waits::new(2) };
        let slots = vec![Slot::default(); (measured.end / SLOT) as usize + 1];
        Self {
            streams: vec![vec![StreamTally::new(); workload.streams.len()]; workload.hubs.into()],
            seconds: vec![second; (measured.end / SECOND) as usize + 1],
            lateness: Waits::new(3),
            slots: vec![slots; workload.hubs.into()],
            sealing: Waits::new(3),
            unfiled: VecDeque::new(),
            measured,
        }
    }

    /// The counts of that hub and stream, if the planned time is measured.
    pub fn counts(&mut self, Place { hub, stream, planned }: Place) -> Option<&mut StreamTally> {
        self.measured.contains(&planned).then(|| &mut self.streams[hub][stream])
    }

    pub fn due(&mut self, place @ Place { hub, planned, .. }: Place) {
        self.slots[hub][(planned / SLOT) as usize].due += 1;
        self.seconds[(planned / SECOND) as usize].due += 1;
        if let Some(stream) = self.counts(place) {
            stream.due += 1;
        }
    }

    /// It was rightly refused as over the limit, so it was not due after all.
    pub fn unfunded(&mut self, place @ Place { hub, planned, .. }: Place) {
        self.slots[hub][(planned / SLOT) as usize].due -= 1;
        self.seconds[(planned / SECOND) as usize].due -= 1;
        if let Some(stream) = self.counts(place) {
            stream.due -= 1;
            stream.unfunded += 1;
        }
    }

    pub fn served(&mut self, place @ Place { hub, planned, .. }: Place, now: Micros) {
        let (wait, slot) = (now - planned, &mut self.slots[hub][(planned / SLOT) as usize]);
        slot.served += 1;
        slot.timely += u32::from(wait <= SECOND);
        slot.as_promised += u32::from(wait <= PROMISED);
        slot.longest_wait = slot.longest_wait.max(wait);
        self.seconds[(planned / SECOND) as usize].waits.record(wait);
        if let Some(second) = self.seconds.get_mut((now / SECOND) as usize) {
            second.receipts += 1;
        }
        if let Some(stream) = self.counts(Place { planned: now, ..place }) {
            stream.receipts += 1;
        }
        if let Some(stream) = self.counts(place) {
            stream.waits.record(wait);
        }
        // In the warm-up too, so that the queue has grown to its size before anything is measured.
        self.unfiled.push_back((hub, planned, wait));
    }

    /// Files the waits that are old enough. `seals` are by hub, in order: from seal to root.
    pub fn file(&mut self, seals: &[Vec<Range<Micros>>], now: Micros) {
        while let Some((hub, planned, wait)) = self.unfiled.pop_front_if(|w| w.1 < now - HINDSIGHT)
        {
            let seal = seals[hub].iter().rfind(|seal| seal.start <= planned);
            if planned >= self.measured.start && seal.is_some_and(|seal| planned <= seal.end) {
                self.sealing.record(wait);
            }
        }
    }

    pub fn merge(&mut self, other: Self) {
        let streams = self.streams.iter_mut().flatten().zip(other.streams.iter().flatten());
        streams.for_each(|(ours, theirs)| ours.merge(theirs));
        for (ours, theirs) in self.seconds.iter_mut().zip(&other.seconds) {
            ours.receipts += theirs.receipts;
            ours.due += theirs.due;
            ours.waits.merge(&theirs.waits);
        }
        for (ours, theirs) in self.slots.iter_mut().flatten().zip(other.slots.iter().flatten()) {
            ours.due += theirs.due;
            ours.served += theirs.served;
            ours.timely += theirs.timely;
            ours.as_promised += theirs.as_promised;
            ours.longest_wait = ours.longest_wait.max(theirs.longest_wait);
        }
        self.lateness.merge(&other.lateness);
        self.sealing.merge(&other.sealing);
        self.unfiled.extend(other.unfiled);
    }

    /// All hubs and streams together.
    pub fn total(&self) -> StreamTally {
        StreamTally::sum(self.streams.iter().flatten())
    }

    pub fn of_hub(&self, hub: usize) -> StreamTally {
        StreamTally::sum(self.streams[hub].iter())
    }

    pub fn of_stream(&self, stream: usize) -> StreamTally {
        StreamTally::sum(self.streams.iter().map(|at_hub| &at_hub[stream]))
    }

    /// The waits of vouchers planned during `seals`, and how many of them were served.
    pub fn sealing(&mut self, seals: &[Vec<Range<Micros>>]) -> (Percentiles, u64) {
        self.file(seals, Micros::MAX);
        let mut endless = 0;
        for (slots, seals) in self.slots.iter().zip(seals) {
            for seal in seals {
                let (start, end) =
                    (seal.start.max(self.measured.start), seal.end.min(self.measured.end));
                let slots =
                    (start <= end).then(|| &slots[(start / SLOT) as usize..=(end / SLOT) as usize]);
                endless +=
                    slots.into_iter().flatten().map(|s| u64::from(s.due - s.served)).sum::<u64>();
            }
        }
        (self.sealing.percentiles(endless), self.sealing.count())
    }

    /// The hub's vouchers that waited longer than promised or were never served: when they were
    /// planned, to within a slot, and how many there were.
    pub fn overdue(&self, hub: usize) -> impl Iterator<Item = (Range<Micros>, u32)> {
        let slots = (0..).step_by(SLOT as usize).zip(&self.slots[hub]);
        let counted = slots.map(|(start, slot)| (start..start + SLOT, slot.due - slot.as_promised));
        counted.filter(|(_, count)| *count > 0)
    }

    /// The longest that any of the hub's vouchers had been waiting at some moment of this `span`, to
    /// within a slot. `None` if one that was planned in it was never served.
    pub fn longest_wait(&self, hub: usize, span: Range<Micros>) -> Option<Micros> {
        let slots = (0..span.end).step_by(SLOT as usize).zip(&self.slots[hub]);
        let mut longest = 0;
        for (start, slot) in slots {
            if slot.served < slot.due
                && (span.start / SLOT..span.end / SLOT).contains(&(start / SLOT))
            {
                return None;
            }
            if start + SLOT + slot.longest_wait > span.start {
                longest = slot.longest_wait.min(span.end - start).max(longest);
            }
        }
        Some(longest)
    }

    /// Whether the [outage](Self::outage) after `event` went on past `deadline`, and not only because
    /// of the `next` event.
    pub fn is_out_after(
        &self,
        hub: usize,
        event: Micros,
        next: Option<Micros>,
        deadline: Micros,
    ) -> bool {
        let end = self.outage(hub, event, next).map_or(self.measured.end, |outage| event + outage);
        end.min(next.map_or(Micros::MAX, |next| next - SECOND)) > deadline
    }

    /// How long after `event` it took for 99% of the hub's new vouchers to be served within a
    /// second, and to stay so until the `next` event. `None` if the run ended first.
    pub fn outage(&self, hub: usize, event: Micros, next: Option<Micros>) -> Option<Micros> {
        let slots = self.slots[hub].get((event / SLOT) as usize..).unwrap_or_default();
        // Whether each window was out. One without vouchers says nothing.
        let windows = slots.chunks(WINDOW).map(|slots| {
            let sum = |count: fn(&Slot) -> u32| slots.iter().map(|s| u64::from(count(s))).sum();
            let (due, timely): (u64, u64) = (sum(|slot| slot.due), sum(|slot| slot.timely));
            (due > 0).then_some(timely * 100 < due * 99)
        });
        let windows: Vec<_> = windows.collect();
        // What was planned in the last second before the next event may be that event's victim.
        let own = next.map_or(Micros::MAX, |next| next - SECOND - event) / SLOT;
        let own = (own.max(0) as usize / WINDOW + 1).min(windows.len());
        let Some(last_out) = windows[..own].iter().rposition(|out| *out == Some(true)) else {
            return Some(0);
        };
        let back = last_out + windows[last_out..].iter().position(|out| *out == Some(false))?;
        Some((back * WINDOW) as Micros * SLOT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{time::micros, workload::tests::plain_with};

    /// A voucher every millisecond of a 1 + 9 s run, each waiting as long as `wait` says.
    fn tally(wait: impl Fn(f64) -> Option<f64>) -> Tally {
        let workload = plain_with("", "").unwrap();
        let mut halves = [Tally::new(&workload), Tally::new(&workload)];
        for ms in 0..10_000 {
            let (half, planned) = (&mut halves[ms % 2], ms as Micros * MILLISECOND);
            let place = Place { hub: 0, stream: 0, planned };
            half.due(place);
            if let Some(wait) = wait(ms as f64 / 1e3) {
                half.served(place, planned + micros(wait));
            }
        }
        let [mut tally, other] = halves;
        tally.merge(other);
        tally
    }

    #[test]
    fn an_unserved_voucher_is_an_endless_wait_unless_it_was_in_the_warm_up() {
        let total = tally(|at| (!(0.5..1.05).contains(&at)).then_some(0.002)).total();
        let expected = Percentiles { p50: Some(2.0), p99: Some(2.0), p999: None, max: None };
        assert_eq!((total.unserved(), total.waits.percentiles(50)), (50, expected));
    }

    #[test]
    fn receipts_that_come_after_the_end_are_not_throughput() {
        assert_eq!(tally(Some).total().receipts, 4_500);
    }

    #[test]
    fn sealing_waits_are_those_planned_between_a_seal_and_its_root() {
        let mut tally = tally(|at| Some(if (3.0..=4.0).contains(&at) { 0.002 } else { 0.001 }));
        let (waits, count) = tally.sealing(&[vec![-SECOND..SECOND / 2, 3 * SECOND..4 * SECOND]]);
        assert_eq!((waits.p50, count), (Some(2.0), 1_001));
    }

    #[test]
    fn a_single_voucher_that_is_late_or_unserved_is_overdue() {
        let tally = tally(|at| match (at * 1e3).round() as u32 {
            2001 => Some(10.0),
            3001 => Some(10.001),
            4001 => None,
            _ => Some(0.002),
        });
        let slot = |start| (start * SECOND..start * SECOND + SLOT, 1);
        assert_eq!(Vec::from_iter(tally.overdue(0)), [slot(3), slot(4)]);
    }

    #[test]
    fn a_faults_longest_wait_is_that_of_the_vouchers_that_waited_before_the_next() {
        // A fault at 5 s holds up the vouchers that are on their way then.
        let wait = |at| if (4.9..5.1).contains(&at) { 3.0 } else { 0.4 };
        let tally = tally(|at| (at < 9.0).then_some(wait(at)));
        let longest = |from, until| tally.longest_wait(0, from * SECOND..until * SECOND);
        assert_eq!(
            [longest(2, 5), longest(5, 9), longest(6, 9), longest(5, 10)],
            [Some(micros(0.4)), Some(micros(3.0)), Some(micros(3.0)), None]
        );
    }

    #[test]
    fn an_outage_misses_a_deadline_unless_it_ends_or_the_next_fault_comes_first() {
        for (name, until, next, is_out) in [
            ("in time", 5.0, None, false),
            ("too long", 5.1, None, true),
            ("endless", 99.0, None, true),
            ("on into a much later fault", 99.0, Some(7 * SECOND), true),
            ("on into the next fault", 99.0, Some(6 * SECOND), false),
        ] {
            let tally = tally(|at| Some(if (2.0..until).contains(&at) { 1.1 } else { 0.9 }));
            assert_eq!(tally.is_out_after(0, 2 * SECOND, next, 5 * SECOND), is_out, "{name}");
        }
    }

    #[test]
    fn an_outage_lasts_until_vouchers_are_timely_for_good() {
        type Late = fn(f64) -> bool;
        let cases: [(&str, Late, Option<f64>); 6] = [
            ("not felt", |_| false, Some(0.0)),
            ("one stretch", |at| (2.0..3.5).contains(&at), Some(1.5)),
            ("a relapse", |at| (2.0..2.5).contains(&at) || (4.0..4.2).contains(&at), Some(2.2)),
            ("the next fault's", |at| (5.99..7.0).contains(&at), Some(0.0)),
            ("on into the next", |at| (2.0..8.0).contains(&at), Some(6.0)),
            ("for ever", |at| at >= 2.0, None),
        ];
        for (name, late, expected) in cases {
            let tally = tally(|at| Some(if late(at) { 1.1 } else { 0.9 }));
            assert_eq!(
                tally.outage(0, 2 * SECOND, Some(6 * SECOND)),
                expected.map(micros),
                "{name}"
            );
        }
    }
}
