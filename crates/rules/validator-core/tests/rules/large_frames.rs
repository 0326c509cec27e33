//! A frame of many vouchers is checked by one equation, which must agree with single checks.

use meterline_protocol::{
    AccountId, Voucher,
    validator::{FalseRoot, PairChange},
};
use meterline_validator_core::HubState;

use crate::{
    HUB, catch_up, check_frames,
    world::{Chain, Hub, LEDGER, Offer, signer},
};

const ACCOUNTS: u32 = 20;
const PROVIDERS: u32 = 15;
const PAIRS: u32 = ACCOUNTS * PROVIDERS;

/// A validator, and an honest root in which the vouchers go through every kind of valid signature.
fn first_root() -> (HubState, Offer) {
    let mut chain = Chain::default();
    let mut genesis: Vec<_> = (0..PROVIDERS).map(|_| chain.register()).collect();
    genesis.extend((0..ACCOUNTS).map(|_| chain.open(1000)));
    chain.blocks.extend([genesis, Vec::new()]);
    let mut hub = Hub::new(HUB, PAIRS);
    hub.follow(&chain, usize::MAX);
    for pair in 0..PAIRS {
        let (account, provider) = (pair / PROVIDERS, pair % PROVIDERS);
        hub.submit(account, provider, 10, hub.sign(account, provider, 10, pair as usize));
    }
    hub.seal().unwrap();
    let mut validator = HubState::new(LEDGER, HUB, PAIRS);
    catch_up(&mut validator, &chain);
    (validator, hub.offer())
}

#[test]
fn a_large_frame_with_every_kind_of_valid_signature_is_accepted() {
    let (validator, offer) = first_root();
    let leaves = check_frames(&validator, &offer, offer.frames(usize::MAX)).unwrap();
    assert_eq!(leaves.pair_count(), PAIRS.into());
}

#[test]
fn one_bad_voucher_anywhere_in_a_large_frame_is_named() {
    let (validator, honest) = first_root();
    for place in [0, 1, 14, 15, 150, 255, 256, PAIRS as usize - 1] {
        let PairChange { account, provider, total, .. } = honest.pairs[place];
        let id = AccountId { hub: HUB, index: account };
        let message = Voucher::message(LEDGER, id, provider, total);
        let nearly_valid = meterline_odd_signatures::invalid(signer(account.0), &message);
        let by_another = ("another account signed it", signer(account.0 + 1).sign(&message));
        for (name, signature) in nearly_valid.into_iter().chain([by_another]) {
            let mut offer = honest.clone();
            offer.pairs[place].signature = signature;
            let refusal = check_frames(&validator, &offer, offer.frames(usize::MAX)).err();
            assert_eq!(refusal, Some(FalseRoot::BadVoucher { account, provider }.into()), "{name}");
        }
    }
}
