//! Which of a hub's replicas are in the client's own zone, judged by the network's round trips.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use meterline_host::Net;
use tokio::time::{sleep, timeout};

use super::Route;

/// A replica is far if its round trip exceeds the lowest by half and by this much. Within a zone
/// they differ by about 0.1 ms, and another zone adds 0.3 to 2.
const MARGIN: Duration = Duration::from_micros(200);
/// The lowest of so many samples counts, since a queue in the network only ever adds time.
const SAMPLES: usize = 3;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
/// A replica that has yet to be measured is tried this often, and the others once in so many surveys.
const SURVEY_INTERVAL: Duration = Duration::from_secs(60);
const SURVEYS_A_CYCLE: usize = 10;

impl Route {
    /// While this runs, the route's links prefer the nearest replicas, and spread evenly over those.
    /// It ends once the route has been dropped.
    pub fn prefer_near_replicas(self: &Arc<Self>) -> impl Future<Output = ()> + use<> {
        let route = Arc::downgrade(self);
        async move {
            for survey in (0..SURVEYS_A_CYCLE).cycle() {
                let Some(route) = route.upgrade() else { return };
                route.survey(survey == 0).await;
                sleep(SURVEY_INTERVAL).await;
            }
        }
    }

    /// A replica that does not answer keeps its last round trip, so an outage changes no link's home.
    async fn survey(self: Arc<Self>, is_of_all: bool) {
        let mut due = Vec::from_iter(self.endpoints.iter().zip(self.addresses()));
        due.retain(|(replica, _)| is_of_all || replica.round_trip.lock().is_none());
        let (replicas, addresses): (Vec<_>, Vec<_>) = due.into_iter().unzip();
        let measured = join_all(addresses.into_iter().map(|it| measure(&*self.net, it))).await;
        for (replica, round_trip) in replicas.into_iter().zip(measured) {
            let mut known = replica.round_trip.lock();
            *known = round_trip.or(*known);
        }
    }

    /// The home of the link that was dealt this `turn`. A replica that was never measured counts as near.
    pub(super) fn near_replica(&self, turn: usize) -> usize {
        let replicas = &self.endpoints[..self.replica_count()];
        let round_trips = Vec::from_iter(replicas.iter().map(|it| *it.round_trip.lock()));
        let limit = round_trips.iter().flatten().min().map(|lowest| *lowest * 3 / 2 + MARGIN);
        let near = Vec::from_iter((0..replicas.len()).filter(|it| round_trips[*it] <= limit));
        near[turn % near.len()]
    }
}

async fn measure(net: &dyn Net, address: String) -> Option<Duration> {
    let mut lowest = Duration::MAX;
    for _ in 0..SAMPLES {
        lowest = lowest.min(timeout(SAMPLE_TIMEOUT, net.round_trip(&address)).await.ok()??);
    }
    Some(lowest)
}
