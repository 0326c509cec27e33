# By default a wallet paid any site that asked

State: fixed
Found by: a review of the documents' limits
Cost: A program that pays beyond loopback must give `origins`, or `origins="any"`.

An agent that followed a stranger's link paid it up to the ceiling on each call. With no `origins`, both SDKs now pay only on loopback, which keeps the quickstart short. To trust the first origin that asks would have trusted the first stranger.

Test: `test_a_wallet_with_no_origins_pays_only_on_loopback`, and its twin in `wallet.test.ts`.
