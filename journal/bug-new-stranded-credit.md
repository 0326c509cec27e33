# Prepaid credit can be stranded at a provider

State: open
Symptom: Unused credit never goes back if it is under 0.10, or if the provider has no refund key, which is the default.
Found by: a search of the project's own records

Earnings go to a cold payee, so a refund needs a funded key that a gateway can start without. The least refund is a hundred times the transfer's fee. Pledged credit stays too, and so does that of a signer with a receipt that a frozen hub never paid.

The likeliest fix is to demand a refund key for selling models, and to refund any credit above the fee when its payer asks. It has not been tried.

Test, expected to fail: `test_unused_credit_goes_back_when_its_payer_asks`.
