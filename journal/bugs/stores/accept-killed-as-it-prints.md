# An `accept` that is killed as it prints refuses its repeat

State: open
Symptom: If `accept` has no `--request`, and is killed between its last commit and the printing of its verdict, its payer **is charged for no work,** since a repeat is refused as a replay.
Found by: the fix of [all earlier kills](killed-accept-refuses-its-repeat.md)

A commit and a write to standard output cannot be one step. If the commit is first, a kill between them loses the verdict. If the write is first, a kill leaves a verdict owed that was told, and one payment buys work twice.
The store is the same whether the kill came just before the write or just after it, so no later run can tell. We keep the promise that a payment buys work once. Only the caller knows what it has read, and `--request` is how it says so.

Test, expected to fail: `test_an_accept_that_is_killed_as_it_prints_can_be_repeated`.
