//! The escrow as a replicated machine, and what it shows to the replica's other threads.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use meterline_escrow::{
    Applied, Checked, Checksummed, Command, Escrow, Head, Sealed, Verdicts, format8,
};
use meterline_host::System;
use meterline_protocol::{ProviderId, feed::Event, hub::Answer};
use meterline_replica::{ChunkReader, Completer, OnDemandLayer};
use tokio::sync::{mpsc, watch};

use crate::{
    delta, directory::Directory, exposure::Exposures, rates::Load, restore::restore, sealer::Work,
    signatures,
};

/// Replaying the log of an idle hub yields seals far faster than they are hashed, but empty ones.
/// What the queue holds is never larger than the log that it came from.
const SEALS_QUEUED: usize = 1 << 20;
/// Up to so many pairs, which take 420 MB, are kept whole in memory however long they go unpaid.
const MOST_ACTIVE_PAIRS: usize = 3_000_000;

/// This replica's copy of the state, which may lag. No verdict rests on it (R3).
pub struct View {
    /// Published after every command but vouchers, so its count of receipts is stale.
    pub head: watch::Sender<Head>,
    pub directory: Directory,
    /// Its rates are counted from the log, so every replica knows them, and a failover keeps them.
    pub load: Load,
    pub pairs: AtomicU64,
    pub receipts: AtomicU64,
    /// The newest epoch in which a provider came near its default cap.
    pub near_cap_in: AtomicU32,
}

impl View {
    /// The head, for an answer that no majority compares (R8).
    pub fn verified_head(&self) -> watch::Ref<'_, Head> {
        let head = self.head.borrow();
        head.verified();
        head
    }
}

pub struct Machine {
    pub escrow: Escrow,
    system: Arc<dyn System>,
    salt: u64,
    most_active_pairs: u32,
    exposures: Exposures,
    view: Arc<View>,
    sealer: mpsc::Sender<Work>,
}

impl Machine {
    pub fn new(system: Arc<dyn System>) -> (Self, Arc<View>, mpsc::Receiver<Work>) {
        let salt = system.random();
        let escrow = Escrow::new(salt);
        let view = Arc::new(View {
            head: watch::Sender::new(escrow.head().clone()),
            directory: Directory::default(),
            load: Load::default(),
            pairs: AtomicU64::new(0),
            receipts: AtomicU64::new(0),
            near_cap_in: AtomicU32::new(0),
        });
        let (sealer, seals) = mpsc::channel(SEALS_QUEUED);
        let most_active_pairs = system.threshold(MOST_ACTIVE_PAIRS) as u32;
        let exposures = Exposures::default();
        let machine =
            Self { escrow, system, salt, most_active_pairs, exposures, view: view.clone(), sealer };
        (machine, view, seals)
    }

    fn publish_counts(&self) {
        self.view.pairs.store(self.escrow.pair_count().into(), Relaxed);
        self.view.receipts.store(self.escrow.head().receipts, Relaxed);
    }

    fn publish_head(&self) {
        self.publish_counts();
        self.view.directory.catch_up(&self.escrow);
        self.view.load.rates.grow_to(self.view.directory.provider_count() as usize);
        self.view.load.rates.follow(self.escrow.head().rules.get());
        self.view.head.send_replace(self.escrow.head().clone());
    }

    /// Counts each voucher that raised a total towards its provider's rate and exposure.
    fn count_served(&mut self, command: &Command, verdicts: &Verdicts) {
        let (Command::Vouchers(vouchers) | Command::Format14Vouchers(vouchers)) = command else {
            return;
        };
        let began_ms = self.escrow.head().epochs.seal.at_ms;
        for (place, (voucher, answer)) in vouchers.iter().zip(&verdicts.answers).enumerate() {
            if let (Checked::Signed(payment), Answer::Receipted(step)) = (voucher, answer)
                && verdicts.repeats.binary_search(&place).is_err()
            {
                self.view.load.rates.count_served(payment.provider);
                let rise = payment.total.saturating_sub(step.previous);
                if self.exposures.add(payment.provider, rise, step.epoch, began_ms)
                    && self.view.near_cap_in.load(Relaxed) != step.epoch.0
                {
                    self.view.near_cap_in.store(step.epoch.0, Relaxed);
                    self.publish_head();
                }
            }
        }
    }

    /// Tells the other threads of a state that did not come from commands.
    fn resume(&self, seals: Vec<Sealed>) {
        for sealed in seals {
            self.hand_over(Work::Seal(sealed.into()));
        }
        let directory = &self.view.directory;
        directory.refresh_providers(&self.escrow, (0..directory.provider_count()).map(ProviderId));
        self.publish_head();
    }

    /// The sealer is gone only if the replica is stopping. If it is far behind, this replica applies
    /// nothing more until there is room, and so gives way to its peers.
    fn hand_over(&self, mut work: Work) {
        while let Err(mpsc::error::TrySendError::Full(refused)) = self.sealer.try_send(work) {
            work = refused;
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

impl meterline_replica::Machine for Machine {
    type Output = Verdicts;

    fn is_well_formed(command: &[u8]) -> bool {
        Command::is_well_formed(command)
    }

    fn apply(&mut self, command: &[u8]) -> Verdicts {
        let command = Command::decode(command).expect("it was decoded before it was appended");
        let idle_pairs = self.escrow.idle_pair_count();
        match self.escrow.apply(&command) {
            Applied::Answers(verdicts) => {
                if self.escrow.idle_pair_count() < idle_pairs {
                    meterline_host::note_rare("idle-pair-woken");
                }
                self.publish_counts();
                self.count_served(&command, &verdicts);
                return verdicts;
            }
            Applied::Sealed(sealed) => self.hand_over(Work::Seal(sealed.into())),
            Applied::Noted => {}
        }
        match &command {
            Command::Ledger(page) => {
                let replaced = page.events.iter().filter_map(|event| match event {
                    Event::ProviderKeyReplaced { provider, .. } => Some(*provider),
                    _ => None,
                });
                self.view.directory.refresh_providers(&self.escrow, replaced);
            }
            Command::Overloaded => self.view.load.rates.note_overload(),
            Command::Rates(page) => {
                let providers = self.view.directory.provider_count();
                self.view.load.learn(page, self.escrow.head().receipts, providers);
            }
            _ => {}
        }
        self.publish_head();
        Verdicts::default()
    }

    fn digest(&self) -> u64 {
        self.escrow.head().digest
    }

    fn begin_checkpoint(&mut self, may_keep: bool) -> BTreeSet<u64> {
        self.escrow.begin_checkpoint(may_keep)
    }

    fn next_chunk(&mut self) -> Option<(u64, Vec<u8>)> {
        self.escrow.next_chunk()
    }

    fn completer(&self, may_lose: bool) -> Completer {
        signatures::completer(&self.escrow, may_lose)
    }

    fn note_saved(&mut self, layers: BTreeMap<u64, OnDemandLayer>) {
        signatures::note_saved(&mut self.escrow, layers);
    }

    fn needs_tidying(&self) -> bool {
        self.escrow.needs_tidying(self.most_active_pairs)
    }

    fn wants_checkpoint(&self) -> bool {
        self.escrow.unsaved_leaving_pair_count() as usize > MOST_ACTIVE_PAIRS
    }

    fn is_checkpoint_urgent(&self) -> bool {
        self.escrow.leaving_pair_count() as usize > MOST_ACTIVE_PAIRS
    }

    fn tidy(&mut self) {
        self.escrow.tidy(self.most_active_pairs);
    }

    async fn restore(&mut self, chunks: ChunkReader) -> io::Result<()> {
        // The old state goes first, since there may not be memory for both.
        self.hand_over(Work::Forget);
        self.escrow = Escrow::new(self.salt);
        let (escrow, seals) = restore(&*self.system, self.salt, chunks).await?;
        self.escrow = escrow;
        self.resume(seals);
        Ok(())
    }

    async fn apply_delta(&mut self, chunks: ChunkReader) -> io::Result<()> {
        let seals = delta::apply(&*self.system, &mut self.escrow, chunks).await?;
        self.resume(seals);
        Ok(())
    }

    fn command_from_format_8(old: &[u8]) -> io::Result<Vec<u8>> {
        format8::command(old)
    }

    fn layer_from_format_8(label: u64, old: ChunkReader) -> io::Result<Option<Vec<Vec<u8>>>> {
        let chunks = std::iter::from_fn(|| old.next_chunk().transpose());
        let convert = || chunks.map(|chunk| format8::chunk(&chunk?)).collect();
        (!format8::is_unchanged(label)).then(convert).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_queue_of_seals_delays_the_machine_and_does_not_end_it() {
        let (sealer, mut seals) = mpsc::channel(1);
        let machine = Machine { sealer, ..Machine::new(Arc::new(meterline_host::Os)).0 };
        let slow_sealer = std::thread::spawn(move || {
            let pause = |_: &Work| std::thread::sleep(Duration::from_millis(10));
            std::iter::from_fn(|| seals.blocking_recv()).inspect(pause).count()
        });
        (0..5).for_each(|_| machine.hand_over(Work::Forget));
        drop(machine);
        assert_eq!(slow_sealer.join().unwrap(), 5);
    }
}
