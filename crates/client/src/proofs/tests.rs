use std::{future::pending, io, sync::Arc};

use async_trait::async_trait;
use borsh::BorshDeserialize;
use futures_util::future::{join_all, try_join_all};
use meterline_host::{Listener, Net, Os};
use meterline_protocol::{Height, LedgerId, ledger::PostedRoot, validator::proofs::MAX_REQUEST};

use tokio::time::{advance, sleep, timeout};

use super::*;
use crate::{Network, ledger::Remote};

#[tokio::test(start_paused = true)]
async fn a_hedged_request_waits_only_for_the_first_success() {
    /// How many milliseconds an attempt takes, and whether it succeeds.
    type Attempt = (u64, bool);
    let cases: [(&[Attempt], Option<usize>, u64); 5] = [
        (&[(10, true), (1, true)], Some(0), 10),
        (&[(10, false), (5, true)], Some(1), 15),
        (&[(9000, true), (5, true)], Some(1), 255),
        (&[(400, true), (9000, true), (1, true)], Some(0), 400),
        (&[(300, false), (10, false)], None, 300),
    ];
    for (attempts, winner, took_ms) in cases {
        let began = Instant::now();
        let attempt = async |(index, &(ms, succeeds)): (usize, &Attempt)| {
            sleep(Duration::from_millis(ms)).await;
            if succeeds { Ok(index) } else { Err(index) }
        };
        let result = hedge(attempts.iter().enumerate().map(&attempt), HEDGE_DELAY).await;
        assert_eq!(result.ok(), winner, "{attempts:?}");
        assert_eq!(began.elapsed(), Duration::from_millis(took_ms), "{attempts:?}");
    }
}

/// No validator answers about this hub.
const LOST: HubId = HubId(99);
const ANSWER_TIME: Duration = Duration::from_millis(20);

fn zeroed<T: BorshDeserialize>() -> T {
    T::deserialize(&mut &[0; 1024][..]).unwrap()
}

/// A hub whose root has no provider.
fn hub(id: HubId) -> HubInfo {
    let validator = |name: &str| ValidatorInfo { proof_address: name.into(), ..zeroed() };
    let root = Root { hub: id, providers: Node::EMPTY, ..zeroed() };
    let newest = Some(PostedRoot { root, posted: Height(1) });
    HubInfo { id, validators: ["a", "b", "c", "d"].map(validator).into(), newest, ..zeroed() }
}

#[derive(Clone, Default)]
struct Validators {
    dialled: Arc<Mutex<Vec<String>>>,
    hung: Arc<Mutex<Vec<String>>>,
    slowness: Duration,
    /// How often a handshake must wait for the other side.
    round_trips: u32,
    /// Whether each connection is closed after one answer.
    are_full: bool,
}

impl Validators {
    fn client(&self) -> Client {
        let (net, ledger) = (Arc::new(self.clone()), LedgerId::default());
        let network = Network { ledger, key: zeroed(), addresses: vec![], proof_sources: vec![] };
        let ledger = Remote::connect(net.clone(), Arc::new(Os), &network);
        Client::new(net, Arc::new(Os), Arc::new(ledger))
    }
}

#[async_trait]
impl Net for Validators {
    async fn listen(&self, _: &str, _: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn dial(&self, to: &str, _: PublicKey, _: Option<&SecretKey>) -> io::Result<Stream> {
        let ((near, mut far), name) = (tokio::io::duplex(1 << 16), to.to_owned());
        self.dialled.lock().push(name.clone());
        for _ in 0..self.round_trips {
            sleep(ANSWER_TIME).await;
        }
        let Self { hung, slowness, are_full, .. } = self.clone();
        tokio::spawn(async move {
            let mut frames = frame::Reader::new(MAX_REQUEST);
            while let Ok(request) = frames.next::<Request>(&mut far).await {
                if request.hub == LOST || hung.lock().contains(&name) {
                    pending::<()>().await;
                }
                sleep(ANSWER_TIME + slowness).await;
                let root = hub(request.hub).newest.unwrap().root;
                let reply: Reply = Ok(Finding::Providers { root, proofs: vec![Proof::default()] });
                if frame::send(&mut far, &reply).await.is_err() || are_full {
                    break;
                }
            }
        });
        Ok(Box::new(near))
    }
}

#[tokio::test(start_paused = true)]
async fn a_provider_reads_its_leaves_at_forty_hubs_on_one_connection_until_that_hangs() {
    let validators = Validators::default();
    let client = validators.client();
    let leaf = async |id| client.provider_leaves(&hub(HubId(id)), &[ProviderId(0)]).await;
    try_join_all((0..40).map(&leaf)).await.unwrap();
    let dialled = validators.dialled.lock().clone();
    assert_eq!(dialled.len(), 1);

    *validators.hung.lock() = dialled;
    let began = Instant::now();
    for id in 0..40 {
        leaf(id).await.unwrap();
    }
    assert_eq!(began.elapsed(), HEDGE_DELAY + 40 * ANSWER_TIME);
    assert_eq!(validators.dialled.lock().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_hub_without_proofs_holds_up_the_next_for_one_hedge_delay() {
    let client = Validators::default().client();
    let leaf = async |id| client.provider_leaves(&hub(id), &[ProviderId(0)]).await;
    let began = Instant::now();
    let sound = async { leaf(HubId(0)).await.map(|_| began.elapsed()) };
    let (lost, sound) = tokio::join!(biased; leaf(LOST), sound);
    assert!(matches!(lost, Err(Error::NoProof { .. })));
    assert_eq!(sound, Ok(HEDGE_DELAY + ANSWER_TIME));
}

#[tokio::test(start_paused = true)]
async fn slow_validators_get_no_more_connections_from_routine_queries() {
    let validators = Validators { slowness: Duration::from_secs(4), ..Validators::default() };
    let client = validators.client();
    let leaf = async |id| client.routine_provider_leaf(&hub(HubId(id)), ProviderId(0)).await;
    try_join_all((0..40).map(&leaf)).await.unwrap();
    assert_eq!(validators.dialled.lock().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn more_routine_queries_than_a_validator_can_answer_keep_it_at_useful_work() {
    let validators = Validators { slowness: Duration::from_secs(4), ..Validators::default() };
    let client = validators.client();
    // A watcher looks every 3 s, and gives each look 20 s.
    let look = async |id: u16| {
        sleep(Duration::from_secs(3) * id.into()).await;
        let hub = hub(HubId(id));
        let leaf = client.routine_provider_leaf(&hub, ProviderId(0));
        matches!(timeout(Duration::from_secs(20), leaf).await, Ok(Ok(_)))
    };
    let answered = join_all((0..80).map(&look)).await.into_iter().filter(|it| *it).count();
    assert!(answered >= 60, "{answered}");
    assert_eq!(validators.dialled.lock().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_routine_query_that_is_given_up_leaves_its_connection_to_the_next() {
    let validators = Validators::default();
    let (client, hub) = (validators.client(), hub(HubId(0)));
    timeout(ANSWER_TIME / 2, client.routine_provider_leaf(&hub, ProviderId(0))).await.unwrap_err();
    client.routine_provider_leaf(&hub, ProviderId(0)).await.unwrap();
    assert_eq!(validators.dialled.lock().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_own_thread_is_late_blames_no_validator() {
    let validators = Validators { round_trips: 2, ..Validators::default() };
    tokio::spawn(async {
        loop {
            advance(Duration::from_secs(2)).await;
        }
    });
    validators.client().routine_provider_leaf(&hub(HubId(0)), ProviderId(0)).await.unwrap();
    assert_eq!(validators.dialled.lock().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_client_does_not_stay_with_a_validator_that_has_no_room_for_it() {
    let validators = Validators { are_full: true, ..Validators::default() };
    let client = validators.client();
    for id in 0..40 {
        client.routine_provider_leaf(&hub(HubId(id)), ProviderId(0)).await.unwrap();
    }
    let dialled = validators.dialled.lock();
    assert!(dialled.iter().any(|it| *it != dialled[0]));
}
