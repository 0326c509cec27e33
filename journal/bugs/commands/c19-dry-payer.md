# A Rust `Payer` that had run dry went on refusing after its owner had topped up

State: fixed
Found by: the review of the provider's and payer's side
Cost: A payment that the deposit does not cover now costs one query of the hub, and waits up to 15 s if the hub is down.

After a top-up from another process, `pay` still failed with `OverBudget`, since it never read the account's balance again.

It now reads the balance before it refuses for want of funds. A refusal by the payer's own budget still asks nobody.

Test: `outcomes::a_payer_that_ran_dry_pays_again_once_its_owner_has_topped_up` in `e2e`.
