# A hostile site could take any amount from two wallets that shared an account

State: fixed
Found by: the review of the gateway and the SDKs
Cost: After a restart, a wallet's first guess at each provider now counts towards its budgets and its ceiling, unless it is given the new option `exclusive`.

Two wallets with budgets of 1,000,000 signed 18,000,060 to the 20 providers of one site, and each reported 20 as spent.

A wallet that is shown a higher voucher of its own account took it for an earlier run's, and forgave what it had signed so far. It did so once for each
provider. The site showed each wallet the other's voucher, built on its own, and providers are cheap.

A wallet cannot tell the two cases apart, since a voucher has no date. So any forgiveness lets a site past the budget, and a bound on it, such as one
ceiling over all providers, only bounds the loss. A wallet now forgives nothing. An owner who knows that no second wallet signs for the account
may say so with `exclusive`, and gets the old rule, which is then exact.

Tests: the two cases of `sdk/wallet-cases.txt` on a wallet that may share its account, which both SDKs run, and `test_a_site_with_many_providers_cannot_renew_two_wallets_budgets`.
