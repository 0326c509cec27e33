# After `forget-store`, a frozen hub's receipts were never presented, and every command exited with 0

State: fixed
Found by: a tester of the fixes
Cost: During any hub's window, `forget-store` needs the old store or `--lost`.

A stopped gateway held a receipt at a frozen hub. `forget-store` succeeded with no warning, and `exit` then opened an empty store and said that 0 was unpaid. The payer was refunded that money.

The command looked only at live hubs. Once the name is gone, nothing can tell which store has the receipts.

It now refuses during a frozen hub's window, unless it is given the store and finds nothing unpaid, or is told `--lost`. It does [the same](forget-store-before-a-freeze.md) for a live hub that posts no root.

Test: `claim_and_statement_fail_while_a_frozen_hub_has_receipts_to_be_presented`.
