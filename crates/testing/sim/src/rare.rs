//! Counts the rare branches that the nodes take (see [`meterline_host::note_rare`]).

use std::{collections::BTreeMap, fmt::Debug, sync::Arc};

use meterline_host::RARE_TARGET;
use parking_lot::Mutex;
use tracing::{
    Event, Level, Subscriber,
    field::{Field, Visit},
};
use tracing_subscriber::{Layer, filter::Targets, layer::Context, registry::LookupSpan};

#[derive(Clone, Default)]
pub struct RareBranches(Arc<Mutex<BTreeMap<String, u64>>>);

impl RareBranches {
    /// A tracing layer that does the counting.
    pub fn layer<S: Subscriber + for<'a> LookupSpan<'a>>(&self) -> impl Layer<S> + use<S> {
        self.clone().with_filter(Targets::new().with_target(RARE_TARGET, Level::TRACE))
    }

    pub fn counts(&self) -> BTreeMap<String, u64> {
        self.0.lock().clone()
    }
}

impl<S: Subscriber> Layer<S> for RareBranches {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        event.record(&mut self.clone());
    }
}

impl Visit for RareBranches {
    fn record_str(&mut self, _: &Field, branch: &str) {
        *self.0.lock().entry(branch.into()).or_default() += 1;
    }

    fn record_debug(&mut self, _: &Field, _: &dyn Debug) {}
}
