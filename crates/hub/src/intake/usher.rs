//! Fairness between payers: asks senders to hold back those who take more than their share.
//!
//! A thread's [`Ration`] shares out the thread. A connection whose own backlog stands gets one as
//! well, which shares out that sender's turns. A sender that takes no notice keeps its backlog,
//! and so harms only its own payers.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use meterline_listener::{Caller, Reason};
use meterline_protocol::{AccountIndex, hub::Reply};
use tokio::time::Instant;

use super::{
    desk::Client,
    gauge::{Gauge, Surge},
    ration::{Ration, Strain, TICK, Terms},
};

/// A backlog that has lasted this long is no burst.
const STANDING: Duration = Duration::from_millis(200);

pub struct Usher {
    pub gauge: Gauge,
    ration: Ration,
}

impl Usher {
    pub fn new(surge: Arc<Surge>, now: Instant) -> Self {
        Self { gauge: Gauge::new(surge, now), ration: Ration::new(Terms::THREAD, now) }
    }

    /// Told of each batch, after its turns.
    pub fn answered(&mut self, submissions: usize, began: Instant, now: Instant) {
        self.gauge.answered(submissions, began, now);
        if self.ration.is_due(now) {
            let strain = self.gauge.strain(self.ration.surge(now), now);
            self.ration.tick(strain, now);
        }
    }

    /// Told of the payers whose totals rose in one client's turn, before it has the answers.
    pub fn serve(
        &mut self,
        client: &Client,
        payers: impl Iterator<Item = AccountIndex>,
        now: Instant,
    ) {
        let backlog = client.backlog_since().filter(|_| !self.gauge.is_excused(now));
        let backlog = backlog.map_or(Duration::ZERO, |since| now - since);
        let mut own = client.ration.lock();
        if own.is_none() && backlog >= STANDING {
            *own = Some(Box::new(Ration::new(Terms::CONNECTION, now)));
        }
        let mut pauses = BTreeMap::new();
        for payer in payers {
            let pause = self.ration.serve(payer).max(own.as_mut().and_then(|it| it.serve(payer)));
            pauses.extend(pause.map(|pause| (payer, pause)));
        }
        if let Some(ration) = own.as_mut().filter(|ration| ration.is_due(now)) {
            ration.tick(if backlog >= TICK { Strain::Full } else { Strain::None }, now);
            own.take_if(|ration| !ration.is_in_force());
        }
        for (account, pause) in pauses {
            client.place.note_throttled_for(Caller::Payer(account), Reason::Vouchers);
            client.reply(&Reply::HoldBack { account, ms: pause.as_millis() as u16 });
        }
    }
}

#[cfg(test)]
mod tests {
    use meterline_host::frame;
    use meterline_listener::Listener;
    use meterline_protocol::{
        Amount, ProviderId, Signature, Submission, Voucher,
        hub::{MAX_REPLY, Party},
    };

    use super::{
        super::desk::{Desk, Line},
        *,
    };
    use crate::Tuning;

    fn submissions(count: usize) -> Vec<Submission> {
        let (account, signature) = ("0/0".parse().unwrap(), Signature([0; 64]));
        let voucher = Voucher { account, provider: ProviderId(0), total: Amount(1), signature };
        vec![Submission { voucher, attempt: 0.into(), price: None }; count]
    }

    async fn first_reply(client: &Client) -> Reply {
        let mut bytes = Vec::new();
        client.reply(&Reply::Welcome);
        client.take_replies(&mut bytes).await;
        frame::Reader::new(MAX_REPLY).next(&mut &bytes[..]).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_goes_behind_the_rest_and_only_its_sender_is_asked_to_hold_back() {
        let tuning = Tuning::default();
        let desk = Desk::new(tuning.window);
        let listener = Listener::public(Default::default(), 100_000);
        let flooded = Client::new(Party::Provider(ProviderId(0)), listener.take_place().await);
        let calm = Client::new(Party::Provider(ProviderId(1)), listener.take_place().await);
        let mut usher = Usher::new(Arc::default(), Instant::now());
        tokio::time::advance(Duration::from_secs(6)).await;
        desk.open();
        let seats = [&flooded, &calm].map(|client| desk.seat(client).unwrap());
        let turn = |line| desk.next_turn(line, &mut Vec::new()).unwrap();
        seats[0].submit(submissions(1000), 0);
        turn(Line::Fresh);
        for _ in 0..1000 {
            seats[0].submit(submissions(64), 0);
            seats[1].submit(submissions(10), 0);
            for (line, whose) in [(Line::Fresh, &calm), (Line::Backlog, &flooded)] {
                let (client, count) = turn(line);
                assert!(Arc::ptr_eq(&client, whose));
                let payers = (0..count).map(|place| AccountIndex(u32::from(place > 0)));
                usher.serve(&client, payers, Instant::now());
            }
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        let held = first_reply(&flooded).await;
        assert!(matches!(held, Reply::HoldBack { account: AccountIndex(1), .. }), "{held:?}");
        assert_eq!(first_reply(&calm).await, Reply::Welcome);
    }
}
