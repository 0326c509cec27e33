# After `wind-up`, `exit` said only "refunded 0", and `withdraw --collect` blamed the validators

State: fixed
Found by: a tester of the operator's procedures
Cost: None.

The operator had sent the refund, so the money was on the payer's key. `exit` now also says what the account had paid already. Collecting needs no proof from a hub that has paid out its pool, and no longer asks for one.

A tester of the clients found that `withdraw --collect` also said that such an account could still spend its deposit, on the word of the frozen hub. It no longer asks a frozen hub.

Test: the scenario `test_commands_after_a_wind_up_say_that_the_money_is_back`.
