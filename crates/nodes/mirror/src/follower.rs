//! Reads the program's finalized instructions from one RPC node, and has others confirm them.
//!
//! The node's list of transactions is only a hint. The program numbers its instructions, and a
//! block is finished only when the numbers show that it lacks none: either the head has no higher
//! number, or the next number is in a later slot.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use meterline_host::System;
use meterline_solana_layout::{Address, Head, Seed};

use crate::{
    quorum::Checkers,
    replay::{Diverged, Replay, Step, constants},
    solana::{self, Commitment::Finalized, Listed, Rpc},
};

/// The most that a node lists at once.
const PAGE: usize = 1000;
/// Room in the first page for transactions that took no number, and for one that is known.
const SPARE: usize = 16;
const FETCHES_AT_ONCE: usize = 16;
/// The most transactions that are remembered. Most have no instruction, and take about 100 bytes.
const MOST_FETCHED: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum Trouble {
    #[error(transparent)]
    Rpc(#[from] solana::Error),
    #[error("the node does not show instruction {0}: if that lasts, check that it keeps history")]
    Gap(u64),
    #[error("the node no longer has instruction {0}: list one that has, or restart the mirror")]
    Pruned(u64),
    #[error("too few other nodes confirm what the node shows: check them, and `rpc_quorum`")]
    Unconfirmed,
    #[error("the node is behind the mirror, or behind another node")]
    Behind,
    #[error("the node has another ledger at the program's address")]
    OtherLedger,
    #[error("the node lists the same transactions again and again")]
    Endless,
    /// The only one that no other node can cure.
    #[error(transparent)]
    Diverged(#[from] Diverged),
}

/// A node's finalized slot, and the program's head as of that slot or a later one.
pub async fn look(rpc: &dyn Rpc, program: Address, ours: &Head) -> Result<(u64, Head), Trouble> {
    // In this order, since some nodes read accounts at their newest slot, whatever is asked.
    let finalized = rpc.finalized_slot().await?;
    let (read_at, head) = rpc.head(program, Finalized).await?;
    if constants(&head) != constants(ours) {
        return Err(Trouble::OtherLedger);
    }
    if [finalized, head.sequence].iter().any(|it| *it > u64::MAX / 2) {
        return Err(solana::Error::NoAnswer("its numbers are impossible".into()).into());
    }
    Ok((finalized.min(read_at), head))
}

pub struct Follower<'a> {
    pub program: Address,
    pub rpc: &'a dyn Rpc,
    pub checkers: &'a Checkers,
    pub system: &'a dyn System,
    pub replay: &'a mut Replay,
    pub fetched: &'a mut Fetched,
    /// It is shown each instruction that has been applied.
    pub applied: &'a mut (dyn FnMut(&Step) + Send),
}

/// What one node has shown of the open slots, by slot and signature. It outlasts a failed call, or a
/// node that limits its rate would never get the mirror past a long run of transactions.
pub type Fetched = BTreeMap<(u64, [u8; 64]), Option<Box<Step>>>;

/// Instructions that were fetched before their turn, by number. They are all of one slot.
type Early = BTreeMap<u64, Step>;

impl Follower<'_> {
    /// Replays all that is final at the node, and returns the last slot of that. What was applied
    /// before an error stands.
    pub async fn catch_up(&mut self) -> Result<u64, Trouble> {
        let caught_up = self.read_all().await;
        // After a gap, the node may have left out a transaction's report, so it is asked again.
        if !matches!(caught_up, Err(Trouble::Rpc(_) | Trouble::Unconfirmed)) {
            self.fetched.clear();
        }
        caught_up
    }

    async fn read_all(&mut self) -> Result<u64, Trouble> {
        let (finalized, head) = look(self.rpc, self.program, self.replay.head()).await?;
        let lacking = head.sequence.checked_sub(self.replay.sequence());
        let lacking = lacking.filter(|_| finalized + 1 >= self.replay.open_slot());
        let lacking = lacking.ok_or(Trouble::Behind)?;
        let finalized =
            finalized.min(self.checkers.finalized(finalized).await.ok_or(Trouble::Unconfirmed)?);
        let mut next = None;
        if lacking > 0 {
            let mut begins = 0;
            let read = self.read_history(lacking, finalized, &mut begins).await;
            next = match read {
                Ok(None) if self.replay.sequence() >= head.sequence => None,
                Ok(None) | Err(Trouble::Gap(_)) if begins > self.replay.open_slot() => {
                    return Err(Trouble::Pruned(self.replay.sequence() + 1));
                }
                read => Some(read?.ok_or_else(|| self.gap())?),
            };
        }
        let (Self { program, checkers, .. }, sequence) = (&*self, self.replay.sequence());
        let mut is_whole = checkers.confirm_end(*program, &head, sequence, finalized).await;
        if let Some(next) = next.filter(|_| !is_whole) {
            is_whole = checkers.confirm(*program, &next).await;
        }
        if !is_whole {
            // The others may only be ahead. If the node hides something, its slot stands still.
            return Ok(self.replay.open_slot().saturating_sub(1));
        }
        self.replay.advance(finalized + 1, self.system.unix_ms());
        Ok(finalized)
    }

    /// Applies what the node lists, and returns the next instruction if that is beyond `finalized`.
    ///
    /// History is listed backwards and replayed forwards. So this keeps only where each page
    /// begins, and lists the pages between the two ends twice. If the list runs out, `begins` is its oldest slot.
    async fn read_history(
        &mut self,
        lacking: u64,
        finalized: u64,
        begins: &mut u64,
    ) -> Result<Option<Step>, Trouble> {
        let (rpc, head) = (self.rpc, Seed::Head.address(&self.program));
        let newest = rpc.history(head, None, PAGE.min(lacking as usize + SPARE)).await?;
        let (mut page, mut starts) = (newest.clone(), Vec::new());
        let (open_slot, mut lowest) = (self.replay.open_slot(), u64::MAX);
        while let Some(oldest) = page.last().filter(|it| it.slot >= open_slot) {
            if starts.contains(&oldest.signature) {
                return Err(Trouble::Endless);
            }
            starts.push(oldest.signature);
            lowest = oldest.slot;
            page = rpc.history(head, Some(oldest.signature), PAGE).await?;
        }
        *begins = if page.is_empty() { lowest } else { 0 };
        let mut early = Early::new();
        loop {
            if let next @ Some(_) = self.read_page(page, finalized, &mut early).await? {
                return Ok(next);
            }
            page = match (starts.pop(), starts.last()) {
                (None, _) => return Ok(None),
                (_, None) => newest.clone(),
                (_, Some(&start)) => rpc.history(head, Some(start), PAGE).await?,
            };
        }
    }

    async fn read_page(
        &mut self,
        mut page: Vec<Listed>,
        finalized: u64,
        early: &mut Early,
    ) -> Result<Option<Step>, Trouble> {
        page.retain(|listed| !listed.has_failed && listed.slot >= self.replay.open_slot());
        *self.fetched = self.fetched.split_off(&(self.replay.open_slot(), [0; 64]));
        let (rpc, checkers, program) = (self.rpc, self.checkers, self.program);
        let fetch = |Listed { signature, slot, .. }| {
            let known = self.fetched.get(&(slot, signature.0)).cloned();
            async move {
                let read = |landed| Step::of(program, landed).map(Box::new);
                if let Some(step) = known {
                    return Ok(Some(((slot, signature.0), step)));
                }
                let shown = rpc.transaction(signature, Finalized).await?.map(read);
                if let Some(Some(step)) = &shown
                    && step.slot <= finalized
                    && !checkers.confirm(program, step).await
                {
                    return Err(Trouble::Unconfirmed);
                }
                Ok::<_, Trouble>(shown.map(|step| ((slot, signature.0), step)))
            }
        };
        let fetches = Vec::from_iter(page.into_iter().rev().map(fetch));
        let mut answers = stream::iter(fetches).buffered(FETCHES_AT_ONCE);
        while let Some(answer) = answers.next().await {
            let Some((place, step)) = answer? else { continue };
            // An instruction is remembered only once it is confirmed.
            if self.fetched.len() < MOST_FETCHED
                && step.as_ref().is_none_or(|it| it.slot <= finalized)
            {
                self.fetched.insert(place, step.clone());
            }
            let Some(step) = step.filter(|it| it.report.sequence > self.replay.sequence()) else {
                continue;
            };
            // A node may list one slot in any order, but what a whole slot lacks will not come.
            if early.values().next().is_some_and(|waiting| waiting.slot < step.slot) {
                return Err(self.gap());
            }
            early.insert(step.report.sequence, *step);
            while let Some(next) = early.remove(&(self.replay.sequence() + 1)) {
                if next.slot > finalized {
                    return Ok(Some(next));
                }
                self.replay.apply(&next, self.system.unix_ms())?;
                (self.applied)(&next);
            }
        }
        Ok(None)
    }

    fn gap(&self) -> Trouble {
        Trouble::Gap(self.replay.sequence() + 1)
    }
}
