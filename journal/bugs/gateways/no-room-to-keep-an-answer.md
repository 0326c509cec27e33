# Under load, a charged answer was not kept for its retry

State: fixed
Found by: a search of the project's own records
Cost: Beyond 256 MiB, copies are written to `/var/tmp`, and read back once.

While 256 MiB of answers were being copied, the gateway dropped a new answer's copy and still sold it. Its retry got 410. Slow readers that were cut off to make room stayed charged.

| Attempt | Outcome |
|---|---|
| A share of the memory for each signer | Signers are cheap. |
| A copy waits for memory, and takes it from one that is not read | It kept answers of known length, but 17 slow ones could have all others refused. |
| The same for an answer of unknown length, as it grows | An independent test had 20 of 36 sound exports cut. |
| A copy that finds no memory goes on in a file | Chosen. No copy waits or is evicted, so that code is gone. |

The files take at most a quarter of their disk's free room. Beyond that, an answer of known length is refused, as it is when the store is full of answers that nobody has fetched. One of unknown length has begun by then, and goes on without its copy.

The tests are `test_every_charged_answer_of_unknown_length_is_kept`, `test_no_answer_of_unknown_length_is_cut_for_want_of_room_to_copy_it`, `test_a_large_answer_is_kept_for_its_retry_or_not_charged_however_many_are_unread` and `test_a_models_answer_that_is_not_kept_costs_its_share_and_nothing_if_it_is_cut_off`.
