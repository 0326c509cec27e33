# A proxy with many named calls deleted its list of payments

State: fixed
Found by: an independent test of the proxy
Cost: With a million named calls in its books, the folder can take 2.6 GiB.

Each segment of the log begins with the books, which hold every recent call that had an `Idempotency-Key`. A segment was full at 16 MiB, books included. At about 130,000 such calls the books alone passed that, so every batch began a segment, and only the newest 64 were kept. Of 133,671 paid calls, `payments` listed 1,735. The budgets stayed right.

A segment is now full when its entries take 16 MiB, and as much as its books. So at most half of what is written is books. Old segments go once newer ones take 2 GiB, of which 1 GiB is then calls, or once there are 64 as before.

Leaving only the books out of the 16 MiB would have kept the calls too, but in 9 GiB.

The test is `books_that_are_larger_than_a_segment_neither_push_calls_out_nor_fill_the_disk`.
