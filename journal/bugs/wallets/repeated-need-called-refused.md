# A wallet said `refused` of a stream's last payment, which a proxy had repeated and the hub had charged

State: fixed
Found by: a tester of the fixes
Cost: A stream's payment that is superseded is now reported as `unknown` even if it was never charged. So [the fix for late vouchers](late-voucher-uses-up-a-ceiling.md) does not apply to it.

[The fix for a repeated due](repeated-due-called-refused.md) left streams out. A stream that has ended no longer knows its last payment, so the gateway refuses a copy as a replay or as superseded. The wallet told its owner that this voucher was refused. No money was lost, since the next payment became credit.

Both wallets now report such a payment as `unknown`.

The test is the scenario `test_a_streams_last_payment_that_a_proxy_repeats_is_not_called_refused`, which uses the Python wallet. The TypeScript wallet's change was run only under the tester's random load.
