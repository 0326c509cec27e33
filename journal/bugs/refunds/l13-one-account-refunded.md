# `exit` refunded only a payer's newest account at the hub, and reported success

State: fixed
Found by: a trial of the other reviews' leads
Cost: Each account costs a fee, and a payer with accounts at several hubs must name one with `--hub`.

With 1,000,000 in one account and 5,000 in a newer one, `exit` refunded 5,000 and exited with 0, however often it was run. It looked only at the key's newest account.

It now refunds all of the key's accounts at the hub, unless `--account` names one. In its JSON `payer.refunded` is their sum, and `refunds` lists each.
It no longer guesses the hub from the newest account either.

Test: the scenario `test_exit_refunds_every_account_at_the_hub`.
