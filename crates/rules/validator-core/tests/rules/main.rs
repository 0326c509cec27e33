//! The validator's rules, against the real escrow and against a hub that lies.

mod false_roots;
mod holding;
mod honest_roots;
mod large_frames;
mod world;

use std::sync::Arc;

use meterline_protocol::{
    HubId,
    validator::{FalseRoot, Refusal, Request},
};
use meterline_validator_core::{HubState, Snapshot, TreeBuilder};

use self::world::{Chain, Hub, LEDGER, Offer, posted};

const HUB: HubId = HubId(3);

fn catch_up(validator: &mut HubState, chain: &Chain) {
    validator.follow(&chain.page(validator.cursor(), usize::MAX));
}

fn hash(builder: &mut TreeBuilder) -> Result<(), FalseRoot> {
    builder.jobs().into_iter().try_for_each(|job| builder.restore(job.run()?))
}

/// Does all that a node does with an offer's frames before it stores the leaves and signs.
fn check_frames(
    validator: &HubState,
    offer: &Offer,
    frames: Vec<Request>,
) -> Result<Arc<Snapshot>, Refusal> {
    let mut check = validator.begin_check(&offer.root)?;
    for frame in frames {
        match frame {
            Request::Accounts(accounts) => check.add_accounts(&accounts)?,
            Request::Pairs(pairs) => check.add_pairs(check.checker().check(&pairs)?)?,
            _ => {}
        }
        hash(check.trees())?;
    }
    Ok(Arc::new(check.finish(offer.root)?))
}

fn certify(validator: &mut HubState, offer: &Offer) -> Result<(), Refusal> {
    let leaves = check_frames(validator, offer, offer.frames(2))?;
    validator.commit(leaves)
}

/// A hub of three accounts and three providers, with one root on the ledger.
struct Scene {
    chain: Chain,
    hub: Hub,
    validator: HubState,
}

impl Scene {
    const MAX_PAIRS: u32 = 5;

    /// Each account has deposited 100. In the root, account 0 has paid provider 0 a total of 10,
    /// and account 1 has paid provider 1 a total of 20.
    fn new() -> Self {
        let mut chain = Chain::default();
        let mut genesis: Vec<_> = (0..3).map(|_| chain.register()).collect();
        genesis.extend((0..3).map(|_| chain.open(100)));
        chain.blocks.extend([genesis, Vec::new()]);
        let hub = Hub::new(HUB, Self::MAX_PAIRS);
        let mut scene = Self { chain, hub, validator: HubState::new(LEDGER, HUB, Self::MAX_PAIRS) };
        scene.block(Vec::new());
        scene.hub.pay(0, 0, 10);
        scene.hub.pay(1, 1, 20);
        scene.land_a_root();
        scene
    }

    /// Adds a block, which the hub and the validator read.
    fn block(&mut self, events: Vec<meterline_protocol::feed::Event>) {
        self.chain.blocks.push(events);
        self.hub.follow(&self.chain, usize::MAX);
        catch_up(&mut self.validator, &self.chain);
    }

    fn seal(&mut self) -> Offer {
        self.hub.seal().unwrap();
        self.hub.offer()
    }

    fn land_a_root(&mut self) {
        let offer = self.seal();
        certify(&mut self.validator, &offer).unwrap();
        self.block(vec![posted(&offer.root)]);
    }
}
