# A call was charged if its answer was dropped for want of memory while its payer was paying in time

State: fixed
Found by: a test that failed on a busy machine
Cost: A call whose answer is dropped early keeps its place until its payer's time is over. A payer that has its own answers dropped and then pays gets no output, but its money is credit.

Five large answers became due at a gateway that keeps four. One was dropped after it had waited for over 2 s, and before the gateway had noticed that the payer's hub was paused. The call was charged its first payment of 2,114, though its wallet went on to pay the rest.

The gateway judged the payer at the moment of the drop. It now frees the memory at once, and judges at the end of the payer's time. The call is free if the payer pays by then, or is unable to.

The test is `test_an_answer_that_is_dropped_before_its_payer_pays_in_time_is_free` in `tests/attacks/gateway`. `test_an_answer_that_is_dropped_while_its_payers_hub_is_paused_is_free` first showed it.
