# After a lost reply, a payer whose `due` took its very last unit cannot fetch the answer that it has paid for

State: open
Found by: a tester of the gateway's fixes

A `due` payment spent the deposit exactly, and its reply was lost. The wallet signed a step of 1 to fetch the kept answer, and got `insufficient_funds`. It had been charged 1,000. By reading, a ceiling or a budget that equals the call's cost does the same.

The gateway hands a kept answer over only for a fresh step, and gives a challenge only for a call's first payment.

No fix has been tried yet. The one to try is a challenge with every refusal at the URL of a kept answer, which the wallets would sign in place of the step of 1.

`test_an_answer_that_took_the_last_unit_is_fetched_after_a_lost_reply` in `tests/interop/test_lost_messages.py` shows it.
