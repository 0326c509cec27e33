//! One channel of a provider's connection, which is its conversation with one hub.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use meterline_host::note_rare;
use meterline_listener::{Buffer, Place, Pushed, Reason, SenderId, SumOfRates};
use meterline_protocol::{
    AccountIndex, ProviderId, Submission,
    hub::{Answer, Answers, Reply, Stamp},
};
use parking_lot::Mutex;

use crate::{
    outbox::{Outbox, ReadNumber},
    senders::{Sender, Senders},
    shared_link::Submitter,
    upstream::{Origin, Upstream},
};

/// The most submissions that one channel may have unanswered. It is a link's widest window.
const MAX_UNANSWERED: usize = 32_768;
/// About how much memory a submission takes while it waits in a queue or in a link's window.
const SUBMISSION_BYTES: usize = 2 * size_of::<(Submission, Origin)>();

/// The part of a channel that its submissions carry, so that their answers find their way back.
pub struct Channel {
    number: u32,
    pub sender: SenderId,
    pub place: Place,
    outbox: Arc<Outbox>,
    is_open: AtomicBool,
    unanswered: AtomicUsize,
    /// What the unanswered submissions are charged to.
    submissions: Mutex<Buffer>,
    /// It is set once a submission has found no room. All later ones are then put off too, until the
    /// provider starts over, so that none of them overtakes it (as in go-back-N).
    awaits_resume: AtomicBool,
    /// The number of voids that it was last told.
    voids: AtomicU64,
}

impl Channel {
    pub fn is_open(&self) -> bool {
        self.is_open.load(Relaxed)
    }

    pub fn awaits_resume(&self) -> bool {
        self.awaits_resume.load(Relaxed)
    }

    /// Answers "again" to `count` submissions that found no room, beginning with number `first`.
    pub fn put_off(&self, read: ReadNumber, first: u32, count: usize) {
        note_rare("relay-full");
        self.awaits_resume.store(true, Relaxed);
        let answers = vec![Answer::Again; count];
        self.answer(read, Answers { first, resent: false, answers, proof: None });
    }

    fn charge(&self) {
        let mut buffer = self.submissions.lock();
        buffer.set(self.unanswered.load(Relaxed) * SUBMISSION_BYTES);
    }

    pub fn hold_back(&self, payer: AccountIndex) {
        self.reply(&self.place.hold_back(payer));
    }

    fn reply(&self, reply: &Reply) {
        if self.is_open() {
            self.outbox.reply(self.number, reply);
        }
    }

    /// Call it ahead of answers from the hub, which has recorded so many `voids`.
    pub fn tell_voids(&self, read: ReadNumber, voids: u64) {
        if self.voids.swap(voids, Relaxed) < voids && self.is_open() {
            self.outbox.answer(self.number, &Reply::Voids(voids), read, 0);
        }
    }

    pub fn answer(&self, read: ReadNumber, answers: Answers) {
        let count = answers.answers.len();
        self.unanswered.fetch_sub(count, Relaxed);
        self.charge();
        if self.is_open() {
            self.outbox.answer(self.number, &Reply::Answers(answers), read, count);
        }
    }
}

/// A channel that was welcomed. Dropping it discards the answers that are still to come.
pub struct Conversation {
    channel: Arc<Channel>,
    pub upstream: Arc<Upstream>,
    sender: Arc<Sender>,
    /// The rates that the connection's providers have at this hub.
    pub rates: SumOfRates,
    next_number: u32,
    /// Whether the last news that it was sent unasked is that its hub is unreachable.
    pub was_told_cut_off: bool,
}

impl Drop for Conversation {
    fn drop(&mut self) {
        self.channel.is_open.store(false, Relaxed);
        self.channel.outbox.forget(self.channel.number);
    }
}

impl Conversation {
    /// Welcomes channel `number` of a connection that runs on `thread`.
    pub fn welcome(
        number: u32,
        upstream: Arc<Upstream>,
        thread: usize,
        outbox: &Arc<Outbox>,
        place: &Place,
        senders: &mut Senders,
    ) -> Self {
        let (link, unused_id) = upstream.choose_link(thread);
        let sender = senders.on(link, unused_id);
        let channel = Arc::new(Channel {
            number,
            sender: sender.id,
            awaits_resume: AtomicBool::new(false),
            voids: AtomicU64::new(0),
            place: place.clone(),
            outbox: outbox.clone(),
            is_open: AtomicBool::new(true),
            unanswered: AtomicUsize::new(0),
            submissions: Mutex::new(place.buffer()),
        });
        outbox.welcome(number);
        Self {
            channel,
            upstream,
            sender,
            rates: SumOfRates::default(),
            next_number: 0,
            was_told_cut_off: false,
        }
    }

    pub fn answer_ping(&self) -> Reply {
        let is_cut_off = self.sender.link.link.is_cut_off();
        // A `Pong` would take back the `CutOff` that was sent unasked. That flag lags behind the
        // hub's return, and must not drive away a provider that is being answered again.
        if is_cut_off || (self.was_told_cut_off && self.upstream.is_unreachable()) {
            Reply::CutOff
        } else if self.channel.unanswered.load(Relaxed) > 0 && self.sender.link.is_busy() {
            Reply::SlowDown
        } else {
            Reply::Pong
        }
    }

    /// The provider is starting over with the submissions that were put off.
    pub fn resume(&self) {
        self.channel.awaits_resume.store(false, Relaxed);
    }

    /// Hands submissions to the link, and answers "again" to those that find no room. It never
    /// waits for room, because the connection's other channels would wait too.
    pub fn submit(
        &mut self,
        submissions: Vec<(Submission, Stamp)>,
        read: ReadNumber,
        providers: impl Iterator<Item = ProviderId>,
    ) {
        let count = submissions.len();
        let first = self.next_number;
        self.next_number = first.wrapping_add(count as u32);
        let unanswered = self.channel.unanswered.fetch_add(count, Relaxed) + count;
        let mut pushed = Pushed::default();
        if unanswered <= MAX_UNANSWERED {
            let with_origin = |((submission, stamp), offset): ((Submission, Stamp), u32)| {
                let number = first.wrapping_add(offset);
                (
                    submission,
                    Origin { channel: self.channel.clone(), number, read, stamp, is_spare: false },
                )
            };
            let submissions = submissions.into_iter().zip(0..count as u32).map(with_origin);
            let submitter = Submitter { providers, rates: &mut self.rates };
            pushed = self.sender.link.submit(&self.channel, submitter, submissions);
        }
        let put_off = count - pushed.taken;
        if put_off > 0 {
            self.upstream.counters.again.fetch_add(put_off as u64, Relaxed);
            self.channel.put_off(read, first.wrapping_add(pushed.taken as u32), put_off);
        }
        self.channel.charge();
        if put_off > 0 || pushed.is_over_share {
            self.channel.place.note_throttled(Reason::Vouchers);
        }
    }
}
