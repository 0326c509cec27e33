# A sale whose sums and checksum were zeroed counted as sound

State: fixed
Found by: an independent test of the operator's tools
Cost: If a period has a row of zeros, as after a day's only call was cancelled, `sales` adds up all the books.

The checksum is linear, so that the database can add to it, and zeros satisfy it. `sales` listed 0, and `repair-store` found no damage.

**The fix.** A row of zeros in `sale` or `received` is damaged if the books do not balance.

Test: `test_a_repair_keeps_the_credit_and_the_books`.
