# Redirects that credit paid for passed the ceiling on a call

State: fixed
Found by: an independent test of the clients
Cost: None.

A route that cost 10,000 redirected to itself 15 times. With `per_call=25_000` and enough credit, one Python call was charged 160,000. What a request had used of the ceiling counted only what it had signed.

All three wallets now carry on the greater of what was signed and what may have been charged. Only Python pays after a redirect. The others use that figure when a route names another provider.

Test: `test_redirects_that_credit_pays_for_share_the_ceiling`.
