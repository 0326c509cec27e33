# The books said that nothing was missing, because other earnings made up for it

State: fixed
Found by: an independent test of the gateway
Cost: None

A hub died with 200,000 in no root, and nobody presented it. `accept` had taken 300,000 there before. `books` showed other earnings of 100,000, nothing missing, and exited with 0.

Each hub had one surplus, of what it pays over what the gateways received, and that was either other earnings or missing. Now `missing` is at least what the store's count finds unpaid. That count knows the bare vouchers, and what earlier stores had earned.
Earnings that pass no store can still offset a loss until a watcher has retired the hub, since comparing pairs needs the provider's key, which only `statement` has.

Test: `test_other_earnings_at_a_hub_do_not_hide_what_it_never_paid`.
