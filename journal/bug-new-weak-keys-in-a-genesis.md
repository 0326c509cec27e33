# A fleet could be founded with an account that anyone could sign for

State: fixed
Found by: a reading of the documents
Cost: Founding takes about one check of a signature for each key of an account.

`OpenAccount` refuses a weak key, but the accounts of a genesis were never tested. A fleet file has no accounts, so only a program that fills a `Plan` could make this mistake.

Founding now tests them. The ledger does not, since it reads its genesis at every start, and a ledger that exists must still open. So a genesis file that is written by other means is still not tested.

Test: `no_fleet_is_founded_with_an_account_that_anyone_could_sign_for`.
