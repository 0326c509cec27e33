# The schedule's virtual time overflowed, and the process aborted

State: fixed
Found by: the review of everything that listens on the network
Cost: None.

At the least weight, virtual time runs 65,536 times as fast as the clock. It was a `u64` of nanoseconds, so one provider with over 32,768 connections could overflow it in 78 hours. It is now a `u128`.

`virtual_time_outlasts_four_days_of_turns_at_the_least_weight` in the listener's unit tests shows it.
