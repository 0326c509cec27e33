//! Which providers are established at one hub, and how much each may send as such.
//!
//! A provider is established by the rate at which it was served while the hub was not overloaded.
//! Those rates fitted the machine together, so they still do. Each provider is allowed twice its
//! rate and a small burst. Whatever it sends beyond that competes with all other registered callers.
//!
//! A hub's replicas count the rates from the log, and its relays copy them from the hub.

use std::{
    sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use meterline_protocol::{
    ProviderId,
    rules::{MAX_RATES_IN_PAGE, ProviderRule, RatesPage, Rules},
};
use parking_lot::Mutex;
use tokio::time::Instant;

/// How often rates are updated.
pub const PERIOD: Duration = Duration::from_secs(1);
/// A rate is the larger of two exponentially weighted moving averages, over about these many periods.
/// So it rises soon and outlasts a pause. Each average adds up, over all providers, to no more than
/// the hub has served, so names that take turns earn at most twice its capacity together.
const AVERAGED_PERIODS: [u64; 2] = [2, 16];
/// Averages are stored in units of one voucher in this many periods. A provider that was paid once
/// therefore stays established for over a minute.
const SCALE: u64 = 32_768;
/// How many vouchers any established provider may send in a period, beyond twice its rate.
const BURST: u64 = 16;
const PERIOD_NS: u64 = PERIOD.as_nanos() as u64;

/// Every provider's rate. Any thread may use it. An unknown provider's rate is 0.
pub struct Rates {
    created: Instant,
    by_provider: boxcar::Vec<Rate>,
    /// Each provider's count, which wraps. It has one writer, so it needs no locked instruction, and it
    /// shares no cache line with what other threads read for each voucher.
    served: boxcar::Vec<AtomicU32>,
    total: AtomicU64,
    is_overloaded: AtomicBool,
    was_overloaded_last_period: AtomicBool,
    /// The rules that the providers' entries reflect.
    rules: Mutex<Rules>,
}

#[derive(Default)]
struct Rate {
    served_before_this_period: AtomicU32,
    served_last_period: AtomicU32,
    scaled_averages: [AtomicU64; 2],
    /// Whether the operator has fixed its rate, which is then `weight`.
    has_rule: AtomicBool,
    weight: AtomicU32,
    /// All ones if the operator refuses it, and otherwise zero, so that a flipped bit shows (R8).
    refusal: AtomicU8,
    /// The time up to which its allowance has been spent, on the clock of [`Allowances`].
    spent_until_ns: AtomicU64,
}

/// The providers' allowances at one instant. Each is a token bucket, kept as a single time by the
/// generic cell rate algorithm. It holds one period's worth, which covers the backlog of a failover.
#[derive(Clone, Copy)]
pub struct Allowances<'a> {
    rates: &'a Rates,
    now_ns: u64,
}

impl Allowances<'_> {
    /// See [`Rates::per_second`].
    pub fn rate(self, provider: ProviderId) -> u32 {
        self.rates.per_second(provider)
    }

    /// Takes one voucher from the provider's allowance. Returns false if it has none left.
    pub fn spend(self, provider: ProviderId) -> bool {
        let Some(rate) = self.rates.get(provider) else { return false };
        let per_second = u64::from(rate.per_second());
        if per_second == 0 {
            return false;
        }
        let cost_ns = PERIOD_NS / (2 * per_second + BURST);
        let oldest_ns = self.now_ns - PERIOD_NS;
        let spend =
            |until: u64| Some(until.max(oldest_ns) + cost_ns).filter(|it| *it <= self.now_ns);
        rate.spent_until_ns.try_update(Relaxed, Relaxed, spend).is_ok()
    }
}

/// The sum of the rates of one connection's providers. It is added up at most once in a period.
#[derive(Default)]
pub struct SumOfRates {
    sum: f64,
    expires_ns: u64,
}

impl SumOfRates {
    pub fn get(
        &mut self,
        allowances: Allowances<'_>,
        providers: impl Iterator<Item = ProviderId>,
    ) -> f64 {
        if allowances.now_ns >= self.expires_ns {
            self.sum = providers.map(|it| f64::from(allowances.rates.per_second(it))).sum();
            self.expires_ns = allowances.now_ns + PERIOD_NS;
        }
        self.sum
    }
}

impl Default for Rates {
    fn default() -> Self {
        Self {
            created: Instant::now(),
            by_provider: boxcar::Vec::new(),
            served: boxcar::Vec::new(),
            total: AtomicU64::new(0),
            is_overloaded: AtomicBool::new(false),
            was_overloaded_last_period: AtomicBool::new(false),
            rules: Mutex::default(),
        }
    }
}

impl Rates {
    /// Makes room for providers with ids below `count`. Only one thread may call it.
    pub fn grow_to(&self, count: usize) {
        while self.by_provider.count() < count {
            let rules = self.rules.lock();
            let rate = Rate::default();
            rate.set_rule(rules.providers.get(&ProviderId(self.by_provider.count() as u32)));
            self.served.push(AtomicU32::new(0));
            self.by_provider.push(rate);
        }
    }

    /// Puts the operator's rules into effect, unless they are older than those that are.
    pub fn follow(&self, rules: &Rules) {
        let mut current = self.rules.lock();
        if rules.version <= current.version {
            return;
        }
        for &provider in current.providers.keys().chain(rules.providers.keys()) {
            if let Some(rate) = self.get(provider) {
                rate.set_rule(rules.providers.get(&provider));
            }
        }
        *current = rules.clone();
    }

    pub fn rules_version(&self) -> u64 {
        self.rules.lock().version
    }

    pub fn is_refused(&self, provider: ProviderId) -> bool {
        match self.get(provider).map_or(0, |rate| rate.refusal.load(Relaxed)) {
            0 => false,
            u8::MAX => true,
            _ => panic!("a provider's rule is damaged: check this machine's memory"),
        }
    }

    /// Vouchers a second, rounded up. It is 0 unless the provider is established.
    pub fn per_second(&self, provider: ProviderId) -> u32 {
        self.get(provider).map_or(0, Rate::per_second)
    }

    /// The sum of all rates, as of the last [`Self::end_period`].
    pub fn total(&self) -> u64 {
        self.total.load(Relaxed)
    }

    pub fn allowances(&self, now: Instant) -> Allowances<'_> {
        let now_ns = (now - self.created).as_nanos() as u64 + PERIOD_NS;
        Allowances { rates: self, now_ns }
    }

    /// Counts a voucher that raised a total. Only one thread may call it.
    pub fn count_served(&self, provider: ProviderId) {
        if let Some(served) = self.served.get(provider.0 as usize) {
            served.store(served.load(Relaxed).wrapping_add(1), Relaxed);
        }
    }

    /// Keeps this period and the one before it from changing any rate. So a flood can neither earn
    /// a rate nor wear down another's, even though it is noticed a moment after it begins.
    pub fn note_overload(&self) {
        self.is_overloaded.store(true, Relaxed);
    }

    /// Updates the rates from what was counted. Returns false if an overload kept them as they were.
    pub fn end_period(&self) -> bool {
        let is_overloaded = self.is_overloaded.swap(false, Relaxed);
        let was_overloaded = self.was_overloaded_last_period.swap(is_overloaded, Relaxed);
        let counts = !is_overloaded && !was_overloaded;
        let mut total = 0;
        for (provider, rate) in &self.by_provider {
            let ever = self.served[provider].load(Relaxed);
            let newest = ever.wrapping_sub(rate.served_before_this_period.swap(ever, Relaxed));
            let served = rate.served_last_period.swap(newest, Relaxed);
            if counts {
                rate.average_in(served);
            }
            total += u64::from(rate.per_second());
        }
        self.total.store(total, Relaxed);
        counts
    }

    /// The rates that providers have earned, from `from` on. The operator's rules are not in them.
    pub fn page(&self, from: ProviderId) -> RatesPage {
        let mut page = RatesPage { from, next: None, rates: Vec::new() };
        for (provider, rate) in self.range(from, None) {
            if page.rates.len() == MAX_RATES_IN_PAGE {
                page.next = Some(provider);
                break;
            }
            if rate.earned() > 0 {
                page.rates.push((provider, rate.earned()));
            }
        }
        page
    }

    /// Replaces the rates that `page` covers.
    pub fn copy(&self, page: &RatesPage) {
        let mut listed = page.rates.iter().peekable();
        for (provider, rate) in self.range(page.from, page.next) {
            let entry = listed.next_if(|(listed, _)| *listed == provider);
            rate.set_earned(entry.map_or(0, |&(_, earned)| earned));
        }
    }

    /// Raises to the value in `page` each rate that is below it.
    pub fn raise(&self, page: &RatesPage) {
        for &(provider, earned) in &page.rates {
            if let Some(rate) = self.get(provider).filter(|rate| rate.earned() < earned) {
                rate.set_earned(earned);
            }
        }
    }

    fn range(
        &self,
        from: ProviderId,
        end: Option<ProviderId>,
    ) -> impl Iterator<Item = (ProviderId, &Rate)> {
        let ids = (from.0..end.map_or(u32::MAX, |end| end.0)).map(ProviderId);
        ids.map_while(|provider| Some((provider, self.get(provider)?)))
    }

    fn get(&self, provider: ProviderId) -> Option<&Rate> {
        self.by_provider.get(provider.0 as usize)
    }
}

impl Rate {
    fn per_second(&self) -> u32 {
        if self.has_rule.load(Relaxed) { self.weight.load(Relaxed) } else { self.earned() }
    }

    fn earned(&self) -> u32 {
        let [short, long] = self.scaled_averages.each_ref().map(|average| average.load(Relaxed));
        short.max(long).div_ceil(SCALE) as u32
    }

    fn set_earned(&self, per_second: u32) {
        for average in &self.scaled_averages {
            average.store(u64::from(per_second) * SCALE, Relaxed);
        }
    }

    fn average_in(&self, served: u32) {
        for (average, periods) in self.scaled_averages.iter().zip(AVERAGED_PERIODS) {
            let sum = average.load(Relaxed) * (periods - 1) + u64::from(served) * SCALE;
            average.store(sum / periods, Relaxed);
        }
    }

    fn set_rule(&self, rule: Option<&ProviderRule>) {
        let weight = match rule {
            Some(&ProviderRule::Weight(weight)) => weight,
            Some(ProviderRule::Refuse) | None => 0,
        };
        self.weight.store(weight, Relaxed);
        self.has_rule.store(rule.is_some(), Relaxed);
        self.refusal.store(if rule == Some(&ProviderRule::Refuse) { u8::MAX } else { 0 }, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::rules::{Rule, RuleChange};

    use super::*;

    const PROVIDER: ProviderId = ProviderId(0);

    /// A number of periods, the vouchers served in each, and whether the hub was overloaded.
    type Stretch = (u32, u32, bool);

    fn rates_for(providers: usize) -> Rates {
        let rates = Rates::default();
        rates.grow_to(providers);
        rates
    }

    /// How many vouchers are covered in one period, once all that was saved has been spent.
    fn allowance(rates: &Rates) -> u64 {
        let spent_until = Duration::from_nanos(rates.by_provider[0].spent_until_ns.load(Relaxed));
        let spend_all = |at| {
            let allowances = rates.allowances(rates.created + spent_until + at);
            (0..).take_while(|_| allowances.spend(PROVIDER)).count() as u64
        };
        let saved = spend_all(Duration::ZERO);
        let allowance = spend_all(PERIOD);
        assert_eq!(saved, allowance);
        allowance
    }

    #[test]
    fn a_rate_is_earned_and_lost_only_while_there_is_no_overload() {
        let cases: [(&[Stretch], u32); 6] = [
            (&[(300, 100, false)], 100),
            (&[(300, 100, true)], 0),
            (&[(300, 100, false), (900, 0, true), (900, 5000, true)], 100),
            (&[(1, 1, false), (60, 0, false)], 1),
            (&[(300, 100, false), (300, 0, false)], 0),
            // The flood is noticed in the period after its first.
            (&[(1, 5000, false), (9, 5000, true), (2, 0, false)], 0),
        ];
        for (stretches, expected) in cases {
            let rates = rates_for(1);
            for &(periods, served, was_overloaded) in stretches {
                for _ in 0..periods {
                    (0..served).for_each(|_| rates.count_served(PROVIDER));
                    if was_overloaded {
                        rates.note_overload();
                    }
                    rates.end_period();
                }
            }
            assert_eq!(rates.per_second(PROVIDER), expected, "{stretches:?}");
            let allowed = if expected == 0 { 0 } else { 2 * u64::from(expected) + BURST };
            assert_eq!(allowance(&rates), allowed);
        }
    }

    #[test]
    fn names_that_take_turns_earn_at_most_twice_what_was_served() {
        const NAMES: u32 = 64;
        const SERVED: u32 = 10_000;
        let rates = rates_for(NAMES as usize);
        for period in 0..3 * NAMES {
            (0..SERVED).for_each(|_| rates.count_served(ProviderId(period % NAMES)));
            rates.end_period();
            // Each rate is rounded up.
            assert!(rates.total() <= u64::from(2 * SERVED + NAMES), "{}", rates.total());
        }
    }

    /// Each of a hub's replicas and relays has rates of its own, which are copies.
    #[test]
    #[ignore = "known bug: journal/bugs/relays/k18-one-party-in-the-fair-queue.md"]
    fn a_provider_that_uses_several_places_has_its_allowance_only_once() {
        let page = RatesPage { rates: vec![(PROVIDER, 100)], ..RatesPage::default() };
        let places = [(); 3].map(|()| rates_for(1));
        places.iter().for_each(|rates| rates.copy(&page));
        assert_eq!(places.iter().map(allowance).sum::<u64>(), 200 + BURST);
    }

    #[test]
    #[ignore = "known bug: journal/bugs/relays/established-by-paying-oneself.md"]
    fn a_patient_flood_earns_no_more_than_an_honest_provider_has() {
        let (rates, attacker) = (rates_for(2), ProviderId(1));
        for _ in 0..300 {
            (0..10).for_each(|_| rates.count_served(PROVIDER));
            (0..1000).for_each(|_| rates.count_served(attacker));
            rates.end_period();
        }
        assert!(rates.per_second(attacker) <= rates.per_second(PROVIDER));
    }

    #[test]
    fn a_rule_overrides_the_earned_rate_until_it_is_removed() {
        let rates = rates_for(1);
        rates.raise(&RatesPage { rates: vec![(PROVIDER, 100)], ..RatesPage::default() });
        let mut rules = Rules::default();
        for (rule, allowed) in [
            (Some(ProviderRule::Weight(700)), 1400 + BURST),
            (Some(ProviderRule::Weight(0)), 0),
            (Some(ProviderRule::Refuse), 0),
            (None, 200 + BURST),
        ] {
            let older = rules.clone();
            let change = Rule::Provider { provider: PROVIDER, rule };
            rules.apply(RuleChange { version: rules.version, rule: change });
            rates.follow(&rules);
            rates.follow(&older);
            assert_eq!(allowance(&rates), allowed, "{rule:?}");
            assert_eq!(rates.is_refused(PROVIDER), rule == Some(ProviderRule::Refuse));
        }
    }

    #[test]
    fn pages_carry_every_rate_and_clear_those_that_were_lost() {
        const COUNT: u32 = 5 * MAX_RATES_IN_PAGE as u32;
        let everyone = |rate: fn(u32) -> u32| RatesPage {
            rates: (0..COUNT).map(|id| (ProviderId(id), rate(id))).collect(),
            ..RatesPage::default()
        };
        let hub = rates_for(COUNT as usize);
        hub.raise(&everyone(|id| id % 2 * id));
        let relay = rates_for(COUNT as usize);
        relay.raise(&everyone(|_| 7));
        let mut next = Some(PROVIDER);
        while let Some(from) = next {
            let page = hub.page(from);
            relay.copy(&page);
            next = page.next;
        }
        assert!((0..COUNT).all(|id| relay.per_second(ProviderId(id)) == id % 2 * id));
    }

    #[test]
    #[should_panic = "check this machine's memory"]
    fn a_flipped_bit_refuses_no_provider() {
        let rates = Rates::default();
        rates.grow_to(1);
        rates.by_provider[0].refusal.fetch_xor(1, Relaxed);
        rates.is_refused(ProviderId(0));
    }
}
