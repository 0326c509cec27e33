# Stored answers had no bound in PostgreSQL, and could fill its disk

State: fixed
Found by: a review of the two stores
Cost: Beyond 1 GiB, answers are dropped before their ten minutes, as in a file. Each instance makes one more query a second, and an answer can wait up to 3 s while room is made.

A file kept at most 1 GiB of answers, or a quarter of its disk. PostgreSQL deleted them only by age.

Both now go by one rule, in `retention.rs`. Beyond their room they drop the oldest answers that have left, and those that are still owed only after all others. The file used to drop by age alone.
An ordinary user cannot ask PostgreSQL for its free space, so a disk with less than about 2 GiB to spare needs the setting `meterline.answers`. To find the room by filling a table would fail other commits meanwhile.

Tests: `test_stored_answers_do_not_fill_the_databases_disk`, which now sets the room for its 100 MB disk, and `an_answer_that_is_owed_outlasts_newer_ones_that_have_left`.
