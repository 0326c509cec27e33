//! What a root gives away.

use crate::world::*;

// known limit: journal/bugs/hubs/strangers-learn-about-pairs.md
/// A perfect salt would leave a stranger only the sums.
#[test]
fn the_sums_name_an_only_customer_and_not_who_of_several_paid_whom() {
    let sums = |payments: &[(u32, u32, u64)]| {
        let pay = |leaves: Leaves, &(payer, provider, total)| leaves.pay(payer, provider, total);
        let leaves = payments.iter().fold(Leaves::at_genesis(), pay);
        let earned =
            [0, 1].map(|provider| leaves.provider_tree().get(provider).map(|it| it.earned()));
        (leaves.accounts, earned)
    };
    assert_ne!(sums(&[(0, 0, 10), (1, 1, 7)]), sums(&[(1, 0, 10), (0, 1, 7)]));
    assert_eq!(sums(&[(0, 0, 10), (1, 1, 7)]), sums(&[(0, 0, 3), (0, 1, 7), (1, 0, 7)]));
}
