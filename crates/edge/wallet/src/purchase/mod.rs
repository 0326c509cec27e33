//! Which total a call signs. This is "Choosing the total" in `docs/x402.md`.

mod budgets;
mod outcomes;
mod retries;
mod streams;
mod turns;

use std::{
    cell::OnceCell,
    ops::{Deref, DerefMut},
};

use meterline_orders::{BALANCE_SEQ, CallId, Order};
use meterline_protocol::{
    AccountId, Signature, Voucher,
    ledger::{SignedMove, move_message},
};
use parking_lot::MutexGuard;

pub use self::{outcomes::Author, streams::Start};
use crate::{
    Day, Entry, PaymentError, Request, Units, Wallet, amount,
    call_state::{CallState, Sent},
    messages::Terms,
    pair::{Pair, Site, Standing},
    units,
    wallet::Shared,
};

/// A site could keep each voucher and call the order short. So beyond its limit, a call signs only
/// this many times the most that it can cost.
const MAX_EXTRA_COSTS: Units = 4;
/// After a sign of another wallet, this many calls ask what is needed before they raise the total.
const SHARED_FOR_CALLS: u32 = 16;

/// One call's part in a wallet's totals. It holds the wallet's lock.
pub struct Purchase<'a> {
    wallet: &'a Wallet,
    shared: MutexGuard<'a, Shared>,
    pub number: u64,
    today: OnceCell<Day>,
}

impl Deref for Purchase<'_> {
    type Target = CallState;

    fn deref(&self) -> &CallState {
        &self.shared.calls[&self.number]
    }
}

impl DerefMut for Purchase<'_> {
    fn deref_mut(&mut self) -> &mut CallState {
        self.shared.calls.get_mut(&self.number).expect("it stays until its payer is dropped")
    }
}

impl<'a> Purchase<'a> {
    pub fn open(
        wallet: &'a Wallet,
        request: &Request,
        terms: Terms,
        used_elsewhere: Units,
    ) -> Result<Option<Self>, PaymentError> {
        let (unix_ms, provider) = (wallet.environment.unix_ms(), terms.provider);
        let (spender, route) = (request.spender.name.clone(), format!("{:.200}", request.route()));
        let (origin, mut shared) = (request.origin.to_string(), wallet.shared.lock());
        let site = shared.place_of_site(terms.payee(), &origin)?;
        if shared.has_open_call(request) {
            return Ok(None);
        }
        let earlier = shared.earlier_call(request, terms.payee())?;
        let account = shared.sites[site].account.unwrap_or(wallet.account);
        let pair = shared.place_of_pair(terms.pair(account))?;
        let spent_at_start = shared.spending.entry(terms.payee()).or_default().total;
        let state = CallState {
            most: units(terms.price),
            terms,
            limit: 0,
            total: 0,
            unread_since: None,
            may_be_queued: true,
            has_begun: false,
            is_in_doubt: false,
            may_be_recorded: false,
            has_next_need: false,
            has_ended: false,
            time_to_pay: Default::default(),
            is_arriving: false,
            spenders_charge: None,
            is_free: false,
            is_gone: false,
            has_succeeded: false,
            is_resumed: false,
            earlier_hold: None,
            fingerprint: request.fingerprint,
            id: CallId([0; 16]),
            origin,
            account,
            has_followed: false,
            pair,
            site,
            spender: request.spender.clone(),
            day: Day::at(unix_ms),
            used_elsewhere,
            spent_at_start,
            highest_limit: 0,
            need: 0,
            last_rise: 0,
            extra: 0,
            highest_need: 0,
            waiting_hold: 0,
            seq: 0,
            releases_seen: shared.pairs[pair].releases,
            is_stream: false,
            is_metered: false,
            least_part: None,
            is_given_up: false,
            untold: None,
        };
        let call = earlier.as_ref().map_or(shared.books.calls + 1, |it| it.0);
        shared.calls.insert(call, state.into());
        let mut this = Self { wallet, shared, number: call, today: OnceCell::new() };
        if let Some((_, sent)) = earlier {
            this.resume(sent);
        } else {
            this.record(Entry::Opened { call, unix_ms, spender, provider, request: route });
            this.renew_id();
        }
        Ok(Some(this))
    }

    pub fn lock(wallet: &'a Wallet, number: u64) -> Self {
        Self { wallet, shared: wallet.shared.lock(), number, today: OnceCell::new() }
    }

    /// Ends the call if need be, and frees its state.
    pub fn remove(mut self) {
        self.tell_unknown();
        self.close();
        // An answer that was left before its end may be charged only in part.
        self.spenders_charge = self.spenders_charge.map(|(charge, _)| (charge, false));
        self.charge_spender();
        if self.is_gone {
            self.record_gone();
        }
        self.shared.calls.remove(&self.number);
    }

    /// The last account to which the owner's signatures lead from the call's.
    fn after(&self, moves: &[SignedMove]) -> AccountId {
        let owner = || self.wallet.options.owner.unwrap_or_else(|| self.wallet.signer.public());
        let mut account = self.account;
        for SignedMove { to, expires, signature } in moves {
            let message = move_message(self.terms.ledger, account, *to, *expires);
            let has_expired = self.wallet.environment.unix_ms() / 1000 >= u64::from(*expires);
            if has_expired || !owner().verifies(&message, signature) {
                break;
            }
            account = *to;
        }
        account
    }

    /// Pays this origin from where `moves` lead, and returns whether that is new. What the call has
    /// signed stays spendable, so only the unused part of its limit gives room in the new pair.
    pub fn follow(&mut self, moves: &[SignedMove]) -> Result<bool, PaymentError> {
        let account = self.after(moves);
        if account == self.account || self.has_followed || self.has_ended {
            return Ok(false);
        }
        let (id, number, limit) = (self.terms.pair(account), self.number, self.limit);
        let new = self.shared.place_of_pair(id)?;
        self.tell_unknown();
        let room = self.pair_mut().remove_call(number, limit);
        self.pair_mut().releases += 1;
        self.tell_uncovered();
        (self.site_mut().account, self.site_mut().asked_at) = (Some(account), None);
        (self.account, self.pair, self.has_followed) = (account, new, true);
        self.pair_mut().limits += limit;
        self.pair_mut().room += room;
        (self.need, self.highest_need) = (0, 0);
        self.set_limit(limit).map(|()| true)
    }

    pub fn renew_id(&mut self) {
        self.id = self.new_id();
    }

    fn new_id(&self) -> CallId {
        let environment = &self.wallet.environment;
        let now_ms = environment.unix_ms().wrapping_add(self.site().skew_ms);
        CallId::new(now_ms, environment.random())
    }

    /// The most that it can have used of its ceiling.
    pub fn used(&self) -> Units {
        let signed = self.spent_here() - self.spent_at_start;
        // Credit can pay for a call that has signed nothing.
        let charged = if self.has_begun || self.is_in_doubt { self.highest_limit } else { 0 };
        self.used_elsewhere + signed.min(self.highest_limit + self.extra).max(charged)
    }

    /// The next order's total is a guess at what funds the limit, or else is free.
    pub fn set_limit(&mut self, limit: Units) -> Result<(), PaymentError> {
        let (rise, number) = (limit - self.limit, self.number);
        if self.has_ended {
            return Ok(());
        }
        if rise > 0 {
            self.check_ceiling(limit)?;
            self.hold(limit)?;
            self.last_rise = rise;
        }
        self.limit = limit;
        let pair = self.pair_mut();
        pair.limits += rise;
        pair.room += rise;
        pair.active.insert(number);
        let wanted = self.wanted().unwrap_or(0);
        let guess = self.pair().room.min(wanted - self.pair().allowed);
        // The first order of a retry most likely fetches an answer that is paid for.
        let may_be_paid = self.earlier_hold.is_some();
        if rise > 0 && !may_be_paid && self.may_guess(rise) && self.check_budgets(guess).is_ok() {
            self.count(guess);
        }
        self.total = wanted.min(self.pair().allowed);
        Ok(())
    }

    /// How far that total is beyond what the open calls' limits pay for.
    pub fn extra_for(&self, total: Units) -> Units {
        let Pair { allowed, room, .. } = *self.pair();
        if total > allowed { (total - allowed - room).max(0) } else { 0 }
    }

    /// How much of the rise to that total is not known to be for this wallet's own calls.
    pub fn beyond_own_parts(&self, total: Units) -> Units {
        let (mut reached, mut beyond) = (self.pair().allowed, 0);
        let calls = self.pair().active.iter().map(|it| &self.shared.calls[it]);
        let within = calls.filter(|it| reached < it.need && it.need <= total);
        let mut parts = Vec::from_iter(within.map(|it| (it.need, it.last_rise)));
        parts.sort_unstable();
        for (need, rise) in parts {
            beyond += (need - rise - reached).max(0);
            reached = need;
        }
        beyond + (total - reached).max(0)
    }

    /// Whether the call may sign that total.
    pub fn check_total(&self, total: Units) -> Result<(), PaymentError> {
        let extra = self.extra_for(total);
        self.check_budgets(total - self.pair().allowed)?;
        self.check_ceiling(self.limit + extra)?;
        let (beyond, limit) = (self.extra + extra, self.limit);
        if extra > 0 && beyond > MAX_EXTRA_COSTS * self.most {
            let message = format!("the provider asks for {beyond} more than the limit of {limit}");
            return Err(PaymentError::new("meterline_short", message));
        }
        Ok(())
    }

    /// Makes that the next order's total, if it may. Returns whether that is news, and so worth
    /// sending at once.
    pub fn cover(&mut self, total: Units) -> bool {
        let extra = self.extra_for(total);
        if self.has_ended || self.check_total(total).is_err() {
            return false;
        }
        if extra > 0 {
            self.extra += extra;
            self.pair_mut().room += extra;
            self.pair_mut().shared_for = SHARED_FOR_CALLS;
        }
        self.count(total - self.pair().allowed);
        let is_new = total > self.highest_need;
        self.total = total;
        self.highest_need = total.max(self.highest_need);
        is_new
    }

    /// A guess that another wallet has overtaken is wasted, and still counts. Asking costs a request.
    pub fn may_guess(&self, rise: Units) -> bool {
        self.wallet.options.exclusive || (self.pair().shared_for == 0 && self.can_spare(rise))
    }

    /// Makes the next order's voucher one that is spent already.
    pub fn drop_guess(&mut self) {
        self.total = self.total.min(self.pair().settled);
    }

    /// The next order. Its caller signs it, once the lock is released.
    pub fn draft(&mut self, pays: bool) -> (Order, Sent) {
        let total = if pays { self.total } else { 0 };
        self.record_id();
        self.seq += 1;
        self.releases_seen = self.pair().releases;
        let order = Order {
            seq: self.seq,
            limit: amount(self.limit),
            reserve: self.may_be_queued.then(|| amount(self.reserve())),
            voucher: self.voucher(total, Signature::default()),
            ..self.draft_inquiry()
        };
        let Pair { settled, billed, .. } = *self.pair();
        let amount = (total - settled).max(0);
        (order, Sent { total, amount, billed, version: self.standing().version })
    }

    /// The order that asks what is left of the deposit.
    pub fn draft_inquiry(&mut self) -> Order {
        Order {
            signer: self.wallet.signer.public(),
            voucher: self.voucher(0, Signature::default()),
            call: self.id,
            seq: BALANCE_SEQ,
            limit: amount(0),
            unanswered: {
                let now = self.wallet.environment.now();
                self.site_mut().list_unanswered(now)
            },
            reserve: None,
        }
    }

    /// An inquiry that only says that the call's caller has left it.
    pub fn draft_leaving(&mut self) -> Order {
        Order { call: self.new_id(), unanswered: vec![self.id], ..self.draft_inquiry() }
    }

    fn voucher(&self, total: Units, signature: Signature) -> Voucher {
        let (account, provider) = (self.account, self.terms.provider);
        Voucher { account, provider, total: amount(total), signature }
    }

    /// The total that should fund all the open calls at this origin.
    fn wanted(&self) -> Option<Units> {
        self.standing().base.map(|base| (base + self.pair().billed + self.pair().limits).max(0))
    }

    /// What the budget for this provider has counted.
    fn spent_here(&self) -> Units {
        self.shared.spending[&self.terms.payee()].total
    }

    fn count(&mut self, rise: Units) {
        if rise <= 0 {
            return;
        }
        let (payee, now) = (self.terms.payee(), self.wallet.environment.now());
        self.shared.spending.entry(payee).or_default().add(rise, now);
        let pair = self.pair_mut();
        pair.allowed += rise;
        pair.room -= rise;
        pair.untold += rise;
        let (total, amount) = (amount(pair.allowed), amount(rise));
        let (pair, day) = (self.terms.pair(self.account), self.today());
        self.record(Entry::Signed { call: self.number, pair, day, amount, total });
    }

    pub fn record(&mut self, entry: Entry) {
        self.wallet.record(&mut self.shared, entry);
    }

    /// The clock is read once under a lock, so that a rise counts on the day that had room for it.
    fn today(&self) -> Day {
        *self.today.get_or_init(|| Day::at(self.wallet.environment.unix_ms()))
    }

    fn pair(&self) -> &Pair {
        &self.shared.pairs[self.pair]
    }

    fn pair_mut(&mut self) -> &mut Pair {
        let place = self.pair;
        &mut self.shared.pairs[place]
    }

    fn standing(&self) -> Standing {
        self.pair().standings.get(&self.site).copied().unwrap_or_default()
    }

    fn standing_mut(&mut self) -> &mut Standing {
        let place = self.site;
        self.pair_mut().standings.entry(place).or_default()
    }

    fn site(&self) -> &Site {
        &self.shared.sites[self.site]
    }

    fn site_mut(&mut self) -> &mut Site {
        let place = self.site;
        &mut self.shared.sites[place]
    }
}
