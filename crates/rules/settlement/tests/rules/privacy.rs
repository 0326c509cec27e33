//! What a root gives away.

use crate::world::*;

#[test]
#[ignore = "known bug: journal/bug-new-strangers-learn-about-pairs.md"]
fn a_root_does_not_confirm_a_guess_at_a_providers_only_customer() {
    let published = |customer| Leaves::at_genesis().pay(customer, 0, 10).provider_tree().root();
    let public = published(1);
    assert_ne!(Vec::from_iter((0..2).filter(|&guess| published(guess) == public)), [1]);
}
