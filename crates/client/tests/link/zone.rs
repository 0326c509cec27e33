//! Links that prefer the replicas in their own zone.

use std::time::Duration;

use meterline_client::{
    Identity,
    link::{Limits, Link},
};
use tokio::{sync::mpsc, time::sleep};

use crate::{
    Collect, Delivery,
    scripted::{Hub, Mood, REFUSED},
    submission,
};

/// Long enough for every link to have gone home.
const HOMECOMING_MS: u64 = 25_000;

struct Rig {
    hub: Hub,
    links: [Link<u64>; 6],
    deliveries: mpsc::UnboundedReceiver<Delivery>,
}

impl Rig {
    async fn new(round_trips_us: [u64; 3]) -> Self {
        let (hub, (sender, deliveries)) = (Hub::default(), mpsc::unbounded_channel());
        hub.0.lock().round_trips = round_trips_us.map(Duration::from_micros);
        let route = hub.route();
        let sinks = [(); 6].map(|()| Collect(sender.clone()));
        let links =
            sinks.map(|it| Link::open(route.clone(), Identity::anyone(), Limits::default(), it));
        sleep(Duration::from_millis(1)).await;
        tokio::spawn(route.prefer_near_replicas());
        sleep(Duration::from_millis(HOMECOMING_MS)).await;
        Self { hub, links, deliveries }
    }

    /// How many links each replica has, a while after each has submitted `count` vouchers.
    async fn spread_after(&self, count: usize, ms: u64) -> [usize; 3] {
        for link in self.links.iter().cycle().take(count * self.links.len()) {
            link.submit(submission(REFUSED.0), 0).unwrap();
        }
        sleep(Duration::from_millis(ms)).await;
        [0, 1, 2].map(|at| self.links.iter().filter(|it| it.connection() == Ok(at)).count())
    }
}

#[tokio::test(start_paused = true)]
async fn links_spread_evenly_over_the_nearest_replicas() {
    for (round_trips_us, spread) in [
        ([2100, 100, 2100], [0, 6, 0]),
        ([150, 600, 100], [3, 0, 3]),
        ([20, 200, 90], [2, 2, 2]),
        ([30_000, 32_000, 31_000], [2, 2, 2]),
    ] {
        let rig = Rig::new(round_trips_us).await;
        assert_eq!(rig.spread_after(1, 10).await, spread, "{round_trips_us:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn links_leave_their_zone_while_its_replica_is_down() {
    for (mood, within_ms) in [(Mood::Dead, 50), (Mood::NotServing, 50), (Mood::Frozen, 1000)] {
        let rig = Rig::new([2100, 100, 2100]).await;
        rig.hub.set(1, mood);
        assert_eq!(rig.spread_after(1, within_ms).await[1], 0, "{mood:?}");
        assert_eq!(rig.deliveries.len(), 6, "{mood:?}");
        assert_eq!(rig.spread_after(1, 100_000).await[1], 0, "{mood:?}");
        rig.hub.set(1, Mood::Well);
        assert_eq!(rig.spread_after(1, HOMECOMING_MS).await, [0, 6, 0], "{mood:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn links_that_were_too_much_for_their_zone_spread_over_all_for_a_while() {
    let rig = Rig::new([2100, 100, 2100]).await;
    rig.hub.set(1, Mood::Starved);
    for _ in 0..1000 {
        rig.spread_after(10, 10).await;
    }
    rig.hub.set(1, Mood::Well);
    assert_eq!(rig.spread_after(1, 60_000).await, [2, 2, 2]);
    assert_eq!(rig.spread_after(1, 600_000).await, [0, 6, 0]);
}
