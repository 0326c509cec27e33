# Two retries that a command advised exited with 0 while the job was not done

State: fixed
Found by: a tester of the fixes
Cost: `withdraw --collect` reads the hub's feed since its newest root, and waits for a root if a request is open.

`withdraw --collect`, run as advised but before the hub's next root, said that it had paid 0. An owner who believed that would have asked again.
And a `move` whose request had an unknown outcome advised only `resend`, which leaves the move unfinished.

Collecting could not tell "nothing is due" from "no root has seen the request". It now looks for open requests in the hub's feed, waits for their root, and
exits with 3 if the hub is down. A request for all that is left is safe to repeat, so the advice for it is now to run the command again.

Tests: `outcomes::collecting_waits_for_the_root_of_a_request_that_is_still_open` in `e2e`, and the scenario `test_the_advice_of_a_move_that_lost_the_ledger_finishes_it`.
