# If a gateway was away until its hub had paid out, one payer could take another's credit

State: fixed
Found by: a trial of the reviews' leads
Cost: Validators never free the memory and the storage of a retired hub's last leaves. Recovery at a hub that has paid out waits for a validator.

One payer was charged 250 and its answer was lost. Another had spent its whole deposit elsewhere, so its voucher was not taken, and that answer was lost too. The gateway returned after both refunds, and gave the 250 to the second.

Validators deleted a hub's leaves once it had paid out. Recovery then knew only that 250 was paid and not taken, and what each account had spent with all providers together. Both payers fit that.

A hub's last validators now keep its leaves and go on serving them, and the keeper's guess from an account's spending is gone. Any limit on how long they keep them would only narrow the case.

Tests: the scenario `test_credit_goes_to_the_payer_that_was_charged_after_the_hub_has_paid_out`, and `a_frozen_hub_is_kept_even_after_it_has_paid_out`.
