//! The chain as a replicated state machine, and the view of it that connections read.

use std::{collections::BTreeSet, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    Height,
    ledger::{Rejection, wire::Admitted},
};
use meterline_replica::{ChunkReader, Machine};
use meterline_settlement::{Chain, Checked, Chunks};
use tokio::{sync::watch, time::Instant};

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Replicas trust what one of them has checked.
    Admit(Vec<Checked>),
    /// Does nothing unless `height` is the next, so two leaders that both call for it make one.
    MakeBlock { height: Height, unix_ms: u64 },
}

pub type Verdict = Result<Admitted, Rejection>;

/// The chain as of its newest block.
pub struct Tip {
    pub chain: Arc<Chain>,
    pub height: Height,
    /// When this replica came to that block, which is never before it was committed.
    pub reached: Instant,
}

impl Tip {
    fn of(chain: &Chain, reached: Instant) -> Self {
        Self { chain: Arc::new(chain.clone()), height: chain.newest().height, reached }
    }
}

#[derive(Clone)]
pub struct View {
    pub tip: watch::Receiver<Tip>,
    /// The chain as of the newest log entry, with the fees and the mempool that came since the tip.
    latest: watch::Receiver<Arc<Chain>>,
}

impl View {
    pub fn chain(&self) -> Arc<Chain> {
        self.tip.borrow().chain.clone()
    }

    pub fn latest(&self) -> Arc<Chain> {
        self.latest.borrow().clone()
    }

    pub fn height(&self) -> Height {
        self.tip.borrow().height
    }
}

pub struct Mock {
    chain: Chain,
    saving: Option<Chunks>,
    tip: watch::Sender<Tip>,
    latest: watch::Sender<Arc<Chain>>,
}

impl Mock {
    pub fn new(chain: Chain) -> (Self, View) {
        let tip = watch::Sender::new(Tip::of(&chain, Instant::now()));
        let latest = watch::Sender::new(Arc::new(chain.clone()));
        let view = View { tip: tip.subscribe(), latest: latest.subscribe() };
        (Self { chain, saving: None, tip, latest }, view)
    }

    /// Intake must have the block before any client hears of it. Otherwise it could reject a
    /// transaction whose expiry counts from that block, or whose fee that block has provided.
    fn publish_block(&self, reached: Instant) {
        let tip = Tip::of(&self.chain, reached);
        self.latest.send_replace(tip.chain.clone());
        self.tip.send_replace(tip);
    }
}

impl Machine for Mock {
    type Output = Vec<Verdict>;

    fn is_well_formed(command: &[u8]) -> bool {
        borsh::from_slice::<Command>(command).is_ok()
    }

    fn apply(&mut self, command: &[u8]) -> Self::Output {
        let mut verdicts = Vec::new();
        match borsh::from_slice(command).expect("it was decoded before it was appended") {
            Command::Admit(batch) => {
                verdicts.extend(batch.into_iter().map(|checked| self.chain.admit(checked)));
                self.latest.send_replace(Arc::new(self.chain.clone()));
            }
            Command::MakeBlock { height, unix_ms } => {
                if height.0 == self.chain.newest().height.0 + 1 {
                    let reached = Instant::now();
                    self.chain.make_block(unix_ms);
                    self.publish_block(reached);
                }
            }
        }
        verdicts
    }

    /// It covers the ledger's id, so a replica that was given another genesis stops at once.
    fn digest(&self) -> u64 {
        let blocks = *self.chain.digest().0.first_chunk().expect("a hash is 32 bytes");
        u64::from_le_bytes(blocks) ^ u64::from_le_bytes(self.chain.book().ledger().0)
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
        let mut chain = Chain::default();
        while let Some(chunk) = chunks.next_chunk()? {
            chain.load(&chunk)?;
        }
        self.chain = chain;
        self.saving = None;
        self.publish_block(Instant::now());
        Ok(())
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
    }

    #[test]
    fn no_client_hears_of_a_block_before_intake_does() {
        let (mut machine, view) = Mock::new(Chain::default());
        let before = view.height();
        let block = encode(&Command::MakeBlock { height: Height(before.0 + 1), unix_ms: 1 });
        // While this is borrowed, the machine cannot replace the state that intake screens against.
        let screened_against = view.latest.borrow();
        let applying = std::thread::spawn(move || machine.apply(&block));
        std::thread::sleep(std::time::Duration::from_millis(200));
        assert_eq!(view.height(), before);
        drop(screened_against);
        applying.join().unwrap();
        assert_eq!(view.height(), Height(before.0 + 1));
    }
}
