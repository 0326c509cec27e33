# A read-only validator with nothing in its store said that it was ready

State: fixed
Found by: a tester of the operator's tools
Cost: None.

A copy of a store was put one folder too deep. `/readyz` said 200 and every proof failed, so an operator could have retired the last real validators.

Each reason to be unready concerned a hub that the validator served, and this one served none. A read-only validator that finds no hub's objects is now unready, and says why.

The test is `a_copy_that_holds_nothing_is_not_healthy`.
