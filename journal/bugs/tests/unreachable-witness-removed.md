# A witness that could not be reached for a moment was removed first

State: fixed
Found by: a whole run of the checks
Cost: None.

`test_a_copy_from_just_before_a_power_cut_is_refused` once found its store without a witness. That test keeps the witness on the disk that loses power, and the machine had thousands of abandoned witnesses from other tests.

Any start makes room by removing the oldest abandoned files, and a file whose age could not be read counted as the oldest of all. We infer that this happened while the disk was away. Such a file is now as old as its link, which is made at each start.

The test is `a_file_that_cannot_be_reached_is_not_taken_for_the_oldest`.
