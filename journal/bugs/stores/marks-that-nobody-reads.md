# Marks went where no start read them, and one could condemn a sound database

State: fixed
Found by: an independent test of [the marks](../../decisions/marks.md)
Cost: A start waits the whole 2 s for a silent witness, unless it is its hub's only one and another has marks.

| What went wrong | Now |
|---|---|
| A store kept telling a frozen hub, or relays that their hub had dropped, which no start asks. | Those deny a mark, and a store leaves a witness when its hub's listing changes. |
| A near witness with no marks ended the wait for far ones. | Only the last of a hub is left out, and only if others had marks. |
| One hub that listed a relay at a dead address hid it for all hubs. | Connections to relays go by address as well as by key. |
| A mark from a clock that was two hours ahead looked newer than its dropped session. | That allows for 23 hours. |

Tests: `test_anchors_leave_a_frozen_hub_whose_replicas_run_on` and `test_a_session_that_was_dropped_early_does_not_condemn_its_store`. The cases with relays have no test in the repository.
