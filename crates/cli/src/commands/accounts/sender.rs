//! Sends batches of transactions, so that a later run never overlooks one that is still on its way.

use std::{
    fs::File,
    io::Read,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::{join_all, try_join_all};
use meterline_client::{Client, ledger::Error};
use meterline_protocol::{
    SecretKey, encode,
    ledger::{Action, Effect, MAX_BLOCK, Rejection, Transaction},
};

use crate::{commands::KeyFile, report::Unfinished};

/// It leaves half of a block to others.
pub const BATCH: usize = MAX_BLOCK / 2;
const MARK: &[u8] = b"meterline transactions\n";

#[derive(clap::Args)]
pub struct Files {
    #[command(flatten)]
    owner: KeyFile,
    /// Where transactions are saved before they are sent. Give each run the same [default: beside the key]
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
}

pub struct Sender<'a> {
    client: &'a Client,
    pub owner: SecretKey,
    /// It is locked, and holds `unsettled`.
    file: File,
    unsettled: Vec<Transaction>,
}

impl Files {
    /// `extension` names the default file. Commands that have their own can run side by side.
    pub fn open<'a>(&self, client: &'a Client, extension: &str) -> Result<Sender<'a>> {
        let owner = self.owner.read()?;
        let path = self.state.clone().unwrap_or_else(|| self.owner.key.with_extension(extension));
        let (file, unsettled) =
            lock_and_read(&path).with_context(|| format!("state file {}", path.display()))?;
        Ok(Sender { client, owner, file, unsettled })
    }
}

fn lock_and_read(path: &Path) -> Result<(File, Vec<Transaction>)> {
    let mut file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path)?;
    file.try_lock().context("the same command is running already")?;
    File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    ensure!(
        bytes.is_empty() || bytes.starts_with(MARK),
        "it holds something else: give another --state"
    );
    // A list that is torn was never synced, so none of it was sent.
    let saved = bytes.strip_prefix(MARK).and_then(|it| borsh::from_slice(it).ok());
    Ok((file, saved.unwrap_or_default()))
}

impl Sender<'_> {
    /// Call [`Self::settle`] before reading from the ledger what is to be sent.
    pub async fn send(
        &mut self,
        actions: impl IntoIterator<Item = Action>,
    ) -> Result<Vec<Result<Effect, Error>>> {
        let signed =
            actions.into_iter().map(|action| self.client.ledger().sign(&self.owner, action));
        let transactions = try_join_all(signed).await?;
        self.file.write_all_at(&[MARK, &encode(&transactions)].concat(), 0)?;
        self.file.sync_all()?;
        self.unsettled = transactions;
        self.settle().await
    }

    /// Once this succeeds, nothing that was saved can still change the ledger.
    pub async fn settle(&mut self) -> Result<Vec<Result<Effect, Error>>> {
        let sent = join_all(self.unsettled.iter().map(|it| self.client.ledger().send(it))).await;
        let mut outcomes = Vec::new();
        for outcome in sent {
            outcomes.push(match outcome {
                Err(Error::Undecided(it)) if it.why == Rejection::Forgotten.into() => Err(it.why),
                Err(Error::Undecided(it)) => {
                    let advice = Unfinished("run the same command again, which repeats nothing");
                    return Err(anyhow!(it.why).context(advice));
                }
                outcome => outcome.and_then(|it| Ok(it.outcome?)),
            });
        }
        self.file.set_len(0)?;
        self.unsettled.clear();
        Ok(outcomes)
    }
}
