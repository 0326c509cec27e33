# A leader with a narrow link waited 5 s in vain before it gave way, so commands could wait over 10 s

State: fixed
Found by: runs of the replicas' tests on a busy machine
Cost: If every link is too narrow for the load, the first successor sends the entries again; a burst through such links took 28 to 37 s in a test, and 14 to 31 s before.

**How it showed.** `a_leader_whose_link_is_too_narrow_for_the_load_hands_over` failed in 3 runs of 11 on a busy machine.

**The cause.** [A leader that fails at `send`](leader-behind-a-narrow-link.md) first let its entries commit, for up to 5 s. With the 2 s that it takes to notice, that left less than 3 s for an election and the backlog.
In every run whose log was read, the entries did not commit in that time.

**The fix.** Waiting helps only if the successor's link is as narrow. So a leader waits only if a peer has lately failed at `send` too, and otherwise resigns at once.

**The test** is that one, unchanged. It then passed 15 runs of 15 on the busy machine, and a successor served within 0.4 s of the decision.
