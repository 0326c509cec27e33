# Repeating one transaction buys over 15 times as much of the ledger's CPU for its fee

State: open
Found by: a trial of the other reviews' leads

It was shown on the real programs, and takes an attacker. No fix has been tried yet.

`test_one_fee_does_not_buy_many_checks_of_a_transaction` in `tests/scenarios/test_nodes.py` shows it.
