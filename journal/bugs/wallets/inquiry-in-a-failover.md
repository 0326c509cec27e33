# A hub's outage of over 4 s made a restarted wallet's first dear call fail as `over_ceiling`

State: fixed
Found by: a tester of the clients
Cost: None.

The wallet [inquired](../refunds/k27-credit-needs-a-step.md) where its pair stood. The gateway gave up on the hub after 4 s, and answered as it does for a pair that has never paid. The wallet guessed, and the wrong guess used up its ceiling.

The gateway now answers `meterline_busy` if the hub did not say, and the wallets send that again. If the hub is frozen it answers as before, so that the payment which follows is told why it fails. It also does so while the ledger is away, for an account that it has never seen.

The test is `test_a_restarted_wallets_inquiry_outlasts_an_outage_of_its_hub` in `tests/attacks/gateway`.
