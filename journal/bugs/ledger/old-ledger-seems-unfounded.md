# After a power cut, a ledger that is over a day old can take itself for unfounded

State: fixed
Found by: an independent test of the core
Cost: one confirmed read after a reboot.

**How it showed.** In about one start of 30, all three replicas waited for an operator, and said that their founding folders were too old.

**The cause.** The check read the height from the view, which shows only what a majority has confirmed. Just after a replay that can still be 0.

**The fix.** It always makes a confirmed read first. It used to do so only if a hub had named a later block.

**The test.** `test_a_ledger_of_yesterday_is_not_taken_for_unfounded_after_power_cuts`. It is a race, so the test does not fail every time without the fix.
