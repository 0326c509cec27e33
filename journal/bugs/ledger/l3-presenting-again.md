# Each try at presenting paid again for receipts that were already paid, so a key with enough for its fees still lost receipts

State: fixed
Found by: a trial of the reviews' leads
Cost: The ledger has one more query, `Presented`, and each try at presenting makes one more lookup for each pair.

A watcher needed two fees and had three. One receipt needed no proof, and the other waited for the validators. It spent all three fees on the first, and could not pay for the second.

`Provider::present` left out only the receipts that the frozen root holds, and the watcher noted progress only when every row had succeeded.

The ledger already keeps each pair's highest presented total. It now answers a query for it, and `present` leaves those receipts out.
A note in the store would have missed a crash after the transaction, and what another instance had presented.

Test: `exit_pays_a_provider_exactly_and_only_once` now also checks that a second `exit` pays no fee.
