use std::{
    io,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use async_trait::async_trait;
use borsh::BorshDeserialize;
use futures_util::future::join_all;
use meterline_client::{Client, Network, ledger::Remote};
use meterline_host::{Listener, Net, Stream, frame};
use meterline_protocol::{
    Height, ProviderId, PublicKey, Root, SecretKey,
    ledger::{
        PostedRoot,
        wire::{Finding, MAX_REQUEST, Reply, Request},
    },
};

use super::*;
use crate::MemoryStore;

/// An address at which nothing listens.
const DEAD: &str = "dead";

fn zeroed<T: BorshDeserialize>() -> T {
    T::deserialize(&mut &[0; 1024][..]).unwrap()
}

fn page(epoch: Epoch) -> Vec<HubInfo> {
    let newest = Some(PostedRoot { root: Root { epoch, ..zeroed() }, posted: Height(1) });
    (0..MAX_LISTED_HUBS as u16).map(|id| HubInfo { id: HubId(id), newest, ..zeroed() }).collect()
}

/// It takes longer to list the hubs than a payment waits.
struct SlowLedger {
    lookups: Arc<AtomicU32>,
}

#[async_trait]
impl Net for SlowLedger {
    async fn listen(&self, _: &str, _: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn dial(&self, to: &str, _: PublicKey, _: Option<&SecretKey>) -> io::Result<Stream> {
        if to == DEAD {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        let ((near, mut far), lookups) = (tokio::io::duplex(1 << 16), self.lookups.clone());
        tokio::spawn(async move {
            let (mut frames, height) = (frame::Reader::new(MAX_REQUEST), Height(1));
            while let Ok(request) = frames.next(&mut far).await {
                let mut reply = Reply::Welcome { height };
                if let Request::Ask { id, .. } = request {
                    lookups.fetch_add(1, Relaxed);
                    sleep(PAYMENT_TIMEOUT * 3 / 2).await;
                    reply = Reply::Found { id, height, finding: Finding::Hubs(page(Epoch(9))) };
                }
                frame::send(&mut far, &reply).await.unwrap();
            }
        });
        Ok(Box::new(near))
    }
}

fn hubs_on_a_slow_ledger(lookups: &Arc<AtomicU32>) -> Hubs {
    let (net, addresses) = (Arc::new(SlowLedger { lookups: lookups.clone() }), vec!["a".into()]);
    let network = Network { ledger: zeroed(), key: zeroed(), addresses, proof_sources: vec![] };
    let ledger = Remote::connect(net.clone(), Arc::new(Os), &network);
    let client = Client::new(net, Arc::new(Os), Arc::new(ledger));
    let provider = Provider::new(&client, ProviderId(0), SecretKey::from_seed([1; 32]));
    Hubs::new(provider, Storage::Memory(MemoryStore::new(|_, _| {})), None)
}

#[tokio::test(start_paused = true)]
async fn payments_at_sixteen_hubs_share_one_lookup_even_if_they_cannot_wait_for_it() {
    let lookups = Arc::<AtomicU32>::default();
    let hubs = hubs_on_a_slow_ledger(&lookups);
    let all = Vec::from_iter(page(Epoch(1)).into_iter().map(|info| hubs.learn(info)));
    all.iter().for_each(|hub| hub.standing.lock().takings.total = Amount(1));
    for has_heard in [false, true] {
        let verdicts = join_all(all.iter().map(|hub| hubs.is_plausible(hub, Epoch(10)))).await;
        assert_eq!(verdicts, [has_heard; MAX_LISTED_HUBS]);
    }
    sleep(LOOKUP_TIMEOUT).await;
    assert_eq!(lookups.load(Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn an_idle_hub_that_cannot_be_reached_is_looked_up_until_it_is_known_to_be_frozen() {
    let hubs = hubs_on_a_slow_ledger(&Arc::default());
    let info = HubInfo { addresses: vec![DEAD.into()], ..zeroed() };
    let hub = hubs.learn(info.clone());
    hub.standing.lock().earnings = Some(Earnings { epoch: Epoch(0), earned: Amount::ZERO });
    let mut turns = [(); 2].map(|()| RoundRobin::new(Instant::now()));
    let mut is_looked_up = async || {
        sleep(Duration::from_secs(10)).await;
        hubs.due(&BTreeMap::new(), &mut turns);
        std::mem::take(&mut hub.standing.lock().is_wanted)
    };
    assert!(!is_looked_up().await);
    hubs.provider.client().route_to(&info);
    hubs.provider.connect(info.id).await.unwrap_err();
    assert!(hubs.provider.is_unreachable(info.id) && is_looked_up().await);
    hubs.learn(HubInfo { frozen: Some(zeroed()), ..info });
    assert!(!is_looked_up().await);
}
