//! Streams that are under way take turns, behind all other work.
//!
//! A payment or a first token needs the core five or six times on its way. Were it to queue behind
//! every stream each time, a busy gate would be slow where agents wait. A stream loses little by
//! waiting: its next turn passes on all that has come, for hardly more than the cost of one token.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, Ordering::*},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures_util::task::AtomicWaker;
use tokio::{runtime::Handle, sync::mpsc};

/// How many streams go on each thread before other work is looked for.
const AT_ONCE: usize = 16;

/// A stream has a place in the queue only from its news to its turn, so connections bound it.
pub struct Turns(mpsc::UnboundedSender<Arc<Bell>>);

/// One stream's claim to its turns.
pub struct Turn {
    bell: Arc<Bell>,
    /// Rings the bell.
    waker: Waker,
}

struct Bell {
    state: AtomicU8,
    patient: AtomicBool,
    task: AtomicWaker,
    queue: mpsc::UnboundedSender<Arc<Bell>>,
}

/// Waits for news.
const SILENT: u8 = 0;
const POLLING: u8 = 1;
/// Has news that the next poll must look at.
const RUNG: u8 = 2;

impl Turns {
    pub fn start() -> Self {
        let (queue, mut waiting) = mpsc::unbounded_channel::<Arc<Bell>>();
        let at_once = AT_ONCE * Handle::current().metrics().num_workers();
        tokio::spawn(async move {
            let mut next = Vec::new();
            while waiting.recv_many(&mut next, at_once).await > 0 {
                next.drain(..).for_each(|bell| bell.task.wake());
                if !waiting.is_empty() {
                    tokio::task::yield_now().await;
                }
            }
        });
        Self(queue)
    }

    pub fn join(&self) -> Turn {
        let (state, queue) = (RUNG.into(), self.0.clone());
        let bell = Arc::new(Bell { state, patient: false.into(), task: AtomicWaker::new(), queue });
        Turn { waker: bell.clone().into(), bell }
    }
}

impl Turn {
    /// From now on, news waits its turn.
    pub fn be_patient(&self) {
        self.bell.patient.store(true, Relaxed);
    }

    /// The waker that `poll` gives to the stream.
    pub fn waker(&self) -> &Waker {
        &self.waker
    }

    /// Called within `poll` by a stream that has an item, but no other until it is woken. It saves
    /// the further poll that would only find that out.
    pub fn await_news(&self) {
        let _ = self.bell.state.compare_exchange(POLLING, SILENT, AcqRel, Acquire);
    }

    /// Polls `stream`, unless it is waiting and has had no news.
    pub fn poll<T>(
        &self,
        context: &mut Context,
        stream: impl FnOnce(&mut Context) -> Poll<T>,
    ) -> Poll<T> {
        let Bell { state, task, .. } = &*self.bell;
        task.register(context.waker());
        if state.compare_exchange(RUNG, POLLING, AcqRel, Acquire).is_err() {
            return Poll::Pending;
        }
        let polled = stream(&mut Context::from_waker(&self.waker));
        if polled.is_ready() {
            // The stream may have another item, unless it has called `await_news`.
            let _ = state.compare_exchange(POLLING, RUNG, AcqRel, Acquire);
        } else if state.swap(SILENT, AcqRel) == RUNG {
            self.waker.wake_by_ref();
        }
        polled
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let heard = self.state.swap(RUNG, AcqRel) == SILENT;
        // The queue is closed only when the runtime ends.
        if heard && !(self.patient.load(Relaxed) && self.queue.send(self.clone()).is_ok()) {
            self.task.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use parking_lot::Mutex;

    use super::*;

    #[tokio::test]
    async fn news_for_a_new_stream_overtakes_those_under_way_and_none_is_lost() {
        let (turns, order) = (Turns::start(), Arc::new(Mutex::new(Vec::new())));
        let (mut senders, mut streams) = (Vec::new(), Vec::new());
        for number in 0..100 {
            let (turn, order) = (turns.join(), order.clone());
            let (sender, mut news) = mpsc::unbounded_channel();
            if number < 99 {
                turn.be_patient();
            }
            senders.push(sender);
            streams.push(tokio::spawn(async move {
                while poll_fn(|it| turn.poll(it, |it| news.poll_recv(it))).await.is_some() {
                    order.lock().push(number);
                }
            }));
        }
        // Every stream is waiting once a task that started after them has run.
        tokio::spawn(async {}).await.unwrap();
        senders.drain(..).for_each(|sender| sender.send(()).unwrap());
        futures_util::future::try_join_all(streams).await.unwrap();
        assert_eq!(*order.lock(), Vec::from_iter([99].into_iter().chain(0..99)));
    }
}
