# After `forget-store` was run twice, a payment whose answer was lost got no credit

State: fixed
Found by: a tester of the operator's procedures
Cost: None.

A new count notes how much of the earnings the old one can account for, and undecided payments share the rest. The count after that took all of its predecessor's base as accounted for, and so the lost step too.

What a count could not account for now passes on to the next.

Test: `a_lost_answer_keeps_its_credit_through_two_new_counts`.
