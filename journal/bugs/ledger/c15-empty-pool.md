# One false root made every watcher pay a fee in each block, for ever

State: fixed
Found by: the review of the provider's side
Cost: One more lookup for each hub in a claim.

A dishonest hub and quorum posted a root that gave the provider more than the pool held. The watcher paid for 20 claims in 20 blocks, and each paid nothing. That fee money is also what presenting needs at other hubs.

The watcher kept the amount as due, and claimed with an old record of the pool.

It now looks each hub up before a claim, and after one claim from a pool that is short, it counts nothing as due beyond what that holds.
A first version did so from the start, and then left the rest of a small pool to others until the claim's age was up. A frozen hub is looked up again before it is retired.

Test: `a_root_that_its_pool_cannot_pay_does_not_drain_the_fees_of_every_watcher`.
