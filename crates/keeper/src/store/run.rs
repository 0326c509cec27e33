//! The compact form in which the log holds receipts.
//!
//! A receipt has up to 440 bytes, and most of them are the Merkle path and the signature of its
//! group. Vouchers that were sent together come back as neighbours in one group, so the log holds
//! one proof for each run of neighbours. Each receipt's own path is recomputed when it is needed.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    Amount, AttemptId, Epoch, Group, GroupProof, Hash, Receipt, Statement, Voucher,
};

/// Receipts of one epoch that are neighbours in one signed group.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub epoch: Epoch,
    pub proof: GroupProof,
    pub payments: Vec<Payment>,
}

/// What the log needs to rebuild one statement, given the epoch.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    pub voucher: Voucher,
    pub previous: Amount,
    pub attempt: AttemptId,
    /// It is false if the receipt is only evidence, or repeats a retry.
    pub is_step_taken: bool,
}

impl Payment {
    pub fn new(voucher: Voucher, said: &Statement, is_step_taken: bool) -> Self {
        Self { voucher, previous: said.previous, attempt: said.attempt, is_step_taken }
    }
}

impl Run {
    /// Packs receipts, which have all been verified, into as few runs as possible.
    pub fn pack(receipts: &[(Payment, Receipt)]) -> Vec<Self> {
        let mut receipts = Vec::from_iter(receipts);
        // Groups whose signatures begin alike would only make shorter runs.
        receipts.sort_by_cached_key(|(_, Receipt { proof, .. })| {
            (proof.signature.0.first_chunk().map_or(0, |it| u64::from_le_bytes(*it)), proof.first)
        });
        let mut runs = Vec::new();
        let mut receipts = receipts.into_iter().peekable();
        while let Some((payment, first)) = receipts.next() {
            let mut payments = vec![*payment];
            let mut last = first;
            while let Some((payment, next)) = receipts.next_if(|(_, next)| follows(last, next)) {
                payments.push(*payment);
                last = next;
            }
            let proof = span(&first.proof, &last.proof);
            runs.push(Self { epoch: first.statement.epoch, proof, payments });
        }
        runs
    }

    /// Returns the receipt for each of the run's statements, or `None` if they do not fit it.
    pub fn receipts(&self, statements: &[Statement]) -> Option<Vec<Receipt>> {
        let hashes: Vec<Hash> = statements.iter().map(Statement::hash).collect();
        let group = Group::rebuild(&hashes, &self.proof).ok()?;
        let places = usize::from(self.proof.first)..;
        let receipt =
            |(place, &statement)| Receipt { statement, proof: group.prove(place..place + 1) };
        Some(places.zip(statements).map(receipt).collect())
    }
}

fn follows(last: &Receipt, next: &Receipt) -> bool {
    next.proof.signature == last.proof.signature
        && next.proof.first == last.proof.first + 1
        && next.statement.epoch == last.statement.epoch
        && next.statement.account.hub == last.statement.account.hub
}

/// Returns the proof of the run from `first` to `last`. It takes its left siblings from the path
/// of the first receipt, and its right siblings from the path of the last.
fn span(first: &GroupProof, last: &GroupProof) -> GroupProof {
    let mut flanks = Vec::new();
    for (left, right) in siblings(first).zip(siblings(last)) {
        if let Some(Sibling::Left(hash)) = left {
            flanks.push(hash);
        }
        if let Some(Sibling::Right(hash)) = right {
            flanks.push(hash);
        }
    }
    GroupProof { size: first.size, first: first.first, flanks, signature: first.signature }
}

enum Sibling {
    Left(Hash),
    Right(Hash),
}

/// Walks up one receipt's path. The odd last node of a level has no sibling.
fn siblings(proof: &GroupProof) -> impl Iterator<Item = Option<Sibling>> {
    let mut hashes = proof.flanks.iter().copied();
    let mut place = proof.first;
    let mut width = proof.size;
    std::iter::from_fn(move || {
        if width <= 1 {
            return None;
        }
        let sibling = if place % 2 == 1 {
            hashes.next().map(Sibling::Left)
        } else if place + 1 < width {
            hashes.next().map(Sibling::Right)
        } else {
            None
        };
        place /= 2;
        width = width.div_ceil(2);
        Some(sibling)
    })
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{
        AccountId, AccountIndex, HubId, LedgerId, ProviderId, SecretKey, Signature,
    };

    use super::*;

    fn statement(number: u64) -> Statement {
        Statement {
            ledger: LedgerId([1; 8]),
            account: AccountId { hub: HubId(0), index: AccountIndex(3) },
            provider: ProviderId(4),
            previous: Amount::ZERO,
            total: Amount(number),
            epoch: Epoch(1),
            attempt: number.into(),
        }
    }

    fn payment(said: &Statement) -> Payment {
        let &Statement { account, provider, total, .. } = said;
        Payment::new(
            Voucher { account, provider, total, signature: Signature([0; 64]) },
            said,
            true,
        )
    }

    #[test]
    fn every_subset_of_a_group_gives_back_the_same_receipts() {
        for size in 1..=11 {
            let statements: Vec<_> = (0..size).map(statement).collect();
            let hashes: Vec<_> = statements.iter().map(Statement::hash).collect();
            let group = Group::sign(&hashes, &SecretKey::from_seed([1; 32]));
            let receipt = |place| Receipt {
                statement: statements[place],
                proof: group.prove(place..place + 1),
            };
            for subset in 1..1_u32 << size {
                let places = (0..size as usize).filter(|place| subset >> place & 1 == 1);
                let receipts: Vec<_> = places.map(receipt).collect();
                let shuffled = receipts.iter().rev().map(|it| (payment(&it.statement), it.clone()));
                let runs = Run::pack(&Vec::from_iter(shuffled));
                assert_eq!(runs.len() as u32, (subset & !(subset << 1)).count_ones());

                let unpack = |run: &Run| {
                    let within = &statements[run.proof.first.into()..][..run.payments.len()];
                    run.receipts(within).unwrap()
                };
                assert_eq!(runs.iter().flat_map(unpack).collect::<Vec<_>>(), receipts);
            }
        }
    }
}
