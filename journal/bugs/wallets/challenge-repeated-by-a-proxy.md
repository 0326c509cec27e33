# If a proxy repeated the answer to a challenge, the call was charged in full and got no answer

State: fixed
Found by: a tester of the fixes
Cost: None.

This is what [a fix](due-repeated-by-a-proxy.md) had left. The first copy used the challenge up, and the second was refused as `meterline_bad_challenge`. The wallet had lost no reply itself, so it ignored the new challenge in that refusal. Both wallets now answer it.

The tests are the scenario `test_a_challenge_that_a_proxy_repeats_is_answered_again`, and "a due and a challenge that a proxy repeats are answered" in the TypeScript wallet's tests.
