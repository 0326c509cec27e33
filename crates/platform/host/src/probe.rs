//! A way for a process to look at the node that it runs.

use std::sync::{Arc, OnceLock};

type Look<T> = Box<dyn Fn() -> T + Send + Sync>;

/// The node attaches it once it has started. It costs the node nothing until it is read.
pub struct Probe<T>(Arc<OnceLock<Look<T>>>);

impl<T> Probe<T> {
    /// `look` must not wait for anything. Only the first call counts.
    pub fn attach(&self, look: impl Fn() -> T + Send + Sync + 'static) {
        let _ = self.0.set(Box::new(look));
    }

    /// `None` while the node is starting.
    pub fn read(&self) -> Option<T> {
        self.0.get().map(|look| look())
    }
}

impl<T> Default for Probe<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T> Clone for Probe<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}
