# Answers that their payer did not read filled the gateway's memory

State: fixed
Found by: the review of the gateway
Cost: Beyond 512 MiB of unread answers, the signer that holds the most has its oldest cut off. It pays for the share that was sent, and at least `prepay_percent`.

32 unread answers of 60 MiB held over 2 GB, and only the number of connections bounded that.

A whole answer was handed to its connection at once, outside every budget. It now counts against a budget until it is read, and goes out in pieces so that it can be dropped. Its charge is decided before the last piece, so what the gateway itself cuts off is credit.

The test is `test_answers_that_their_payer_does_not_read_do_not_fill_the_memory` in `tests/attacks/gateway`.
