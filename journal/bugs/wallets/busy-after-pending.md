# A wallet said that a payment was not taken, although an earlier try had left it pending

State: fixed
Found by: a tester of the SDKs, by reading
Cost: None.

One try got `settlement_pending`, and the other four `meterline_busy`. The call failed with the last of those, whose message is "this one was not [taken]". The voucher may have been charged.

The wallets remembered a doubt only when a voucher was refused for good. They now note it at each try that is pending or lost, and such a call fails with `settlement_pending`.

The test is `test_a_refusal_says_nothing_of_a_copy_that_was_pending` in `sdk/python/tests`, and its twin in TypeScript.
