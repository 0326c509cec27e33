# A relay that had just started passed a refused provider's vouchers

State: fixed
Found by: an independent test of the operator's rules
Cost: a relay serves a hub up to half a second later after its start, or some seconds if it first asks a replica that is paused. Providers go another way meanwhile.

**How it showed.** A provider that had long been refused got up to 246 receipts at one restart of a relay, while a replica was paused.

**The cause.** A hub leaves the rules to its relays. A relay served as soon as one link was open, and read the rules over another connection.

**The fix.** A relay welcomes nobody for a hub, and does not report it as reached, until it has read that hub's rules and knows the providers that they name.

**The test.** `a_relay_that_starts_passes_no_voucher_of_a_refused_provider`.
