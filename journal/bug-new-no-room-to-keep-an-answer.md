# Under load, a charged answer is not kept for its retry

State: open
Symptom: While there is no room to copy or store answers, one of unknown length and over 64 KiB is sold without being kept, so its retry gets 410.
Found by: a search of the project's own records
Cost: A large answer can wait 25 s for memory, and then fails uncharged, where it was sold with no copy.

While 256 MiB of answers were being copied, the gateway dropped a new answer's copy and still sold it. Its retry got 410. Slow readers that were cut off to make room stayed charged.

If the length is known, a copy now takes its room before the answer's head leaves. It also asks the store. With no room the call fails uncharged, and so does one that is cut off before its answer could be stored.

A share for each signer was the first idea, but signers are cheap. So a copy takes room from one whose payer has not read for 2 s, as whole answers do. If that one is complete, it is stored at once, and its reader goes on.
The store is asked only about answers of over 64 KiB. Otherwise 64 calls that hang up on large answers would stop every sale for ten minutes.

We first did the same as an answer of unknown length grew. An independent test then had 20 of 36 sound exports cut, all too long to store anyway. That was worse, so such an answer goes on without its copy, as `test_no_answer_of_unknown_length_is_cut_for_want_of_room_to_copy_it` holds. A copy on disk would serve both, and was not tried. `test_every_charged_answer_of_unknown_length_is_kept` is expected to fail.

The other tests are `test_a_large_answer_is_kept_for_its_retry_or_not_charged_however_many_are_unread` and `test_a_models_answer_that_is_not_kept_costs_its_share_and_nothing_if_it_is_cut_off`.
