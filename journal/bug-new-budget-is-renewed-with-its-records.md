# A budget starts again when its records are lost

State: open
Symptom: An SDK's budget is renewed by each restart, and the proxy's by a new folder or a restored machine. Only the deposit bounds what is spent.
Found by: a review of the documents' limits

A budget is counted from the wallet's own records. The pair's newest voucher proves what the account has paid one provider, and could be counted in their place. But it also has what other wallets on the account have paid, and says nothing of other providers or of each API key. No fix has been tried.

Test: `test_a_budget_outlasts_the_loss_of_its_records`.
