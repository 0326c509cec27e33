# Both wallets told their owner `refused` of a voucher that was charged

State: fixed
Found by: the end-to-end check of the promises
Cost: A true refusal of a voucher that had to be sent again is reported as unknown too.

A voucher was answered `settlement_pending`, or its answer was lost. The wallet sent it again, was told that the hub was frozen or the provider at its cap,
and reported `refused`. The hub had accepted the first copy.

The wallets doubted a refusal of a second copy only if it was a replay or superseded. But any refusal speaks only of the request that it answers.

Both now tell `on_payment` `unknown` for any refusal of a voucher that was sent again. The call fails with `settlement_pending`, and the refusal is in its message.

Test: "a refusal says nothing of a copy that was pending", in each SDK's tests of the wallet.
