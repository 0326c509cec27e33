//! A deadline for each of many slots, on one timer.
//!
//! Most deadlines are put off or called off before they come. That only changes a number here.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    pin::Pin,
    task::Context,
    time::Duration,
};

use tokio::time::{Instant, Sleep, sleep_until};

/// Since [`Deadlines::zero`].
type Nanos = u64;
const NEVER: Nanos = Nanos::MAX;

pub struct Deadlines {
    zero: Instant,
    slots: Vec<Slot>,
    alarms: Alarms,
    timer: Pin<Box<Sleep>>,
}

#[derive(Clone, Copy)]
struct Slot {
    due: Nanos,
    /// Its one alarm that counts. It is never later than `due`.
    alarm: Nanos,
}

/// A time, and its slot.
type Alarm = (Nanos, usize);

/// Most alarms are timeouts of one length, which come in order and so need no sorting.
#[derive(Default)]
struct Alarms {
    in_order: VecDeque<Alarm>,
    others: BinaryHeap<Reverse<Alarm>>,
}

impl Alarms {
    fn push(&mut self, alarm: Alarm) {
        match self.in_order.back().is_none_or(|last| *last <= alarm) {
            true => self.in_order.push_back(alarm),
            false => self.others.push(Reverse(alarm)),
        }
    }

    fn first(&self) -> Option<Alarm> {
        self.in_order.front().into_iter().chain(self.others.peek().map(|it| &it.0)).min().copied()
    }

    fn pop(&mut self) {
        let first = self.first();
        if self.in_order.pop_front_if(|front| Some(*front) == first).is_none() {
            self.others.pop();
        }
    }
}

impl Default for Deadlines {
    /// It needs a runtime.
    fn default() -> Self {
        let zero = Instant::now();
        Self {
            zero,
            slots: Vec::new(),
            alarms: Alarms::default(),
            timer: Box::pin(sleep_until(zero)),
        }
    }
}

impl Deadlines {
    /// Replaces a slot's deadline. Call [`Self::poll`] before the task next sleeps. Slots should be
    /// numbered densely, from 0.
    pub fn set(&mut self, index: usize, due: Option<Instant>) {
        if index >= self.slots.len() {
            self.slots.resize(index + 1, Slot { due: NEVER, alarm: NEVER });
        }
        self.slots[index].due = due.map_or(NEVER, |due| self.nanos(due));
        self.arm(index);
    }

    /// Advice that this slot will soon be set.
    pub fn prefetch(&self, index: usize) {
        self.slots.get(index).map(crate::prefetch);
    }

    /// Gives each slot whose deadline has come to `on_due`, and has the task woken for the next.
    pub fn poll(&mut self, cx: &mut Context<'_>, mut on_due: impl FnMut(usize)) {
        let mut reached = None;
        while let Some((alarm, index)) = self.alarms.first() {
            let slot = self.slots[index];
            if slot.due == alarm && reached < Some(alarm) {
                let due = self.zero + Duration::from_nanos(alarm);
                if self.timer.deadline() != due {
                    self.timer.as_mut().reset(due);
                }
                if self.timer.as_mut().poll(cx).is_pending() {
                    return;
                }
                reached = Some(self.nanos(Instant::now()));
            }
            self.alarms.pop();
            if slot.due == alarm {
                self.slots[index] = Slot { due: NEVER, alarm: NEVER };
                on_due(index);
            } else if slot.alarm == alarm {
                self.slots[index].alarm = NEVER;
                self.arm(index);
            }
        }
    }

    fn arm(&mut self, index: usize) {
        let Slot { due, alarm } = &mut self.slots[index];
        if due < alarm {
            *alarm = *due;
            self.alarms.push((*due, index));
        }
    }

    fn nanos(&self, instant: Instant) -> Nanos {
        (instant - self.zero).as_nanos().try_into().unwrap_or(NEVER)
    }
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, task::Poll};

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_slots_last_deadline_comes_and_only_once() {
        let (mut deadlines, zero) = (Deadlines::default(), Instant::now());
        let histories: [&[Option<u64>]; 5] = [
            &[Some(30)],
            &[Some(5), Some(40)],
            &[Some(50), Some(10)],
            &[Some(7), None],
            &[Some(20), Some(8), Some(20)],
        ];
        for (index, history) in histories.into_iter().enumerate() {
            for ms in history {
                deadlines.set(index, ms.map(|ms| zero + Duration::from_millis(ms)));
            }
        }
        let mut came = Vec::new();
        let follow = poll_fn(|cx| {
            deadlines.poll(cx, |index| came.push((index, zero.elapsed().as_millis())));
            Poll::<()>::Pending
        });
        timeout(Duration::from_secs(1), follow).await.unwrap_err();
        assert_eq!(came, [(2, 10), (4, 20), (0, 30), (1, 40)]);
    }
}
