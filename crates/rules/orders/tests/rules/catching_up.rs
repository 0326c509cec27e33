use meterline_orders::*;
use meterline_protocol::{AccountId, AccountIndex, Amount, SecretKey, ledger::Repaid};

use crate::store::*;

const PRICE: u64 = 10;
const OTHER: AccountId = AccountId { index: AccountIndex(1), ..ACCOUNT };
const ORIGIN: u64 = 7;

/// A store, the pair at its hub, and what its payer has really had.
#[derive(Clone)]
struct World {
    store: Store,
    copy: Rows,
    /// The newest receipt's previous total, and its attempt.
    hub: Option<(u64, AttemptKey)>,
    work: u64,
    refunded: u64,
    counts: Vec<Repaid>,
    /// How much the faults so far may have cost the provider.
    bound: u64,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    Pay,
    /// The hub takes the voucher, and the store does not hear of it.
    PayUnheard,
    Sell,
    Refund,
    Restart,
    Copy,
    Lose,
    PutBack,
    Restore,
}

impl World {
    fn new() -> Self {
        let mut store = Store::with_credit(0);
        store.run = 1;
        let (copy, counts) = Default::default();
        Self { store, copy, hub: None, work: 0, refunded: 0, counts, bound: 0 }
    }

    fn total(&self) -> u64 {
        self.hub.map_or(0, |it| it.1.total.0)
    }

    /// Gives the rules what they ask for, as a processor does.
    fn take(&mut self, mut take: Take) -> Verdict {
        take.findings.clear();
        loop {
            let finding = match self.store.take(&take) {
                Verdict::AskNewest => self.hub.map_or(Finding::NoReceipt, |it| receipt(it.0, it.1)),
                Verdict::AskRooted(proof) => {
                    let (refunded, since_ms) = (Amount(self.refunded), self.store.now_ms - 1);
                    let (proof, counts, origin) = (*proof, self.counts.clone(), ORIGIN);
                    let rooted =
                        Rooted { proof, refunded, counts, origin, is_booked: false, since_ms };
                    Finding::Rooted(rooted.into())
                }
                verdict => return verdict,
            };
            take.findings = vec![finding, Finding::Asked];
        }
    }

    fn inquire(&mut self) -> u64 {
        let mut inquiry = self.store.payment(0);
        inquiry.order.limit = Amount::ZERO;
        assert_eq!(self.take(inquiry), Verdict::Done);
        self.store.credit()
    }

    fn pay(&mut self, rise: u64, is_heard: bool) {
        let (previous, payment) = (self.total(), self.store.payment(self.total() + rise));
        let Verdict::Send(attempt) = self.take(payment) else { panic!("it was not sent") };
        self.hub = Some((previous, attempt));
        if is_heard {
            self.store.learn([receipt(previous, attempt)]);
        }
    }

    fn last_credit(&self) -> u64 {
        self.hub.map_or(0, |it| {
            it.1.figure(self.store.figure_key).unwrap().0.saturating_sub(self.refunded)
        })
    }

    fn replace(&mut self, rows: Rows) {
        let open = rows.attempts.len() as u64 * 2 * PRICE;
        self.bound += self.last_credit() + rows.balance.unspent.0 + open;
        self.store.rows = rows;
        self.store.run += 1;
    }

    fn play(&mut self, event: Event) {
        self.store.now_ms += 10;
        match event {
            Event::Pay => self.pay(2 * PRICE, true),
            Event::PayUnheard => {
                self.pay(2 * PRICE, false);
                self.store.run += 1;
            }
            Event::Sell if self.store.credit() >= PRICE => {
                let call = self.store.new_call();
                self.store.buy(call, 0, PRICE, wholly(PRICE));
                self.store.finish(call, PRICE, false);
                self.store.run(Command::Confirm { call });
                self.work += PRICE;
            }
            Event::Refund if self.inquire() >= PRICE => {
                let rows = &mut self.store.rows;
                let paid = rows.refunds.get_or_insert_default().paid.entry(ACCOUNT).or_default();
                let before = rows.pairs.get(&ACCOUNT).map_or(0, |it| it.repaid_before.0);
                // The ledger refuses a store that is behind its count.
                if paid.0 + before == self.refunded {
                    *paid += Amount(PRICE);
                    rows.balance.unspent -= Amount(PRICE);
                    rows.balance.pledged = rows.balance.pledged.min(rows.balance.unspent);
                    self.refunded += PRICE;
                }
            }
            Event::Sell | Event::Refund => {}
            Event::Restart => self.store.run += 1,
            Event::Copy => self.copy = self.store.rows.clone(),
            Event::Lose => self.replace(Rows::default()),
            Event::PutBack => self.replace(self.copy.clone()),
            Event::Restore => {
                self.replace(self.copy.clone());
                self.store.rows.restore(self.store.now_ms - 1);
            }
        }
    }

    fn explore(&self, history: &mut Vec<Event>) {
        use Event::*;
        let has = self.clone().inquire() + self.work + self.refunded;
        assert!(has >= self.total(), "the payer loses after {history:?}");
        assert!(has - self.total() <= self.bound, "the provider loses too much after {history:?}");
        for event in [Pay, PayUnheard, Sell, Refund, Restart, Copy, Lose, PutBack, Restore] {
            if history.len() < 5 {
                let mut next = self.clone();
                history.push(event);
                next.play(event);
                next.explore(history);
                history.pop();
            }
        }
    }
}

// known limit: journal/bugs/refunds/lost-folder-loses-credit.md
#[test]
fn no_loss_of_a_store_costs_its_payer_and_the_provider_loses_at_most_the_last_credit_and_the_copys()
{
    let mut world = World::new();
    world.play(Event::Pay);
    world.explore(&mut vec![Event::Pay]);
    World::new().explore(&mut Vec::new());
}

#[test]
fn held_funds_and_unconfirmed_charges_outlast_the_store() {
    let mut world = World::new();
    world.pay(100, true);
    let [_running, unconfirmed, sent] = [(); 3].map(|()| world.store.start(PRICE).unwrap());
    [unconfirmed, sent].into_iter().for_each(|it| drop(world.store.finish(it, PRICE, false)));
    world.store.run(Command::Confirm { call: sent });
    world.pay(1, true);
    world.play(Event::Lose);
    assert_eq!(world.inquire(), 101 - PRICE);
}

#[test]
fn credit_that_was_caught_up_is_no_cash_or_revenue_and_runs_no_lost_order() {
    let mut world = World::new();
    world.pay(MIN_REFUND.0, true);
    let lost = world.store.new_call();
    world.play(Event::Lose);
    world.store.limit = 0;
    let credit = world.inquire();
    assert!((MIN_REFUND.0..=MIN_REFUND.0 + MIN_REFUND.0 / 16_384).contains(&credit));
    assert_eq!(world.store.buy(lost, 9, PRICE, wholly(PRICE)), Verdict::Expired);
    world.store.wait(PLEDGE_MS);
    assert_eq!(
        (world.store.rows.balance.pledged.0, world.store.rows.idle_since_s()),
        (credit, None)
    );
}

#[test]
fn a_live_twin_takes_the_last_credit_once_for_each_start_and_no_later_payment() {
    let mut world = World::new();
    world.pay(50, true);
    let mut twin = World { hub: world.hub, ..World::new() };
    assert_eq!(twin.inquire(), 50);
    world.pay(30, true);
    twin.hub = world.hub;
    twin.store.learn([receipt(50, world.hub.unwrap().1)]);
    assert_eq!(twin.inquire(), 50);
}

#[test]
fn another_accounts_credit_stays_and_an_id_with_no_figure_brings_none() {
    for has_figure in [true, false] {
        let mut world = World::new();
        world.pay(50, true);
        world.play(Event::Lose);
        let rows = &mut world.store.rows;
        *rows = Rows::with_credit(Amount(200));
        rows.pairs
            .insert(OTHER, Pair { newest: Amount(200), is_final: true, ..Pair::default() }.into());
        world.hub.as_mut().unwrap().1.id[7] ^= u8::from(!has_figure);
        let brought = 50 * u64::from(has_figure);
        assert_eq!((world.inquire(), world.store.rows.balance.doubted.0), (200 + brought, brought));
    }
}

#[test]
fn a_figure_that_was_made_without_the_hot_key_brings_nothing() {
    for key in [FigureKey::default(), FigureKey::new(&SecretKey::from_seed([2; 32]))] {
        let mut forger = World::new();
        forger.store.figure_key = key;
        forger.pay(50, true);
        assert_eq!(World { hub: forger.hub, ..World::new() }.inquire(), 0);
    }
}

fn count(account: AccountId, total: u64) -> Repaid {
    Repaid { origin: ORIGIN, account, total: Amount(total), store: ORIGIN, totals: Amount::ZERO }
}

#[test]
fn no_release_frees_what_another_account_may_have_had_back() {
    let mut world = World::new();
    world.pay(50, true);
    world.counts.push(count(OTHER, 30));
    world.play(Event::Lose);
    assert_eq!(world.inquire(), 50);
    world.store.run(Command::Refund(RefundStep::Release));
    assert_eq!(world.store.rows.balance.pledged, Amount(30));
}

#[test]
fn an_ancestors_refund_counts_once_although_a_figure_and_a_count_both_show_it() {
    let mut world = World::new();
    world.pay(50, true);
    world.play(Event::Copy);
    world.play(Event::Refund);
    world.counts.push(count(ACCOUNT, PRICE));
    world.pay(5, true);
    world.play(Event::Restore);
    assert_eq!(world.inquire(), 55 - PRICE);
    let (counts, ancestors) = (world.counts.clone(), vec![ORIGIN]);
    world.store.run(Command::Refund(RefundStep::CatchUp { counts, ancestors }));
    world.pay(100, true);
    (0..10).for_each(|_| world.play(Event::Sell));
    world.pay(1, true);
    world.play(Event::Lose);
    assert_eq!(world.inquire(), 56 - PRICE);
}

#[test]
fn a_figure_lowers_a_backups_credit_and_no_other() {
    for (is_restored, credit) in [(true, 1), (false, 50)] {
        let mut world = World::new();
        world.pay(50, true);
        world.play(Event::Copy);
        (0..5).for_each(|_| world.play(Event::Sell));
        world.pay(1, true);
        world.play(if is_restored { Event::Restore } else { Event::PutBack });
        assert_eq!(world.inquire(), credit);
    }
}

#[test]
fn a_refund_is_unknown_while_the_accounts_that_paid_its_credit_are() {
    let mut store = Store::with_credit(MIN_REFUND.0);
    let call = store.new_call();
    let mut take = store.order(call, REFUND_SEQ, 0, Purpose::Resume);
    take.findings.push(Finding::UnknownAccounts);
    assert_eq!(store.take(&take), Verdict::AskAccounts);
}
