# `hub freeze` advised stopping validators that providers still need, and `status` left them out

State: fixed
Found by: a tester of the operator's procedures
Cost: None.

Since [another fix](l8-away-until-paid-out.md), a provider that was away settles its open payments from the validators' proofs even after the hub has paid out. `hub freeze` still said to run them only until the pool was empty, and from then on `status` said nothing of them.

The advice is corrected, and `status` lists every hub's validators. `a_hub_is_retired_and_its_payers_move_before_or_after_the_freeze` checks the latter.
