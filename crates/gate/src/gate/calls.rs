//! Routes a payment, which arrives in a request of its own, to the call that asked for it.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use meterline_host::{Os, System};
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, Semaphore, mpsc, oneshot};

use super::Served;
use crate::{
    till::{Funds, Sale, SparePlace},
    x402::Payload,
};

/// Paths below this are the gateway's own. The next segment names an instance.
pub const PREFIX: &str = "/.meterline/";
/// What follows the instance in the URL of a stream, and in that of an answer that waits for money.
pub const STREAMS: &str = "/.streams/";
pub const ANSWERS: &str = "/.answers/";
/// A call asks for one payment at a time, and each makes two messages. A payment that does not fit in
/// its queue becomes credit.
const QUEUE: usize = 8;

/// What a payer does about a request for money.
pub enum Message {
    /// Its payment has come, and is undecided for as long as the reference is alive.
    Paying(Payload, Weak<()>),
    /// A held answer sends the response for this payment through the channel.
    Paid(Funds, oneshot::Sender<Served>),
    Declined,
    /// It tried to pay, and we or its hub could take no payment.
    TurnedAway(Payload),
}

struct OpenCall {
    messages: mpsc::Sender<Message>,
    spare_place: Arc<Semaphore>,
    last_paid: Arc<tokio::sync::Mutex<Option<Sale>>>,
}

/// The right to have a payment for a call decided. It holds the last one that the call was paid.
pub type PaymentTurn = OwnedMutexGuard<Option<Sale>>;

type OpenCalls = Arc<Mutex<BTreeMap<String, OpenCall>>>;

pub struct Calls {
    /// `/.meterline/<instance>`.
    pub home: String,
    open: OpenCalls,
}

/// A call's URL and the messages sent to it. The URL stops working when this is dropped.
pub struct Inbox {
    pub url: String,
    pub messages: mpsc::Receiver<Message>,
    open: OpenCalls,
}

impl Calls {
    pub fn new(instance: Option<&str>) -> Self {
        let instance = instance.map_or_else(|| format!("{:08x}", Os.random() as u32), Into::into);
        Self { home: format!("{PREFIX}{instance}"), open: OpenCalls::default() }
    }

    /// Opens a URL below `kind`. It cannot be guessed, so only the call's payer can decline there.
    pub fn open(&self, kind: &str) -> Inbox {
        let url = format!("{}{kind}{:016x}{:016x}", self.home, Os.random(), Os.random());
        let (sender, messages) = mpsc::channel(QUEUE);
        let spare_place = Semaphore::new(1).into();
        let call = OpenCall { messages: sender, spare_place, last_paid: Arc::default() };
        self.open.lock().insert(url.clone(), call);
        Inbox { url, messages, open: self.open.clone() }
    }

    /// The rest of a path below [`PREFIX`], if it names this instance.
    pub fn local_part<'a>(&self, path: &'a str) -> Option<&'a str> {
        path.strip_prefix(&self.home).filter(|rest| rest.starts_with('/'))
    }

    /// Returns `None` if the call has ended, or another of its payments has the place.
    pub fn spare_place(&self, url: &str) -> Option<SparePlace> {
        self.open.lock().get(url)?.spare_place.clone().try_acquire_owned().ok()
    }

    /// Waits until no other payment for the call is being decided. Returns `None` if it has ended.
    pub async fn turn_to_pay(&self, url: &str) -> Option<PaymentTurn> {
        let last_paid = self.open.lock().get(url)?.last_paid.clone();
        Some(last_paid.lock_owned().await)
    }

    /// Funds that reach no call are dropped, and so become credit.
    pub fn send(&self, url: &str, message: Message) {
        let Some(call) = self.open.lock().get(url).map(|it| it.messages.clone()) else { return };
        let _ = call.try_send(message);
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.open.lock().remove(&self.url);
    }
}
