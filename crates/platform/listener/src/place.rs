//! One connection's entry in its listener.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
};

use borsh::BorshDeserialize;
use futures_util::task::AtomicWaker;
use meterline_host::{frame, prefetch};
use meterline_protocol::{
    AccountIndex, Amount, ProviderId, Submission,
    hub::{Goodbye, Reply, Stamp},
};
use parking_lot::Mutex;
use tokio::io::AsyncRead;

use crate::{Caller, Class, Listener, Rates, Reason, Share, places::Id};

/// Bytes are charged in whole units of this size, rounded down. So the small buffers of an ordinary
/// connection never touch the listener's lock, and count as part of its place.
const BYTE_UNIT: usize = 16 << 10;
/// How long a sender is asked to hold back a heavy payer. The advice is repeated while it applies.
const HOLD_BACK_MS: u16 = 10;

/// The part of a connection that the listener's table can reach from any thread.
#[derive(Default)]
pub(crate) struct Signals {
    pub is_evicted: AtomicBool,
    pub was_used: AtomicBool,
    /// It has looked for bytes and never found any, and is not waiting for a turn to look again.
    pub is_silent: AtomicBool,
    /// See [`Place::only_in_turns`].
    pub takes_output_turns: AtomicBool,
    pub is_output_turn: AtomicBool,
    pub has_written: AtomicBool,
    pub task: AtomicWaker,
}

/// A handle on one connection, by which its task says who is calling and what it holds for them.
/// The place is freed when the last clone is dropped.
#[derive(Clone)]
pub struct Place(Arc<Inner>);

struct Inner {
    listener: Listener,
    id: Id,
    signals: Arc<Signals>,
    identity: Mutex<Identity>,
    bytes: AtomicUsize,
}

struct Identity {
    class: Class,
    caller: Caller,
    /// Each of the caller's connections holds one reference, and the listener holds a weak one.
    connections: Arc<()>,
    /// For a provider, where its class and its weight come from.
    rates: Option<Arc<Rates>>,
}

impl Place {
    pub(crate) fn new(listener: Listener, id: Id, signals: Arc<Signals>) -> Self {
        let identity = Identity {
            class: Class::Anonymous,
            caller: Caller::Anonymous,
            connections: Arc::new(()),
            rates: None,
        };
        Self(Arc::new(Inner {
            listener,
            id,
            signals,
            identity: Mutex::new(identity),
            bytes: AtomicUsize::new(0),
        }))
    }

    /// Charges the connection to `caller` from now on. This is cheap if nothing has changed.
    pub fn identify(&self, class: Class, caller: Caller) {
        self.assign(&mut self.0.identity.lock(), class, caller);
    }

    fn assign(&self, identity: &mut Identity, class: Class, caller: Caller) {
        if (identity.class, identity.caller) == (class, caller) {
            return;
        }
        let mut state = self.0.listener.0.state.lock();
        state.places.identify(self.0.id, class, caller);
        if identity.caller != caller {
            state.leave(identity.caller, std::mem::take(&mut identity.connections));
            identity.connections = state.join(caller);
        }
        identity.class = class;
        identity.caller = caller;
    }

    /// As [`Self::identify`], for a provider. From now on its class and its weight follow `rates`,
    /// whatever the connection is used for.
    pub fn identify_provider(&self, provider: ProviderId, rates: &Arc<Rates>) {
        let mut identity = self.0.identity.lock();
        if !identity.rates.as_ref().is_some_and(|known| Arc::ptr_eq(known, rates)) {
            identity.rates = Some(rates.clone());
        }
        self.assign(&mut identity, standing(provider, rates).0, Caller::Provider(provider));
    }

    /// Fails if the operator refuses the vouchers of `provider`, which this connection has sent.
    /// A price of 0 passes, since it can only fetch an earlier receipt or void the voucher.
    pub fn check_not_refused(
        &self,
        provider: ProviderId,
        sent: &[(Submission, Stamp)],
        rates: &Rates,
    ) -> Result<(), Goodbye> {
        if rates.is_refused(provider) && sent.iter().any(|(it, _)| it.price != Some(Amount::ZERO)) {
            self.note_throttled_for(Caller::Provider(provider), Reason::Refused);
            return Err(Goodbye::Refused { provider });
        }
        Ok(())
    }

    /// Tells the operator that this connection got less than it asked for.
    pub fn note_throttled(&self, reason: Reason) {
        let caller = self.0.identity.lock().caller;
        self.note_throttled_for(caller, reason);
    }

    /// As [`Self::note_throttled`], for one of the parties whose vouchers the connection carries.
    fn note_throttled_for(&self, party: Caller, reason: Reason) {
        let class = self.0.identity.lock().class;
        self.0.listener.0.state.lock().count_throttle(class, party, reason);
    }

    /// Evicts the caller's oldest connections, until it has at most `most`.
    pub fn limit_caller_to(&self, most: usize) {
        let identity = self.0.identity.lock();
        let mut state = self.0.listener.0.state.lock();
        while let Some(evicted) = state.places.evict_beyond(identity.class, identity.caller, most) {
            state.close(evicted, Reason::Places);
        }
    }

    /// How many connections the caller has to this listener.
    pub fn connections(&self) -> usize {
        Arc::strong_count(&self.0.identity.lock().connections)
    }

    /// What this connection is owed in a queue, if its providers' rates add up to `rate`. A caller's
    /// connections divide one share, so opening more of them gains nothing.
    pub fn share_of(&self, rate: f64) -> Share {
        let connections = self.connections() as f64;
        Share { rate: rate / connections, parties: 1.0 / connections, is_shared: false }
    }

    /// Whether most of the budget of bytes is spent. Putting work off now spares an eviction later.
    pub fn is_short_of_bytes(&self) -> bool {
        self.0.listener.0.is_short_of_bytes.load(Relaxed)
    }

    /// Tells the operator that `payer` is held back, and returns the advice for this connection.
    pub fn hold_back(&self, payer: AccountIndex) -> Reply {
        self.note_throttled_for(Caller::Payer(payer), Reason::Vouchers);
        Reply::HoldBack { account: payer, ms: HOLD_BACK_MS }
    }

    /// Runs the part of a connection that reads requests. While that waits long for a turn, the rest
    /// of the connection's task is polled at intervals anyway, so that it can write. Each time,
    /// `on_delay` should tell the caller to keep waiting. An anonymous caller gets none of this.
    pub async fn only_in_turns<T>(
        &self,
        mut input: Pin<&mut impl Future<Output = T>>,
        on_delay: impl Fn(),
    ) -> T {
        poll_fn(move |context| {
            if self.is_output_turn() {
                on_delay();
                return Poll::Pending;
            }
            input.as_mut().poll(context)
        })
        .await
    }

    /// Whether the connection may only write now. It gets such turns once it has first asked this.
    pub fn is_output_turn(&self) -> bool {
        self.signals().takes_output_turns.store(true, Relaxed);
        self.signals().is_output_turn.load(Relaxed)
    }

    /// Something has been sent to the caller, which puts off the next output turn.
    pub fn note_written(&self) {
        self.signals().has_written.store(true, Relaxed);
    }

    /// Starts charging for one of the connection's buffers or queues.
    pub fn buffer(&self) -> Buffer {
        Buffer { place: self.clone(), bytes: 0 }
    }

    /// A reader of frames whose buffer is charged to this connection.
    pub fn frames(&self, limit: usize) -> Frames {
        Frames { reader: frame::Reader::new(limit), buffer: self.buffer() }
    }

    /// The class and the caller that pay for its time now, and that caller's weight there.
    pub(crate) fn time_share(&self) -> (Class, Caller, u32) {
        let mut identity = self.0.identity.lock();
        let caller = identity.caller;
        let (class, weight) = match (caller, &identity.rates) {
            (Caller::Provider(provider), Some(rates)) => standing(provider, rates),
            _ => (identity.class, 1),
        };
        self.assign(&mut identity, class, caller);
        let class = match class {
            Class::Anonymous => self.0.listener.0.handshake_class,
            class => class,
        };
        (class, caller, weight)
    }

    /// A caller's `weight` is divided between its connections, so opening more of them gains nothing.
    pub(crate) fn part_of(&self, weight: u32) -> f64 {
        f64::from(weight) / self.connections() as f64
    }

    pub(crate) fn prefetch(&self) {
        prefetch(&*self.0);
    }

    pub(crate) fn signals(&self) -> &Arc<Signals> {
        &self.0.signals
    }

    pub(crate) fn listener(&self) -> &Listener {
        &self.0.listener
    }
}

/// A provider's class, and its weight there.
fn standing(provider: ProviderId, rates: &Rates) -> (Class, u32) {
    match rates.per_second(provider) {
        _ if rates.is_refused(provider) => (Class::Anonymous, 1),
        0 => (Class::Registered, 1),
        rate => (Class::Established, rate),
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        let identity = self.identity.get_mut();
        let mut state = self.listener.0.state.lock();
        state.places.close(self.id);
        state.leave(identity.caller, std::mem::take(&mut identity.connections));
        self.listener.0.place_freed.notify_one();
    }
}

/// The bytes of one buffer or queue, which are charged until this is dropped.
pub struct Buffer {
    place: Place,
    bytes: usize,
}

impl Buffer {
    /// As [`Self::set`], for a connection that has no other. Small changes then cost nothing.
    pub fn set_total(&mut self, bytes: usize) {
        self.set(bytes / BYTE_UNIT * BYTE_UNIT);
    }

    /// Says how much is allocated now. If the budget is then spent, some connection is evicted.
    pub fn set(&mut self, bytes: usize) {
        if bytes == self.bytes {
            return;
        }
        let place = &self.place.0;
        let change = bytes.wrapping_sub(self.bytes);
        let before = place.bytes.fetch_add(change, Relaxed);
        let after = before.wrapping_add(change);
        self.bytes = bytes;
        if before / BYTE_UNIT != after / BYTE_UNIT {
            place
                .listener
                .set_bytes(place.id, || place.bytes.load(Relaxed) / BYTE_UNIT * BYTE_UNIT);
        }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// See [`Place::frames`].
pub struct Frames {
    reader: frame::Reader,
    buffer: Buffer,
}

impl Frames {
    /// The next message. Cancel-safe.
    pub async fn next<T: BorshDeserialize>(
        &mut self,
        from: &mut (impl AsyncRead + Unpin),
    ) -> Result<T, frame::Error> {
        loop {
            if let Some(message) = self.buffered()? {
                return Ok(message);
            }
            self.fill(from).await?;
        }
    }

    /// The next message, if all of it has been read already.
    pub fn buffered<T: BorshDeserialize>(&mut self) -> Result<Option<T>, frame::Error> {
        self.reader.buffered()
    }

    /// Reads once. Call it only when [`Self::buffered`] has nothing. Cancel-safe.
    pub async fn fill(&mut self, from: &mut (impl AsyncRead + Unpin)) -> Result<(), frame::Error> {
        self.buffer.set(self.reader.make_room());
        self.reader.fill(from).await
    }
}
