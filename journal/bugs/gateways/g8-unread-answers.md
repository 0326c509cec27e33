# Answers that their payer did not read filled the gateway's memory

State: fixed
Found by: the review of the gateway
Cost: While 512 MiB of whole answers are being read, a new large one waits. An answer that has not been read for 2 s, or has taken a minute, is then cut off and charged.

32 unread answers of 60 MiB held over 2 GB, and only the number of connections bounded that.

A whole answer was handed to its connection at once, outside every budget. It now counts against a budget until it is read, and goes out in pieces so that it can be dropped. A new answer waits for room, and never pushes out one that is being read. Of those that may be cut off, the signer that holds the most goes first.

The first fix always made room at once, and gave credit for the share that it had not sent. A tester broke that in two ways. Answers that were only kept for a retry pushed a new one out, and a payer that had read the text of its own padded answers had them evicted and paid a tenth. Kept answers now have a budget of their own, and an answer that is cut off is charged in full.

The tests are `test_answers_that_their_payer_does_not_read_do_not_fill_the_memory` and `test_answers_that_are_kept_for_a_retry_do_not_push_a_new_one_out` in `tests/attacks/gateway`.
