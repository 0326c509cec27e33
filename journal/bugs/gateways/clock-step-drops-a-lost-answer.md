# After a step of the store's clock, a lost answer stayed charged and could not be fetched

State: fixed
Found by: an independent check of a record against the promises
Cost: After a step forward, rows stay up to ten minutes longer, and so do the funds of a call that is due and never paid.

A call's row and its answer expired by the store's time of day. A step of over ten minutes expired them all at once, so a retry was refused as too old.

Each instance now compares that clock with its own monotonic one, and rows expire by the lowest offset of the last ten minutes. An instance that starts after the step cannot tell it from an outage of that length.

Test: `test_a_lost_answer_is_fetched_after_a_step_of_the_stores_clock`.
