# One damaged stored answer stopped every instance until a backup was restored

State: fixed
Found by: a review of the two stores
Cost: None

A file counts a damaged answer as dropped. PostgreSQL read it as it reads any row, so a failed checksum marked the whole store as damaged, and the restore that it advised costs payers their newer credit.
It now counts as dropped there too, with a warning.

Test: `test_a_damaged_answer_is_not_served_and_stops_no_sale`.
