# A call within its ceiling failed as `over_ceiling` when its answer was due, and had paid for nothing

State: fixed
Found by: a tester of the clients
Cost: A wallet's first call at a provider takes one more request if the call's highest possible cost is near or above a limit.

A call that cost 4,020 under a ceiling of 5,000 was charged its first payment and got no answer. A refused voucher had used up the room, in one of two ways.

- **A restarted wallet guessed.** It inquired first only if two first payments would not fit. It now does so unless a wrong guess leaves room for the most that the call can cost.
- **The payment was early,** behind another call's lost voucher, and had to be signed again for lower totals. Those were signed already, so they give nothing more away. A step that raises no total is now checked without the call's early steps. Any step that does raise one is checked against them all, so a provider can get no more than before.

The tests are `test_a_restarted_agents_guess_leaves_room_for_all_of_its_call` in `tests/interop`, and the case "A step that was early" in `sdk/wallet-cases.txt`.
