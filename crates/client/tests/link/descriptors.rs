//! Many links that share nothing but their process.

use std::sync::Arc;

use meterline_host::{Job, Os, Priority, System};

use super::*;

const LINKS: usize = 400;
const DESCRIPTORS: usize = 1000;

struct FewDescriptors;

impl System for FewDescriptors {
    fn spawn(&self, name: &str, priority: Priority, job: Job) {
        Os.spawn(name, priority, job);
    }

    fn cores(&self) -> usize {
        1
    }

    fn stolen(&self) -> Option<Duration> {
        None
    }

    fn descriptors(&self) -> usize {
        DESCRIPTORS
    }

    fn unix_ms(&self) -> u64 {
        0
    }

    fn random(&self) -> u64 {
        Os.random()
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_hub_leaves_its_clients_descriptors_and_is_found_when_it_returns() {
    let (hub, (sender, deliveries)) = (Hub::default(), mpsc::unbounded_channel());
    let open = |_| {
        let route = hub.route_on(Arc::new(FewDescriptors));
        Link::open(route, Identity::anyone(), Limits::default(), Collect(sender.clone()))
    };
    let links = Vec::from_iter((0..LINKS).map(open));
    sleep(Duration::from_millis(1)).await;
    hub.0.lock().moods = [Mood::Frozen; 3];
    links.iter().for_each(|link| link.submit(submission(REFUSED.0), 0).unwrap());
    let mut most = 0;
    for _ in 0..200 {
        // This falls between the links' timers, at which one socket closes as another opens.
        sleep(Duration::from_millis(25)).await;
        most = most.max(hub.0.lock().open_connections);
        sleep(Duration::from_millis(75)).await;
    }
    assert!((LINKS..=LINKS + DESCRIPTORS * 3 / 8).contains(&most), "{most}");
    hub.0.lock().moods = [Mood::Frozen, Mood::Well, Mood::Well];
    sleep(Duration::from_secs(5)).await;
    assert_eq!(deliveries.len(), LINKS);
}
