# After its deposit had run out, a payer that topped up could be refused for ten minutes

State: fixed
Found by: the check of the promises, seed 187148
Cost: A due call whose funds were pooled can free some of a later due call's funds when it ends.

Once a deposit is spent, due calls pool their funds to finish as many as they can. The balance still counted the used funds as kept for the calls that remained.
Eleven of those were never declined, so after a top-up a call that cost 1 was asked for 1,365, which its wallet refused. No money was lost, and the calls would have expired.

The balance now keeps for due calls no more than it has.

Test: `a_new_call_does_not_pay_for_a_due_one_whose_funds_were_pooled`.
