# A wallet reported a `due` as refused although it was charged, if a proxy had repeated it

State: fixed
Found by: a tester of the fixes
Cost: A `due` that is a replay of another call's voucher is reported as unknown too.

`on_payment` said `refused` of a `due` of 3,000 that the hub had charged. A wallet doubted a refusal only if it had sent the voucher again itself. Both wallets now report a `due` that is called a replay as `unknown`.

The tests are the scenario `test_a_charged_due_that_a_proxy_repeats_is_not_called_refused`, and "a due and a challenge that a proxy repeats are answered" in the TypeScript wallet's tests.
