# A fleet could be founded with an account that anyone could sign for

State: fixed
Found by: a reading of the documents
Cost: Founding takes about one check of a signature for each key of an account.

`OpenAccount` refuses a weak key, but the accounts of a genesis were never tested. A fleet file has no accounts, so only a program that fills a `Plan` could make this mistake.

Founding now tests them. The full test would take minutes at each start of a large ledger. So for a file that was written by other means, the ledger compares each key with the few of small order, which are all that anyone can sign for.
If it finds one it makes no first block. A ledger that has blocks must still open, and logs an error.

Tests: `no_fleet_is_founded_with_an_account_that_anyone_could_sign_for`, `every_key_of_small_order_is_found_in_a_genesis` and `a_genesis_with_a_key_that_anyone_can_sign_for_gets_no_block`.
