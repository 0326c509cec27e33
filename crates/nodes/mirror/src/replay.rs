//! The mirror's state machine: the program's instructions in, and the ledger's blocks out.

use std::mem::take;

use borsh::BorshDeserialize;
use meterline_ledger::server::Copies;
use meterline_protocol::{
    Signature,
    ledger::{BadGenesis, Entry, Rejection},
};
use meterline_settlement::{Chain, Envelope};
use meterline_solana_layout::{Address, Head, Instruction, Report, Seed};

use crate::{
    restore::Restored,
    solana::{Landed, wire},
};

/// The most that a program can return.
const MAX_RETURNED: usize = 1024;

/// An instruction that the program has executed, with its answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    pub signature: Signature,
    pub slot: u64,
    pub unix_s: Option<u32>,
    pub instruction: Instruction,
    pub report: Report,
}

impl Step {
    /// `None` for any transaction but one in which `program` succeeded and reported. Only the
    /// program can set its own return data, and it does so only as the last instruction.
    pub fn of(program: Address, landed: Landed) -> Option<Self> {
        let Landed {
            signature,
            slot,
            unix_s,
            bytes,
            failure: None,
            returned: Some((from, mut data)),
        } = landed
        else {
            return None;
        };
        // Some nodes cut the zeros off the end.
        data.resize(MAX_RETURNED, 0);
        let report = Report::deserialize(&mut &data[..]).ok().filter(|_| from == program)?;
        let instruction = borsh::from_slice(wire::last_instruction(&bytes)?).ok()?;
        Some(Self { signature, slot, unix_s, instruction, report })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the program's instruction {sequence}, in slot {slot}, does not replay ({why}): check that the \
     mirror and the program are of one release, and that the RPC node is honest"
)]
pub struct Diverged {
    pub sequence: u64,
    pub slot: u64,
    pub why: String,
}

/// The ledger at the end of a block. A clone takes constant time.
#[derive(Clone)]
pub struct Finished {
    pub chain: Copies,
    /// The number of the newest instruction in it.
    pub sequence: u64,
    pub restored: Restored,
}

impl Finished {
    pub fn genesis(head: &Head) -> Result<Self, BadGenesis> {
        Ok(Self {
            chain: Copies::of(Chain::new(&head.genesis())?),
            sequence: 0,
            restored: Restored::default(),
        })
    }
}

pub struct Replay {
    /// Only its constants are read.
    head: Head,
    finished: Finished,
    /// The same, with the instructions of the unfinished block.
    chain: Copies,
    sequence: u64,
    restored: Restored,
    entries: Vec<Entry>,
    bytes: u64,
    /// The date of its newest instruction. Only an empty block has the mirror's own.
    unix_s: Option<u32>,
    open_slot: u64,
}

impl Replay {
    pub fn resume(head: Head, finished: Finished) -> Self {
        let Finished { chain, sequence, restored } = finished.clone();
        let open_slot = head.first_slot + chain.height().0 * u64::from(head.slots_per_height);
        Self {
            head,
            finished,
            chain,
            sequence,
            restored,
            entries: Vec::new(),
            bytes: 0,
            unix_s: None,
            open_slot,
        }
    }

    pub fn finished(&self) -> &Finished {
        &self.finished
    }

    /// The ledger with the instructions of the unfinished block.
    pub fn latest(&self) -> &Copies {
        &self.chain
    }

    /// The number of the newest instruction that was applied.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// Every instruction before this slot has been applied.
    pub fn open_slot(&self) -> u64 {
        self.open_slot
    }

    pub fn head(&self) -> &Head {
        &self.head
    }

    /// Finishes the blocks that end before `slot`. The caller knows that they lack nothing.
    pub fn advance(&mut self, slot: u64, unix_ms: u64) {
        self.open_slot = self.open_slot.max(slot);
        for _ in self.chain.height().0 + 1..self.head.height_at(slot).0 {
            let (bytes, entries) = (take(&mut self.bytes), take(&mut self.entries));
            let unix_ms = self.unix_s.take().map_or(unix_ms, |it| u64::from(it) * 1000);
            self.chain.change(|chain| chain.finish_block(unix_ms, bytes, entries.clone()));
            self.chain.change(|chain| chain.forget_before(self.restored.since));
            self.finished = Finished {
                chain: self.chain.clone(),
                sequence: self.sequence,
                restored: self.restored.clone(),
            };
        }
    }

    /// Applies the next instruction, which is final. After an error, only [`Self::finished`] holds.
    pub fn apply(&mut self, step: &Step, unix_ms: u64) -> Result<(), Diverged> {
        let Step { slot, ref instruction, ref report, .. } = *step;
        assert_eq!(report.sequence, self.sequence + 1, "instructions are applied in order");
        let diverged = |why| Diverged { sequence: report.sequence, slot, why };
        if slot < self.open_slot || self.head.height_at(slot) != report.height {
            return Err(diverged(format!("it cannot be in block {}", report.height)));
        }
        self.advance(slot, unix_ms);
        self.execute(instruction, report).map_err(diverged)?;
        self.unix_s = step.unix_s.or(self.unix_s);
        self.sequence += 1;
        Ok(())
    }

    fn execute(&mut self, instruction: &Instruction, report: &Report) -> Result<(), String> {
        let outcome = match *instruction {
            Instruction::Fund { to, amount, .. } => {
                self.restored.name(&mut self.chain, [Seed::Balance(to)]);
                self.chain.change(|chain| chain.book_mut().fund(to, amount)).map_err(text)?;
                None
            }
            Instruction::Execute(ref bytes) | Instruction::ExecuteForRent(ref bytes) => {
                let envelope =
                    Envelope::decode_with_vault(self.head.ledger, bytes).map_err(text)?;
                let (id, sender) = (envelope.id(), envelope.sender());
                self.restored.name(&mut self.chain, [Seed::Balance(report.carrier)]);
                self.restored.name_for(&mut self.chain, sender, envelope.action());
                let checked = envelope.authenticate().map_err(text)?.verify();
                let carry = |chain: &mut Chain| {
                    let outcome = chain.book_mut().carry(report.carrier, &checked)?;
                    chain.book_mut().charge_rent(sender, report.carrier, report.rented)?;
                    Ok::<_, Rejection>(outcome)
                };
                let outcome = self.chain.change(carry).map_err(text)?;
                self.entries.push(Entry { id, sender, outcome: outcome.clone() });
                self.bytes += bytes.len() as u64;
                Some(outcome)
            }
            Instruction::Initialize(_) | Instruction::Sweep => Err("it takes no number")?,
        };
        if outcome != report.outcome {
            return Err(format!("it gives {outcome:?} here, and {:?} there", report.outcome));
        }
        Ok(())
    }
}

/// The head without the fields that change.
pub fn constants(head: &Head) -> Head {
    Head { sequence: 0, last_slot: 0, ..*head }
}

fn text(error: impl ToString) -> String {
    error.to_string()
}
