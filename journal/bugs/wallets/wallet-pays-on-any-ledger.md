# By default a wallet paid on any ledger that a site named

State: fixed
Found by: a review of the documents' limits
Cost: `origins="any"` needs a `network`, and one wallet no longer pays on two ledgers.

If a key had the same account on a test ledger and a real one, any site could have it sign for the real one.

A stranger can no longer choose the ledger. A provider that the owner has listed still names the first, and the wallet or the proxy's folder then keeps to it. To demand `network` of every wallet would have broken every program, to guard a few keys from their own providers.
The first ledger that *takes* a payment decides, since a mistaken address would otherwise lock the wallet out.

Tests: `test_a_folder_keeps_to_the_first_ledger_that_took_a_payment`, and a case of `sdk/wallet-cases.txt`.
