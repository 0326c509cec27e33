# If a gateway is away until its hub has paid out, one payer can take another's credit

State: open
Found by: a trial of the reviews' leads

One payer was charged 250 and its answer was lost. Another had spent its whole deposit elsewhere, so its voucher was not taken, and that answer was lost too. The gateway returned after both refunds, and gave the 250 to the second.

Validators delete a hub's leaves once it has paid out. Recovery then knows only that 250 was paid and not taken, and what each account spent with all providers together. Both payers fit that.

No fix was built. The keeper cannot tell the two apart, and giving the credit to neither would still cost the first payer its step.
The cure is for validators to keep a paid-out hub's last leaves, and for the keeper to ask for them first. Any limit on how long they keep them only narrows the case, and no limit means that a retired hub's storage is never freed.

Test, expected to fail: `test_credit_goes_to_the_payer_that_was_charged_after_the_hub_has_paid_out` in `tests/scenarios/test_lost_answers.py`.
