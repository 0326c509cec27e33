# After a silence of 30 s, a stream was charged for output that never left

State: fixed
Found by: an independent test of model calls
Cost: None

A silent stream with running counts asks for money by an empty event, whose cover is a tenth of the call's worst cost. Once that was paid, its cover passed for the worth of what had been released. The next report, of an event that was withheld, then raised the charge up to it.

That event now leaves the worth as it was. The test is `money_for_a_silence_does_not_raise_the_worth_of_what_was_released`.
