# With an empty deposit, most parallel calls failed as `meterline_early`, and not as `insufficient_funds`

State: fixed
Found by: a tester of the SDKs
Cost: After a top-up, the first parallel calls sign the same total, and all but one of them sign again.

Only the lowest of a wallet's open steps is refused for want of funds. The others wait for it for 3 s, and are early. Each round thus told one call the true reason, and the rest used up their five tries in 15 s.

The wallets already signed every step from the settled total after a refusal that had a challenge. They now do so after any `insufficient_funds`, until the total rises.

The tests are `test_an_empty_deposit_is_a_clear_error_for_each_of_many_parallel_calls` in `tests/interop`, and the case "Once the deposit has fallen short" in `sdk/wallet-cases.txt`.
