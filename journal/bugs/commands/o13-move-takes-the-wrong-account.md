# `move` emptied the payer's working account, and left the frozen deposit

State: fixed
Found by: a trial of the operator's procedures
Cost: A payer with several accounts must name one, unless exactly one is at a hub that is closed or frozen.

A payer whose hub was frozen deposited elsewhere to keep paying, as the manual suggests, and then ran `move`. That took the key's newest account, which was the working one.

`move` now takes the key's only account, or its only one at a hub that is closed or frozen and has not paid out. Otherwise it lists them, and asks for `--account`.

Test: the scenario `test_move_takes_the_frozen_deposit_and_not_the_working_one`.
