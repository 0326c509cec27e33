# After `forget-store`, `accept` said that a step was never paid although it was

State: fixed
Found by: a tester of the operator's procedures
Cost: None.

An answer to `accept` was lost, the same store began a new count, and the hub was frozen. `accept --attempt` then refused a step that the root had paid.

A new count sets aside unexplained earnings for the attempts that are open, and `accept` had written none down. It [now does](lost-steps-divided-wrongly.md), and the count includes those that took no step. Like the steps themselves, they are remembered for at least a day.

Test: the scenario `test_accept_recovers_a_step_after_forget_store`.
