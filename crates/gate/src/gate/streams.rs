//! How a payment, which comes in a request of its own, finds the stream that asked for it.

use std::{collections::BTreeMap, sync::Arc};

use meterline_host::{Os, System};
use meterline_protocol::AccountId;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::till::Funds;

/// Paths below this are the gate's own.
pub const PREFIX: &str = "/.meterline/";
/// A stream asks for one payment at a time. What does not fit becomes credit.
const QUEUE: usize = 4;

pub enum Word {
    Paid(Funds),
    Declined,
}

type Open = Arc<Mutex<BTreeMap<String, (AccountId, mpsc::Sender<Word>)>>>;

pub struct Streams {
    /// How every address of this instance starts.
    home: String,
    open: Open,
}

/// A stream's end of its address, which stops working when this is dropped.
pub struct Inbox {
    pub url: String,
    pub words: mpsc::Receiver<Word>,
    open: Open,
}

impl Streams {
    pub fn new(instance: Option<&str>) -> Self {
        let instance = instance.map_or_else(|| format!("{:08x}", Os.random() as u32), Into::into);
        Self { home: format!("{PREFIX}{instance}/streams/"), open: Open::default() }
    }

    /// The address cannot be guessed, so only the stream's reader can decline for it.
    pub fn open(&self, payer: AccountId) -> Inbox {
        let url = format!("{}{:016x}{:016x}", self.home, Os.random(), Os.random());
        let (sender, words) = mpsc::channel(QUEUE);
        self.open.lock().insert(url.clone(), (payer, sender));
        Inbox { url, words, open: self.open.clone() }
    }

    pub fn is_ours(&self, url: &str) -> bool {
        url.starts_with(&self.home)
    }

    /// Funds that no stream of their payer takes are dropped, and so become credit.
    pub fn tell(&self, url: &str, word: Word) {
        let Some((payer, stream)) = self.open.lock().get(url).cloned() else { return };
        if !matches!(&word, Word::Paid(funds) if funds.account() != payer) {
            let _ = stream.try_send(word);
        }
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.open.lock().remove(&self.url);
    }
}
