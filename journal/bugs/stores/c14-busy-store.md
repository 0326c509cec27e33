# A lost answer was not decided while its payer went on paying at a busy store

State: fixed
Found by: the review of the provider's side
Cost: After such a tally the log is not compacted for two minutes, and may grow by up to 1 GiB. The store's format changed.

With 50,000 attempts a second in the log, a payment was undecided after 70 s. With none it was decided at once.

Recovery tallies a pair up to its leaf in the newest root. A snapshot holds only sums, so it cannot be tallied up to an older leaf, and the log was compacted between each root and the next tally.

A tally that finds the snapshot ahead of a leaf now postpones compaction, in every process that shares the store, until a root can pass it.
A pause after every tally would have let one payment that stays undecided stop compaction for days. A store that logs over 1 GiB between a root and a tally would still wait.

Test: `a_lost_answer_is_decided_while_its_payer_pays_on_and_the_log_is_compacted`.
