# `accounts open` printed a frozen hub's accounts, and exited with 0

State: fixed
Found by: an independent test of the operator's commands
Cost: A list that names a signer with only such an account now ends with exit code 1.

After `hub wind-up`, `accounts open --hub 1` opened nothing, and said that every signer had an account. None of those could pay. The command never looked at their hubs.

It still opens the missing accounts and prints the whole list. But it now says how many are frozen, names `move` and `deposit` as the ways on, and fails.

Opening a second account for each was rejected. A repeat is promised to deposit nothing twice, and it would have funded agents that their owner had cut off.

Test: `test_accounts_open_does_not_pass_off_a_frozen_hubs_accounts_as_usable`.
