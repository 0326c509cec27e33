# After a move, `close` asked for no refund

State: fixed
Found by: an independent test of the wallets
Cost: None.

The SDKs asked only where the account had a total. But credit belongs to the key, so a new account can live on the old one's. They now also ask wherever a call was funded.

Test: `test_a_wallet_that_has_lived_on_an_old_accounts_credit_asks_for_the_rest`.
