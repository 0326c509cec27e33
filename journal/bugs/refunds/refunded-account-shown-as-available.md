# `status --key` showed a refunded account as still having its money

State: fixed
Found by: a tester of the commands
Cost: For an account at a frozen hub, `status` no longer shows what is spent. `statement` does.

After `exit` from a frozen hub whose replicas still ran, the refund was on the key's balance and was also shown as available in the account.

A frozen hub hears of no refund, and `status` printed its word. It now says that the hub is frozen, and does not ask it.

Test: the scenario `test_status_does_not_show_a_refunded_deposit_as_available`.
