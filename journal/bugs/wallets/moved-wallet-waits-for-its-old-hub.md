# A wallet could not follow a finished move while the old hub was down

State: fixed
Found by: an independent check of clients' records
Cost: While a hub cannot be reached, a gateway asks the ledger about each of its paying accounts every 2 s. So it does for any order that gets `meterline_busy` for want of a hub.

A call waited 128 s and failed, although all its money was at a sound hub. A gateway looked for a move only once the old hub had refused a voucher.

It now also looks while it waits for a hub. If a move has left the account vacant, it answers at once, and shows the move.

Test: `test_a_wallet_follows_a_move_without_the_old_hub`.
