# `claim --wait` and `statement` reported success at a frozen hub while receipts ran out of time

State: fixed
Found by: the review of the provider's side
Cost: While a hub is frozen, `claim` opens the store and reads proofs. Beside a gateway it needs `--receipts` during that hub's window, and with `--wait` ever after. The store's format changed.

The store held a receipt for 90 that was in no root. Once the hub was frozen, `claim --wait` and `statement` both exited with 0 and did not mention the freeze.

`claim` waited only for live hubs and never opened the store, and `statement` looked for trouble only at live hubs.

Now `claim`, `statement`, `exit` and the watcher share one figure for what a frozen hub has left unpaid (`Hubs::unpaid`). It compares each open receipt with its leaf and with what the ledger shows as presented, so other earnings cannot hide it.
The commands name the amount and the last block for `exit`, and exit with 1. A `claim` that cannot open the right store says so, and exits with 1 while the window is open.
A tester found that `claim --wait` then succeeded again once the window had closed, so with `--wait` that now holds afterwards too.

Test: `claim_and_statement_fail_while_a_frozen_hub_has_receipts_to_be_presented`.
