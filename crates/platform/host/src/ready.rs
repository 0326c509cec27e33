//! Lets one task serve many sockets: each slot has a waker, and the task learns which were woken.

use std::{
    mem::{replace, swap},
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Wake, Waker},
};

#[derive(Default)]
pub struct Ready {
    shared: Arc<Mutex<Shared>>,
    taken: Vec<usize>,
}

#[derive(Default)]
struct Shared {
    woken: Vec<usize>,
    /// By slot.
    is_woken: Vec<bool>,
    task: Option<Waker>,
}

struct Slot {
    index: usize,
    shared: Arc<Mutex<Shared>>,
}

impl Ready {
    /// A waker for this slot. Slots should be numbered densely, from 0.
    pub fn waker(&self, index: usize) -> Waker {
        let is_woken = &mut lock(&self.shared).is_woken;
        is_woken.resize(is_woken.len().max(index + 1), false);
        Arc::new(Slot { index, shared: self.shared.clone() }).into()
    }

    /// The slots that were woken since the last call, each once, in that order. The next to be woken
    /// wakes the task.
    pub fn take(&mut self, cx: &Context<'_>) -> &[usize] {
        let Shared { woken, is_woken, task } = &mut *lock(&self.shared);
        self.taken.clear();
        swap(&mut self.taken, woken);
        self.taken.iter().for_each(|index| is_woken[*index] = false);
        *task = Some(cx.waker().clone());
        &self.taken
    }
}

impl Wake for Slot {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut shared = lock(&self.shared);
        if !replace(&mut shared.is_woken[self.index], true) {
            shared.woken.push(self.index);
        }
        if let Some(task) = shared.task.take() {
            drop(shared);
            task.wake();
        }
    }
}

fn lock(shared: &Mutex<Shared>) -> MutexGuard<'_, Shared> {
    shared.lock().expect("nothing panics under this lock")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_woken_slot_is_given_once_and_wakes_the_task() {
        let (mut outer, mut ready) = (Ready::default(), Ready::default());
        let (task, nobody) = (outer.waker(0), Context::from_waker(Waker::noop()));
        let cx = Context::from_waker(&task);
        let wakers = [0, 1, 2].map(|index| ready.waker(index));
        assert!(ready.take(&cx).is_empty());
        for (woken, expected) in [(&[2, 0, 2][..], &[2, 0][..]), (&[2], &[2])] {
            woken.iter().for_each(|index: &usize| wakers[*index].wake_by_ref());
            assert_eq!(outer.take(&nobody), [0]);
            assert_eq!(ready.take(&cx), expected);
        }
    }
}
