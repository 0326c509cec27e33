//! What a link tells its owner, and what it asks of it.

use meterline_protocol::{
    AccountIndex, Group, Hash, Receipt, Refusal, Statement, Submission, hub::Stamp,
};
use tokio::time::Instant;

use super::Full;
use crate::Trouble;

/// Where a link delivers. A [`super::Link`] calls it on its task, and it may submit more.
pub trait Sink {
    /// Travels with a submission, so that its outcome can be told from others.
    type Token;

    /// Whether the submissions are another link's. That one may have given up on them, and been
    /// refused elsewhere, so their stamps are never renewed.
    const FORWARDS: bool = false;

    fn deliver(&mut self, sent: Sent<Self::Token>, outcome: Result<Verified<'_>, Refusal>);

    /// The hub has answered "again". The link sends the submission again if it is handed back.
    fn again(&mut self, sent: Sent<Self::Token>) -> Option<Sent<Self::Token>> {
        Some(sent)
    }

    /// All the answers of one frame have been delivered. `group` holds their receipts, if any.
    fn frame_delivered(&mut self, _group: Option<&Group>) {}

    /// The hub has recorded so many voids. This comes ahead of the answers that made them.
    fn voids(&mut self, _count: u64) {}

    /// Asked while the hub is not answering. What is no longer wanted is dropped, undelivered.
    /// The rest gets a new stamp, so say no if the outcome may since have been sought elsewhere.
    fn wants(&self, _token: &Self::Token) -> bool {
        true
    }

    /// May change a submission that has just been given a new stamp.
    fn restrict(&self, _sent: &mut Sent<Self::Token>) {}

    /// The window has room and the queue is empty. A sink that keeps submissions in an order of its
    /// own may `submit` a few. It is asked again for as long as it returns true and there is room.
    fn refill(
        &mut self,
        _submit: impl FnMut(Submission, Stamp, Self::Token) -> Result<(), Full<Self::Token>>,
    ) -> bool {
        false
    }

    /// How many submissions it has kept for [`Self::refill`].
    fn kept(&self) -> usize {
        0
    }

    /// When [`Self::resend`] has something to send. It is asked after all that the link does.
    fn next_resend(&mut self, _now: Instant) -> Option<Instant> {
        None
    }

    /// A sink that tries submissions again by itself may `submit` those that are due. The `stamp` was
    /// taken before this call, so it is for those whose outcomes are still awaited now.
    fn resend(
        &mut self,
        _now: Instant,
        _stamp: Stamp,
        _submit: impl FnMut(Submission, Stamp, Self::Token) -> Result<(), Full<Self::Token>>,
    ) {
    }

    /// Says whether the link is about to move to a better endpoint. It sends nothing more once this
    /// returns true, and moves when all is answered. So a sink should first stop the submissions that
    /// are answered slowly, and return true once those are back.
    fn prepare_to_move(&mut self, _is_moving: bool) -> bool {
        true
    }

    /// A connection failed. The link is already looking for another.
    fn trouble(&mut self, _trouble: &Trouble) {}

    /// The hub says that this connection, or a payer on it, is sending more than its share.
    fn slow_down(&mut self) {}
}

/// A submission that a link has taken on.
#[derive(Debug)]
pub struct Sent<T> {
    pub submission: Submission,
    pub stamp: Stamp,
    pub token: T,
    /// Whether it went out more than once, from here or from a relay.
    pub resent: bool,
}

impl<T> Sent<T> {
    /// Whether this refusal leaves open that an earlier copy was accepted. The outcome is then
    /// unknown, and the hub will never be able to tell.
    pub fn is_inconclusive(&self, refusal: Refusal) -> bool {
        (self.resent || self.stamp.is_repeat) && refusal.may_hide_a_receipt()
    }

    pub(super) fn payer(&self) -> AccountIndex {
        self.submission.voucher.account.index
    }
}

/// A statement that the hub has signed.
#[derive(Clone, Copy, Debug)]
pub struct Verified<'a> {
    pub statement: Statement,
    pub(super) group: &'a Group,
    pub(super) place: usize,
}

impl Verified<'_> {
    /// The statement's place in its group.
    pub fn place(&self) -> usize {
        self.place
    }

    /// The statement with a proof of its own, to keep or pass on.
    pub fn receipt(&self) -> Receipt {
        self.receipt_in(Vec::new())
    }

    pub(super) fn receipt_in(&self, flanks: Vec<Hash>) -> Receipt {
        let proof = self.group.prove_in(flanks, self.place..self.place + 1);
        Receipt { statement: self.statement, proof }
    }
}
