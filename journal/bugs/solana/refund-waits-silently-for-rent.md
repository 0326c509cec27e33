# A refund whose key lacked only the rent locked the credit, and logged nothing

State: fixed
Found by: an independent test of refunds and mirrors
Cost: One more lookup for each waiting refund in each round.

A mirror had used up its free accounts. The refund key held the refund, and not the rent. After 75 s the credit was debited and unpaid, and the log was empty.

**The cause.** The keeper left the rent out of what the key needs, and the ledger's client repeats after `QueueFull` without a word.

**The fix.** The keeper asks its mirror what rent the refund would cost now, and debits nothing until the key has that too. To demand the most rent always would have stopped refunds that are carried for nothing.
Others can still use up the allowance between the question and the transfer, which then waits for the next free account. So any transfer that is undecided for a minute is logged.

Tests: `credit_stays_spendable_while_the_refund_key_lacks_only_the_rent` and `a_mirror_says_what_rent_a_refund_would_cost`.
