# An API worked without bound for answers that were refused for want of room

State: fixed
Found by: an independent test of the gateway
Cost: Such a refusal pledges a tenth of its price.

Seventeen slow, cheap answers held the memory for copies. Each dear call then ran at the API, got 503, and pledged nothing.

Copies now [go on in files](no-room-to-keep-an-answer.md), so those calls are sold. A refusal takes a full disk or store, and pledges a tenth like any other ending that a payer can bring about.
A pledge alone would charge the eleventh refusal for nothing. So the payer that is charged gets its answer, which is not kept.

The test is `test_answers_that_cannot_be_kept_are_free_and_one_price_starts_only_eleven`.
