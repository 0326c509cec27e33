# A compaction that does not fit takes all of a validator's free room, and two such validators stop roots

State: open
Found by: a trial of the other reviews' leads

It was shown on the real programs, and takes a rare fault. No fix has been tried yet.

`test_a_compaction_that_does_not_fit_does_not_stop_roots` in `tests/scenarios/test_nodes.py` shows it.
