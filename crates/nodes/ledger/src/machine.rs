//! The chain as a replicated state machine, and the view of it that connections read.

use std::{collections::BTreeSet, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    Height, LedgerId,
    ledger::{BadGenesis, Genesis, Rejection, wire::Admitted},
};
use meterline_replica::{ChunkReader, Machine, Publication};
use meterline_settlement::{Chain, Checked, Chunks, format8};
use tokio::{sync::watch, time::Instant};

use crate::copies::Copies;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Replicas trust what one of them has checked.
    Admit(Vec<Checked>),
    /// Does nothing unless `height` is the next, so two leaders that both call for it make one.
    MakeBlock { height: Height, unix_ms: u64 },
    /// The same by the rules of `format-8`. Only a log that was converted from that has it.
    MakeOldBlock { height: Height, unix_ms: u64 },
    /// Gives a ledger that has no id its salt. Only the first does anything.
    Draw { salt: u64 },
}

pub type Verdict = Result<Admitted, Rejection>;

/// The chain as of a block.
pub struct Tip {
    pub chain: Arc<Copies>,
    pub height: Height,
    /// When this replica came to that block, which is never before it was committed.
    pub reached: Instant,
}

impl Tip {
    fn of(chain: &Copies, reached: Instant) -> Self {
        Self { chain: Arc::new(chain.clone()), height: chain.height(), reached }
    }

    /// A restored checkpoint may have overtaken a block that was waiting.
    fn publish(self, to: &watch::Sender<Tip>) {
        to.send_if_modified(|tip| {
            let is_newest = self.height >= tip.height;
            if is_newest {
                *tip = self;
            }
            is_newest
        });
    }
}

#[derive(Clone)]
pub struct View {
    /// The newest block that a majority has computed alike (R8).
    pub tip: watch::Receiver<Tip>,
    /// The chain as of the newest log entry, with all that came since the tip.
    latest: watch::Receiver<Arc<Copies>>,
    /// What the chain holds in place of an id until it has drawn one.
    placeholder: Option<LedgerId>,
}

/// Shows blocks that are final, and has nothing newer than those.
pub struct Publisher {
    tip: watch::Sender<Tip>,
    latest: watch::Sender<Arc<Copies>>,
}

impl Publisher {
    pub fn new(chain: &Copies) -> (Self, View) {
        let tip = watch::Sender::new(Tip::of(chain, Instant::now()));
        let latest = watch::Sender::new(Arc::new(chain.clone()));
        let view = View { tip: tip.subscribe(), latest: latest.subscribe(), placeholder: None };
        (Self { tip, latest }, view)
    }

    pub fn publish(&self, chain: &Copies) {
        let tip = Tip::of(chain, Instant::now());
        self.latest.send_replace(tip.chain.clone());
        tip.publish(&self.tip);
    }
}

impl View {
    /// `None` until this replica knows that a majority has the drawn id.
    pub fn ledger(&self) -> Option<LedgerId> {
        let id = self.chain().read(|chain| chain.book().ledger());
        (Some(id) != self.placeholder).then_some(id)
    }

    pub fn chain(&self) -> Arc<Copies> {
        self.tip.borrow().chain.clone()
    }

    pub fn latest(&self) -> Arc<Copies> {
        self.latest.borrow().clone()
    }

    pub fn height(&self) -> Height {
        self.tip.borrow().height
    }
}

pub struct Mock {
    chain: Copies,
    /// The genesis of a ledger that draws its id, and its placeholder.
    undrawn: Option<(Genesis, LedgerId)>,
    saving: Option<Chunks>,
    /// The block that the last command made.
    made: Option<Tip>,
    tip: watch::Sender<Tip>,
    latest: watch::Sender<Arc<Copies>>,
}

impl Mock {
    pub fn new(chain: Chain) -> (Self, View) {
        let chain = Copies::of(chain);
        let (Publisher { tip, latest }, view) = Publisher::new(&chain);
        (Self { chain, undrawn: None, saving: None, made: None, tip, latest }, view)
    }

    pub fn of_genesis(genesis: Genesis) -> Result<(Self, View), BadGenesis> {
        let (mut machine, mut view) = Self::new(Chain::new(&genesis)?);
        if genesis.salt == Genesis::UNDRAWN {
            let placeholder = genesis.id();
            (machine.undrawn, view.placeholder) = (Some((genesis, placeholder)), Some(placeholder));
        }
        Ok((machine, view))
    }

    fn draw(&mut self, salt: u64) {
        let id = self.chain.read(|chain| chain.book().ledger());
        if let Some((genesis, _)) = self.undrawn.as_ref().filter(|(_, it)| *it == id) {
            let chain = Chain::new(&Genesis { salt, ..genesis.clone() });
            self.chain = Copies::of(chain.expect("no rule reads the salt"));
            self.made = Some(self.show_to_intake(Instant::now()));
        }
    }

    /// Intake must have the block before any client hears of it. Otherwise it could reject a
    /// transaction whose expiry counts from that block, or whose fee that block has provided.
    fn show_to_intake(&self, reached: Instant) -> Tip {
        let tip = Tip::of(&self.chain, reached);
        self.latest.send_replace(tip.chain.clone());
        tip
    }
}

impl Machine for Mock {
    type Output = Vec<Verdict>;

    fn is_well_formed(command: &[u8]) -> bool {
        borsh::from_slice::<Command>(command).is_ok()
    }

    fn apply(&mut self, command: &[u8]) -> Self::Output {
        if self.undrawn.is_some()
            && self.chain.height() == Height(0)
            && let Ok(Command::Draw { salt }) = borsh::from_slice(command)
        {
            self.draw(salt);
        }
        let (before, reached) = (self.chain.height(), Instant::now());
        let (verdicts, _) = self.chain.change(|chain| (execute(chain, command), chain.digest()));
        if self.chain.height() > before {
            self.made = Some(self.show_to_intake(reached));
        } else if !verdicts.is_empty() {
            self.latest.send_replace(Arc::new(self.chain.clone()));
        }
        verdicts
    }

    fn take_publication(&mut self) -> Option<Publication> {
        let (made, tip) = (self.made.take()?, self.tip.clone());
        Some(Box::new(move || made.publish(&tip)))
    }

    /// It covers the ledger's id, so a replica that was given another genesis stops at once.
    fn digest(&self) -> u64 {
        let (blocks, ledger) = self.chain.read(|chain| (chain.digest(), chain.book().ledger()));
        let blocks = *blocks.0.first_chunk().expect("a hash is 32 bytes");
        u64::from_le_bytes(blocks) ^ u64::from_le_bytes(ledger.0)
    }

    /// The chain is small, so each checkpoint is one new layer.
    fn begin_checkpoint(&mut self, _: bool) -> BTreeSet<u64> {
        self.saving = Some(self.chain.save());
        BTreeSet::new()
    }

    fn next_chunk(&mut self) -> Option<(u64, Vec<u8>)> {
        Some((0, self.saving.as_mut()?.next()?))
    }

    async fn restore(&mut self, chunks: ChunkReader) -> io::Result<()> {
        let mut chain = Copies::default();
        while let Some(chunk) = chunks.next_chunk()? {
            chain.load(&chunk)?;
        }
        self.chain = chain;
        self.saving = None;
        // A checkpoint takes effect only once a majority has the same results.
        self.show_to_intake(Instant::now()).publish(&self.tip);
        Ok(())
    }

    fn command_from_format_8(old: &[u8]) -> io::Result<Vec<u8>> {
        let Some(mut batch) = old.strip_prefix(&[0]) else {
            let (_, height, unix_ms): (u8, _, _) = borsh::from_slice(old)?;
            return borsh::to_vec(&Command::MakeOldBlock { height, unix_ms });
        };
        let batch = (0..u32::deserialize(&mut batch)?).map(|_| format8::transaction(&mut batch));
        borsh::to_vec(&Command::Admit(batch.collect::<io::Result<_>>()?))
    }

    fn layer_from_format_8(_: u64, old: ChunkReader) -> io::Result<Option<Vec<Vec<u8>>>> {
        let chunks = std::iter::from_fn(|| old.next_chunk().transpose());
        Ok(Some(format8::checkpoint(&chunks.collect::<io::Result<Vec<_>>>()?)?.collect()))
    }
}

/// Each copy of the chain decodes the command for itself, so that they share nothing.
fn execute(chain: &mut Chain, command: &[u8]) -> Vec<Verdict> {
    match borsh::from_slice(command).expect("it was decoded before it was appended") {
        Command::Admit(batch) => batch.into_iter().map(|checked| chain.admit(checked)).collect(),
        Command::MakeBlock { height, unix_ms } => {
            if height.0 == chain.newest().height.0 + 1 {
                chain.make_block(unix_ms);
            }
            Vec::new()
        }
        Command::MakeOldBlock { height, unix_ms } => {
            format8::make_block(chain, height, unix_ms);
            Vec::new()
        }
        Command::Draw { .. } => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::encode;

    use super::*;

    /// The rules' own tests pin what is inside a batch, and the checkpoints.
    #[test]
    fn the_bytes_of_commands_never_change() {
        assert_eq!(encode(&Command::Admit(Vec::new())), [0; 5]);
        let block = encode(&Command::MakeBlock { height: Height(2), unix_ms: 3 });
        assert_eq!(block, [1, 2, 0, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0]);
        assert_eq!(encode(&Command::Draw { salt: 4 }), [3, 4, 0, 0, 0, 0, 0, 0, 0]);
    }

    #[test]
    fn only_the_first_draw_counts_and_only_once_a_majority_has_it() {
        let admin = meterline_protocol::SecretKey::from_seed([1; 32]).public();
        let salted = |salt| Genesis { salt, ..Genesis::empty(admin) };
        let draw = |machine: &mut Mock, salt| {
            machine.apply(&encode(&Command::Draw { salt }));
            machine.take_publication()
        };
        let (mut machine, view) = Mock::of_genesis(salted(Genesis::UNDRAWN)).unwrap();
        let publish = draw(&mut machine, 5).unwrap();
        assert_eq!(view.ledger(), None);
        publish();
        assert!(draw(&mut machine, 6).is_none());
        assert_eq!(view.ledger(), Some(salted(5).id()));

        let (mut fixed, view) = Mock::of_genesis(salted(7)).unwrap();
        assert!(draw(&mut fixed, 5).is_none());
        assert_eq!(view.ledger(), Some(salted(7).id()));
    }

    #[test]
    fn no_client_hears_of_a_block_before_a_majority_has_the_same() {
        let (mut machine, view) = Mock::new(Chain::default());
        let [first, second] = [1, 2].map(|height| {
            machine.apply(&encode(&Command::MakeBlock { height: Height(height), unix_ms: 1 }));
            assert_eq!(view.height(), Height(0));
            machine.take_publication().unwrap()
        });
        second();
        first();
        assert_eq!(view.height(), Height(2));
    }

    #[test]
    fn no_client_hears_of_a_block_before_intake_does() {
        let (mut machine, view) = Mock::new(Chain::default());
        let before = view.height();
        let block = encode(&Command::MakeBlock { height: Height(before.0 + 1), unix_ms: 1 });
        // While this is borrowed, the machine cannot replace the state that intake screens against.
        let screened_against = view.latest.borrow();
        let applying = std::thread::spawn(move || {
            machine.apply(&block);
            machine.take_publication().unwrap()();
        });
        std::thread::sleep(std::time::Duration::from_millis(200));
        assert_eq!(view.height(), before);
        drop(screened_against);
        applying.join().unwrap();
        assert_eq!(view.height(), Height(before.0 + 1));
    }
}
