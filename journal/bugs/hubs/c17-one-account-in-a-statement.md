# A payer's statement left out every account but the newest

State: fixed
Found by: the review of the provider's and payer's side
Cost: None.

With 1,000,000 at one hub and 5,000 at another, `statement` showed 5,000 and exited with 0. It looked only at the key's newest account.

It now has a line for each account, and its JSON names the account. It asks the hub with the owner's key where the account's signer is not given.

Test: the scenario `test_a_statement_shows_every_account`.
