# A `due` that a proxy repeated was charged in full, and its call got no answer

State: fixed
Found by: a tester of the gateway
Cost: None. Such a copy is now refused as `meterline_replay` and not as `meterline_superseded`, and does not go to the hub.

A proxy passed a `due` on, lost the reply, and repeated the request. The wallet's next call was paid in between, so the hub called the copy superseded. The wallet had lost no reply itself, so it did not answer the challenge, and signed for the `due` again. A call worth 4,000 under a ceiling of 5,000 was charged 4,000 and failed as `over_ceiling`.

The gateway remembers the last payment of each call. It now refuses a copy of that one as a replay, whose challenge both wallets already answer.

The test is the scenario `test_a_due_that_a_proxy_repeats_is_answered`.
