# A wallet said `refused` of a top-up that was paid after its call had ended

State: fixed
Found by: the end-to-end check of the promises, with seed 536846
Cost: None

A stream's top-up waited 25 s for a silent hub. The stream had timed out by then, so the gateway answered `meterline_closed`, and the wallet told `on_payment` that the payment was refused. The hub accepted the voucher, and it became credit. No money was lost.

The wallets took every error for a refusal of the voucher, but `meterline_closed` and `meterline_running` speak only of the call. Such a payment is now `unknown`, and `sdk/wallet-cases.txt` has the case.
Answering `settlement_pending` would have cured it too, but the wallet would then keep retrying a call that has ended.
