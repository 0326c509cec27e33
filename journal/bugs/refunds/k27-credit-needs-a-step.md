# A payer whose deposit was spent could not use its credit, and a restarted wallet's first dear call failed

State: fixed
Found by: a search of the journal and the documents
Cost: The binding gains steps of 0. Each such call takes one more request, and `approve` is asked for it too.

A payer with credit for a whole request and nothing left of its deposit got `insufficient_funds`, because a fresh step was the only proof of who is asking. That refusal now comes with a random challenge if credit covers the price. The wallet signs it with its binding, and is served from credit, once for each challenge.

A restarted wallet guessed its pair's total, and the guess counted towards its limits, so a first call above half of its ceiling failed once, and one above half of a budget failed for good. Before such a call the wallet now asks for the pair's newest voucher, with a step of 0 that costs nothing. If the hub cannot be asked just then, [it asks again](../wallets/inquiry-in-a-failover.md).

The same search listed two more, which no change can cure without breaking another promise.

- An answer that is open when a gateway stops is credit, so its payer has that part for nothing. The only other choice is to charge for an answer that the provider broke off, and an honest payer that reads slowly looks the same as one that waits for a stop. A payer cannot cause the stop.
- The members of a shared count stop when its holder is away and their allowances are used. A member cannot tell a dead holder from one that is cut off and is granting the rest of the cap to others. To go on would pass the cap. Only a count that is itself replicated would make that rarer, and that is a new feature.

The tests are `test_credit_is_good_when_the_deposit_is_spent` and `test_a_restarted_wallet_can_spend_all_of_its_limits_on_its_first_call` in `tests/interop`, for every wallet and server, and `test_a_payer_whose_deposit_is_spent_can_use_its_credit` and `test_a_challenge_spends_credit_once_and_only_for_its_signer` in `tests/attacks/gateway`.

A tester then found that parallel calls on credit failed as early, since only the lowest step is refused for want of funds. After a challenge, the wallets now sign every step from the settled total until that rises. The first such burst can still wait a few seconds. The test is `test_parallel_calls_are_served_from_credit_when_the_deposit_is_spent`.
