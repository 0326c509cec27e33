# After a lost reply, a wallet whose limit the call has reached exactly cannot fetch the answer that it has paid for

State: open
Found by: a tester of the gateway's fixes

A `due` payment spent the deposit exactly, and its reply was lost. The wallet signed a step of 1 to fetch the kept answer, and got `insufficient_funds`. It had been charged 1,000.

The gateway handed a kept answer over only for a fresh step. That case is fixed: the refusal of a step of 1 at an answer's URL now has a challenge, which both wallets sign. A payer with no deposit that truly owes 1 is therefore told `payment_due`, and not `insufficient_funds`.

The loss remains if it is the wallet's ceiling or budget that equals the call's cost, since the wallet then signs no step and gets no challenge. What is left to try is a challenge in the answer to an inquiry at that URL.

`test_an_answer_that_took_the_last_unit_is_fetched_after_a_lost_reply` in `tests/interop/test_lost_messages.py` shows both cases.
