//! Work that goes on if its future is dropped, and needs a task of its own only then.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use futures_util::FutureExt;
use tokio::runtime::Handle;

pub struct Unstoppable<F: Future + Send + 'static>(Option<Pin<Box<F>>>);

impl<F: Future + Send + 'static> Unstoppable<F> {
    pub fn new(work: F) -> Self {
        Self(Some(Box::pin(work)))
    }
}

impl<F: Future + Send + 'static> Future for Unstoppable<F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        let done = ready!(self.0.as_mut().expect("it has not ended").poll_unpin(context));
        self.0 = None;
        Poll::Ready(done)
    }
}

impl<F: Future + Send + 'static> Drop for Unstoppable<F> {
    fn drop(&mut self) {
        // A runtime that shuts down ends all work.
        if let Some(work) = self.0.take()
            && let Ok(runtime) = Handle::try_current()
        {
            runtime.spawn(work.map(drop));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn work_that_is_dropped_half_way_is_finished() {
        let ((go_on, waiting), (done, ended)) = (oneshot::channel(), oneshot::channel());
        let work = Unstoppable::new(async { done.send(waiting.await) });
        assert!(work.now_or_never().is_none());
        go_on.send(7).unwrap();
        assert_eq!(ended.await, Ok(Ok(7)));
    }
}
