# An `accept` that is killed as it prints refuses its repeat

State: fixed
Found by: the fix of [all earlier kills](killed-accept-refuses-its-repeat.md)
Cost: `accept` needs `--request`. If it cannot open its store, it exits with 3 and not 1, since an earlier run may have been paid.

With no `--request`, a kill between the last commit and the printing charged the payer for no work, since a repeat was refused as a replay.

A commit and a write to standard output cannot be one step. If the commit is first, a kill between them loses the verdict. If the write is first, a kill leaves a verdict owed that was told, and one payment buys work twice.
The store is the same whether the kill came just before the write or just after it, so no later run can tell. We keep the promise that a payment buys work once. Only the caller knows what it has read, and `--request` is how it says so.

**Fix.** The mode with no id is gone, and with it the record of owed verdicts. See [one door](../../decisions/one-door.md).

Tests: `test_an_accept_that_is_killed_as_it_prints_can_be_repeated` and `test_accept_sends_nothing_without_a_request_id`.
