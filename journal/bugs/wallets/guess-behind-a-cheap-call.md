# After an agent's restart, a dear call that began beside a cheap one guessed, and then paid for no answer

State: fixed
Found by: a tester of the gateway
Cost: One inquiry for each dear call that begins before the wallet has learned its total at that provider.

A new wallet's cheap call guessed the total, as it may. A call worth 4,000 under a ceiling of 4,500 began before the refusal was back. It [did not inquire](ceiling-after-the-first-payment.md), and its own wrong guess counted towards its ceiling. It was charged its first payment, and failed as `over_ceiling` when its answer was due.

A wallet inquired only while it had signed nothing for the pair. Both wallets now inquire until a payment has been taken or a refusal has shown a voucher.

The tests are the scenario `test_a_restarted_wallets_dear_call_does_not_guess_behind_a_cheap_one`, and "a dear call inquires until the total is known, although another has guessed" in both wallets' tests.
