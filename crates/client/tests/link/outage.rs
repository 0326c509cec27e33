//! A link whose whole hub is away, and returns.

use super::*;

/// The hub is away for 3 s, while so many vouchers wait, and then answers 500 a second.
async fn after_a_start(backlog: usize) -> Rig {
    let rig = Rig::new(Limits::default()).await;
    rig.hub.0.lock().moods = [Mood::Dead; 3];
    (0..backlog).for_each(|_| rig.link.submit(submission(REFUSED.0), 0).unwrap());
    sleep(Duration::from_secs(3)).await;
    rig.hub.set(rig.home, Mood::CatchingUp);
    while rig.deliveries.len() < backlog {
        sleep(Duration::from_millis(10)).await;
    }
    rig.hub.0.lock().moods = [Mood::Well; 3];
    rig
}

/// How many frames carry 60 vouchers that are submitted over 3 s.
async fn frames_for_a_trickle(rig: &Rig) -> usize {
    let before = rig.hub.0.lock().frames;
    for _ in 0..60 {
        rig.link.submit(submission(REFUSED.0), 0).unwrap();
        sleep(Duration::from_millis(50)).await;
    }
    rig.hub.0.lock().frames - before
}

#[tokio::test(start_paused = true)]
async fn a_link_that_has_caught_up_sends_few_frames_while_others_may_be_behind() {
    let rig = after_a_start(2000).await;
    let frames = frames_for_a_trickle(&rig).await;
    assert!((9..=11).contains(&frames), "{frames}");
    sleep(Duration::from_secs(6)).await;
    assert_eq!(frames_for_a_trickle(&rig).await, 60);
    assert_eq!(frames_for_a_trickle(&after_a_start(100).await).await, 60, "a short backlog");
}

#[tokio::test(start_paused = true)]
async fn an_outage_that_outlasts_the_queue_costs_only_what_was_never_sent() {
    let mut rig = Rig::new(Limits { window: 10, queue: 100 }).await;
    rig.hub.0.lock().moods = [Mood::Dead; 3];
    rig.submit(100..101);
    sleep(Duration::from_secs(60)).await;
    let first_refused = (101..).find(|&it| rig.link.submit(submission(it), it).is_err()).unwrap();
    assert!(first_refused >= 200);
    rig.hub.0.lock().moods = [Mood::Well; 3];
    let returned = Instant::now();
    rig.expect(100..first_refused).await;
    assert_eq!(rig.hub.0.lock().receipted.len() as u64, first_refused - 100);
    rig.submit(first_refused..first_refused + 1);
    rig.expect(first_refused..first_refused + 1).await;
    assert!(returned.elapsed() < Duration::from_secs(1));
}
