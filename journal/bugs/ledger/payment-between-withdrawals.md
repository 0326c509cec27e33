# A payment between two overlapping withdrawals shifted its amount from one report to the other

State: fixed
Found by: the repair of withdrawals that reported too much
Cost: The ledger numbers each account's requests. A hub keeps each account's last 64 releases, in up to 2 KiB, and has one more query (protocol version 6, format 12). A withdrawal asks the hub once more. `account_paid` and `collected` replace `for_other_requests`, and the library's `withdraw` returns a `Withdrawal`.

A payer asked for more than its 1,000,000, deposited 500,000, paid 100,000 and asked for the rest, all before the next root. The two commands reported 900,000 and 500,000, and the hub had released 1,000,000 and 400,000.

[`withdraw` found its part](withdrawals-report-too-much.md) by replaying the account's deposits and requests against the root. No root says when a payment was made, so that was a guess. The library's plain `withdraw` reported a shared payout as its own.

The first fix gave a part only when the roots proved it, and otherwise reported `paid` as `null`. Three scenarios had to be eased for that, and are now restored.

Only the hub knows the order of payments and requests, so it now records what it released for each request. A withdrawal asks for that record as soon as its request is in a block. It still prefers what the roots prove, and rejects a record that does not fit the root. No money waits for the hub: if the record cannot be had by 15 s after the payout, and the roots prove nothing, `paid` is `null` and never a guess.
The command then says that the hub has not said how the payout divides, and gives `account_paid`. It exits with 0, because the request has been paid and nothing is left to finish.

The ledger could instead take one request of an account at a time, and pay each by itself. An owner whose signer's key is stolen could then not stop its payments while an earlier request waits for a root.

Tests: `a_withdrawal_reports_only_a_part_that_is_certain`, `the_hubs_record_gives_each_request_its_part_if_it_fits_the_root`, and the scenarios `test_a_payment_between_two_withdrawals_does_not_change_their_reports` and `test_overlapping_withdrawals_at_a_silent_hub_do_not_guess_their_parts`.
