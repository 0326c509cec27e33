# A killed `accept` with no `--request` refuses its repeat

State: open
Symptom: If `accept` is killed with no `--request`, its payer **can be charged for no work,** since a repeat of the command is refused as a replay.
Found by: a review of the documented limits

[`--request`](bug-new-interrupted-accept.md) cures this. Without it, a repeat after a lost verdict looks like a second request with the same voucher, which must not buy work again.
Keeping a verdict until it has been printed would narrow the gap to the caller's own crash, if there is a store. It was not tried.

Test, expected to fail: `test_a_killed_accept_can_be_repeated_without_a_request_id`.
