//! What enough RPC nodes agree on. Fewer than a quorum can neither invent nor hide an instruction.

use std::sync::Arc;

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use meterline_solana_layout::{Address, Head};

use crate::{
    follower::look,
    replay::Step,
    solana::{Commitment::Finalized, Rpc},
};

/// The nodes that check the one that is being followed. By default that is believed.
#[derive(Default)]
pub struct Checkers {
    nodes: Vec<Arc<dyn Rpc>>,
    needed: usize,
    /// A quorum has called this slot final.
    known: u64,
}

impl Checkers {
    pub fn of(followed: usize, all: &[Arc<dyn Rpc>], quorum: usize, known: u64) -> Self {
        let mut nodes = all.to_vec();
        nodes.remove(followed);
        Self { nodes, needed: quorum - 1, known }
    }

    /// Whether they have this instruction as final.
    pub async fn confirm(&self, program: Address, step: &Step) -> bool {
        let has = |rpc: Arc<dyn Rpc>| async move {
            let landed = rpc.transaction(step.signature, Finalized).await.ok().flatten();
            let theirs = landed.and_then(|it| Step::of(program, it));
            // A node may lack the date.
            theirs.is_some_and(|it| {
                Step { unix_s: step.unix_s.and(it.unix_s).or(step.unix_s), ..it } == *step
            })
        };
        self.agree(has).await
    }

    /// Whether they know `slot` to be final, and to follow no instruction after number `sequence`.
    pub async fn confirm_end(
        &self,
        program: Address,
        ours: &Head,
        sequence: u64,
        slot: u64,
    ) -> bool {
        let has_no_more = |rpc: Arc<dyn Rpc>| async move {
            look(&*rpc, program, ours).await.is_ok_and(|(finalized, head)| {
                finalized >= slot && head.sequence <= sequence + u64::from(head.last_slot > slot)
            })
        };
        self.agree(has_no_more).await
    }

    /// The newest slot that they know to be final. It does not count one that lags behind `ours`
    /// more than a quorum does.
    pub async fn finalized(&self, ours: u64) -> Option<u64> {
        let least = ours.min(self.known);
        let ask = |rpc: Arc<dyn Rpc>| async move {
            rpc.finalized_slot().await.ok().filter(|it| *it >= least)
        };
        Some(self.first(ask).await?.into_iter().min().unwrap_or(u64::MAX))
    }

    async fn agree<F: Future<Output = bool>>(&self, ask: impl Fn(Arc<dyn Rpc>) -> F) -> bool {
        self.first(|rpc| ask(rpc).map(|yes| yes.then_some(()))).await.is_some()
    }

    /// As many answers as are needed. It does not wait for the other nodes.
    async fn first<T, F: Future<Output = Option<T>>>(
        &self,
        ask: impl Fn(Arc<dyn Rpc>) -> F,
    ) -> Option<Vec<T>> {
        let mut asked = FuturesUnordered::from_iter(self.nodes.iter().cloned().map(ask));
        let mut answers = Vec::new();
        while answers.len() < self.needed {
            answers.extend(asked.next().await?);
        }
        Some(answers)
    }
}

/// An answer that a quorum has given.
pub fn agreed<T: PartialEq>(mut answers: Vec<T>, quorum: usize) -> Option<T> {
    let votes = |answer| answers.iter().filter(|it| *it == answer).count();
    answers.iter().position(|it| votes(it) >= quorum).map(|at| answers.swap_remove(at))
}
