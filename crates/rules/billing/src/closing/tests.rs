//! Plays every order of a call's events against a small store, socket and API, which keep their own account.

use super::*;

const PRICE: Amount = Amount(90);
/// Each is worth 30. The last one is the end.
const PIECES: u64 = 3;
const CAUSES: [Cause; 8] = {
    use Cause::*;
    [Answered, Refused, Failed, Spoiled, HungUp, InDoubt, NoRoom, Unpaid]
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    /// Its body leaves as it comes, and it may or may not have a length.
    Route(Option<u64>),
    /// As a route with no length, and earned at its first byte.
    Tool,
    /// Nothing leaves before its work has ended.
    Whole,
    Stream,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Store {
    Running,
    Committing(Amount),
    Unconfirmed(Amount),
    Refunding(Amount),
    Final(Amount),
    /// It charges what is owed, or this if that is more.
    Failed(Amount),
}

#[derive(Clone, Debug)]
struct World {
    closing: Closing,
    kind: Kind,
    is_shared: bool,
    story: Vec<Event>,
    ending: Option<Ending>,
    store: Store,
    owed: Amount,
    pieces_left: u64,
    gone: Option<Cause>,
    is_asked: bool,
    is_leaving: bool,
    /// Whether another instance may have closed the call, for all that this one knows.
    may_be_closed: bool,
    is_dropped: bool,
}

impl World {
    fn has_had(&self, is_it: fn(&Event) -> bool) -> bool {
        self.story.iter().any(is_it)
    }

    fn is_whole(&self) -> bool {
        self.pieces_left == PIECES
    }

    fn sent(&self) -> Sent {
        match self.kind {
            Kind::Route(of) => Sent::Bytes { sent: self.pieces_left, of },
            Kind::Tool => Sent::Bytes { sent: self.pieces_left, of: None },
            Kind::Whole => Sent::Bytes { sent: self.pieces_left, of: Some(PIECES) },
            Kind::Stream => Sent::Tokens(Amount(30 * self.pieces_left)),
        }
    }

    /// All that can happen next, and whether one of those things must.
    fn next_events(&self) -> (Vec<Event>, bool) {
        let (mut due, output) = (Vec::new(), self.closing.output());
        let is_working = self.ending.is_none() && !self.is_dropped;
        let is_answered = self.ending.is_some_and(|it| it.cause == Cause::Answered);
        match (self.pieces_left + 1 < PIECES, output, self.kind) {
            (true, Output::AllButTheEnd, Kind::Whole) => {}
            (true, Output::AllButTheEnd, Kind::Stream) => {
                due.push(Event::TokensLeft(Amount(30 * (self.pieces_left + 1))));
            }
            (false, Output::All, _) | (_, Output::All, Kind::Stream) => {
                due.extend((is_answered && !self.is_whole()).then_some(Event::EndLeaves));
            }
            (true, Output::AllButTheEnd | Output::All, _) => due.push(Event::BytesLeft(1)),
            _ => {}
        }
        if self.is_asked {
            due.extend([Funds::Held, Funds::Freed, Funds::Lost].map(Event::Funds));
        } else if is_working {
            due.extend(CAUSES.map(|cause| {
                let is_earned_early = self.kind == Kind::Tool && cause == Cause::Answered;
                let ending = Ending::new(cause, PRICE);
                Event::WorkEnded(Ending { sent: self.sent(), is_earned_early, ..ending })
            }));
            due.push(Event::CutOff);
        }
        if let Store::Committing(charge) | Store::Refunding(charge) = self.store {
            due.extend([Event::CommitDone(charge), Event::CommitFailed(Amount::ZERO)]);
            due.extend(self.is_leaving.then_some(Event::CommitFailed(Amount(1))));
        }
        let must_go_on = !due.is_empty();
        if matches!(self.store, Store::Committing(_))
            && !self.has_had(|it| matches!(it, Event::CommitLate))
        {
            due.push(Event::CommitLate);
        }
        if self.gone.is_none() {
            due.push(Event::PayerGone(Cause::HungUp));
            due.extend((self.kind == Kind::Whole).then_some(Event::PayerGone(Cause::NoRoom)));
        }
        if !self.has_had(|it| matches!(it, Event::Woke)) {
            due.push(Event::Woke);
        }
        (due, must_go_on)
    }

    fn play(&mut self, event: Event) {
        self.story.push(event);
        let is_charged = !matches!(self.store, Store::Running | Store::Committing(_))
            && self.store != Store::Failed(Amount::ZERO);
        match event {
            Event::BytesLeft(_) | Event::TokensLeft(_) | Event::EndLeaves => {
                assert!(is_charged || !self.may_be_closed, "it left after a pause: {self:#?}");
                assert!(self.gone.is_none(), "{self:#?}");
                let is_end = matches!(event, Event::EndLeaves);
                assert!(!is_end || is_charged || self.is_leaving, "an unpaid end: {self:#?}");
                self.pieces_left = if is_end { PIECES } else { self.pieces_left + 1 };
            }
            Event::WorkEnded(ending) => self.ending = Some(ending),
            Event::PayerGone(cause) => self.gone = Some(cause),
            Event::Woke => self.may_be_closed = self.is_shared,
            Event::Funds(funds) => {
                (self.is_asked, self.is_dropped) = (false, funds == Funds::Lost);
                self.may_be_closed = funds != Funds::Held;
            }
            Event::CommitLate => {}
            Event::CommitDone(charge) if self.store == Store::Refunding(charge) => {
                self.store = Store::Final(charge);
            }
            Event::CommitDone(charge) => self.store = Store::Unconfirmed(charge),
            Event::CommitFailed(charge) => self.store = Store::Failed(charge),
            Event::CutOff => self.is_dropped = true,
        }
        let Some(step) = self.closing.on(event) else { return };
        match (step, self.store) {
            (Step::AskForFunds, Store::Running) => self.is_asked = true,
            (Step::Commit { charge, owed, is_leaving }, Store::Running) => {
                assert!(self.is_shared || !is_leaving, "{self:#?}");
                (self.owed, self.is_leaving) = (owed, is_leaving);
                self.store = Store::Committing(charge.before_refund(PRICE));
            }
            (Step::Owe(owed), Store::Running | Store::Committing(_) | Store::Failed(_)) => {
                self.owed = self.owed.max(owed);
            }
            (Step::Confirm, Store::Unconfirmed(charge)) => self.store = Store::Final(charge),
            (Step::BreakOff(part), Store::Unconfirmed(_)) => self.store = Store::Final(part),
            (Step::Refund(part), Store::Unconfirmed(_)) => self.store = Store::Refunding(part),
            _ => panic!("{step:?} is out of turn: {self:#?}"),
        }
    }

    /// Nothing more need happen.
    fn check_the_bill(&self) {
        assert_ne!(self.closing.output(), Output::NothingYet, "it waits for nothing: {self:#?}");
        let paid = match self.store {
            Store::Final(charge) => charge,
            Store::Failed(charge) => charge.max(self.owed),
            Store::Running => self.owed,
            _ => panic!("its charge is never settled: {self:#?}"),
        };
        let fair = match self.ending {
            _ if self.is_whole() => PRICE,
            Some(ending) => {
                let cause = self.gone.filter(|_| ending.cause == Cause::Answered);
                // With its payer there, only the gateway can have kept an answer back.
                let kept_back = (ending.cause == Cause::Answered).then_some(Cause::Failed);
                let is_earned_early = ending.is_earned_early && cause.is_some();
                let cause = cause.or(kept_back).unwrap_or(ending.cause);
                Ending { cause, sent: self.sent(), is_earned_early, ..ending }.charge().amount()
            }
            None => {
                Ending { sent: self.sent(), ..Ending::new(Cause::Failed, PRICE) }.charge().amount()
            }
        };
        match self.store {
            Store::Final(_) => assert_eq!(paid, fair, "{self:#?}"),
            // The store has taken that unit by itself.
            Store::Failed(Amount(1)) => assert!(paid <= fair.max(Amount(1)), "{self:#?}"),
            _ if self.is_whole() => assert_eq!(paid, PRICE, "a whole answer is free: {self:#?}"),
            _ => assert!(paid <= fair, "it pays for what did not leave: {self:#?}"),
        }
    }

    /// Returns the number of stories.
    fn play_all(&self) -> u64 {
        let (events, must_go_on) = self.next_events();
        if !must_go_on {
            self.check_the_bill();
        }
        let play = |event| {
            let mut world = self.clone();
            world.play(event);
            world.play_all()
        };
        u64::from(!must_go_on) + events.into_iter().map(play).sum::<u64>()
    }
}

#[test]
fn in_every_order_of_its_events_a_call_is_settled_once_and_for_what_left() {
    let kinds =
        [Kind::Route(Some(PIECES)), Kind::Route(None), Kind::Tool, Kind::Whole, Kind::Stream];
    for (kind, is_shared) in kinds.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let world = World {
            closing: Closing::new(is_shared),
            kind,
            is_shared,
            story: Vec::new(),
            ending: None,
            store: Store::Running,
            owed: Amount::ZERO,
            pieces_left: 0,
            gone: None,
            is_asked: false,
            is_leaving: false,
            may_be_closed: false,
            is_dropped: false,
        };
        let stories = world.play_all();
        println!("{kind:?}, shared: {is_shared}: {stories} stories");
        assert!(stories > 500, "{kind:?} had only {stories}");
    }
}

#[test]
fn a_stored_answer_that_breaks_off_again_costs_the_share_that_left() {
    let mut closing = Closing::of_stored(PRICE, PIECES);
    assert_eq!((closing.output(), closing.on(Event::BytesLeft(1))), (Output::All, None));
    assert_eq!({ closing }.on(Event::EndLeaves), Some(Step::Confirm));
    assert_eq!(closing.on(Event::PayerGone(Cause::HungUp)), Some(Step::BreakOff(Amount(30))));
}
