# Stored answers can fill PostgreSQL's disk, which stops all sales until they expire

State: open
Found by: a review of the two stores

A file keeps at most 1 GiB of answers, or a quarter of its disk. PostgreSQL deletes them only by age. An ordinary user cannot ask it for its free space, so the same rule needs a setting, and a sum that all instances share. Neither is built.

Test, expected to fail: `test_stored_answers_do_not_fill_the_databases_disk`.
