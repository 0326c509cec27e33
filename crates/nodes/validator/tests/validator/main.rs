//! Real validators over TLS and on real folders, offered the roots of the real escrow.

mod anchors;
mod faulty;
mod harness;
mod large;
mod lifecycle;
mod offers;
mod refills;
mod stores;
mod unreadable;
#[allow(dead_code, reason = "the rules' own tests use the rest")]
#[path = "../../../../rules/validator-core/tests/rules/world.rs"]
mod world;

use std::sync::Arc;

use meterline_host::{Net, Tls, frame};
use meterline_protocol::{
    AccountIndex, Amount, Epoch, HubId, PairProof, ProviderId, Root, VERSION,
    feed::Event,
    validator::proofs::{self, Finding, MAX_REPLY, Query},
};

use self::{
    harness::{ScriptedLedger, Validator},
    world::{Chain, Hub, LEDGER, Offer, provider_key},
};

const HUB: HubId = HubId(0);
const ACCOUNTS: u32 = 40;
const PROVIDERS: u32 = 5;
const MAX_PAIRS: u32 = ACCOUNTS * PROVIDERS;

/// Two hubs that share some validators, none of which has been started.
struct Fleet {
    ledger: Arc<ScriptedLedger>,
    validators: Vec<Validator>,
    hubs: [Hub; 2],
}

impl Fleet {
    fn new(validators: u8) -> Self {
        let validators: Vec<_> = (0..validators).map(Validator::new).collect();
        let ledger = Arc::new(ScriptedLedger::default());
        let hubs = [0, 1].map(|id| {
            let mut chain = Chain::default();
            let mut genesis: Vec<_> = (0..PROVIDERS).map(|_| chain.register()).collect();
            genesis.extend((0..ACCOUNTS).map(|_| chain.open(1 << 30)));
            chain.blocks.push(genesis);
            ledger.admit(chain, validators.iter().map(|it| it.info.clone()).collect(), MAX_PAIRS);
            Hub::new(HubId(id), MAX_PAIRS)
        });
        Self { ledger, validators, hubs }
    }

    async fn started(validators: u8) -> Self {
        let mut fleet = Self::new(validators);
        for validator in &mut fleet.validators {
            validator.start(&fleet.ledger).await;
        }
        fleet
    }

    async fn start(&mut self, validator: usize) {
        self.validators[validator].start(&self.ledger).await;
    }

    /// The first epoch opens every pair. In each later one, a few accounts pay provider 0 again.
    fn seal(&mut self, id: HubId) -> Offer {
        let hub = &mut self.hubs[usize::from(id.0)];
        hub.follow(&self.ledger.0.borrow()[usize::from(id.0)].1, usize::MAX);
        let (accounts, providers) =
            if hub.total(0, 0) == 0 { (ACCOUNTS, PROVIDERS) } else { (3, 1) };
        for account in 0..accounts {
            for provider in 0..providers {
                hub.pay(account, provider, hub.total(account, provider) + 10);
            }
        }
        hub.seal().unwrap();
        hub.offer()
    }

    /// Lands a root of hub 0 that these validators have signed.
    async fn land(&mut self, signers: &[usize]) -> Root {
        let offer = self.seal(HUB);
        for &signer in signers {
            assert_eq!(
                self.validators[signer].offer(offer.root, &offer.frames(16)).await,
                Ok(true)
            );
        }
        self.ledger.post(offer.root);
        for &signer in signers {
            self.validators[signer].until_it_holds(&offer.root).await;
        }
        offer.root
    }

    fn freeze(&self) {
        self.ledger.block(HUB, |info, height| {
            info.frozen = Some(height);
            vec![Event::Frozen]
        });
    }
}

/// Asks as provider 0.
async fn ask(validator: &Validator, at_least: Epoch, query: Query) -> proofs::Reply {
    let (address, key) = (&validator.info.proof_address, validator.info.key);
    let mut stream = Tls::default().dial(address, key, Some(provider_key(0))).await.unwrap();
    let request = proofs::Request { version: VERSION, ledger: LEDGER, hub: HUB, at_least, query };
    frame::send(&mut stream, &request).await.unwrap();
    frame::Reader::new(MAX_REPLY).next(&mut stream).await.unwrap()
}

/// Checks that the validator proves what account 0 has paid provider 0, under exactly this root.
async fn assert_proves(validator: &Validator, root: &Root) {
    let (account, provider) = (AccountIndex(0), ProviderId(0));
    let reply =
        ask(validator, root.epoch, Query::Pairs { provider, accounts: vec![account] }).await;
    let Ok(Finding::Pairs { provider: provider_proof, mut proofs, .. }) = reply else {
        panic!("no proof: {reply:?}");
    };
    let proof = PairProof { provider: provider_proof, pair: proofs.remove(0) };
    assert_eq!(proof.verify(root, account, provider), Ok(Amount(10 * u64::from(root.epoch.0))));
}
