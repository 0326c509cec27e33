# A stream is cut short when its deposit is spent elsewhere

State: open
Symptom: If a payer's deposit runs out during a stream, as when it pays another provider meanwhile, the stream is cut short and its part is charged.
Found by: a search of the project's own records

A gateway keeps money only for the streams that it sees, and a hub reserves nothing. [The other cases](short-deposit.md#what-is-left) have the same cause.

The likeliest fix is a reservation at the hub, or prepaying while others spend the account. Neither has been tried.

Test, expected to fail: `test_a_stream_that_its_deposit_covered_is_not_cut_short`.
