# A store remembers every recovered payment for ever

State: open
Symptom: A store keeps 20 bytes for each bare voucher whose lost answer it has recovered from a root, with no limit. It rewrites a hub's whole list at each further one.
Found by: a review of the store

**The cause.** `Recoveries::given` has no age. It is both the sum that each pair was given, and the reason why asking again gets the same answer.

**Why it stays.** To drop an entry would let its pair's gap be given twice. Old entries must be folded into a sum for each pair, which needs their dates, and so a new format of both stores. That has not been built.

**The test.** `recoveries_of_long_ago_are_not_kept_one_by_one`.
