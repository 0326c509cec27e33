# `adopt-store` left the source selling, if the machine knew the store

State: fixed
Found by: an independent test of the operator's procedures
Cost: Every `adopt-store` on a file now costs a fee, and is refused beside a running gateway. If the hot key lacks that fee, the gateway does not start until it has one, as after any adoption.

A gateway was moved by an image of its disk, or to another folder. The command said that it had worked, but the source still started and sold, and its marks then stopped the adopted copy. Credit for ten calls bought eleven.

**Cause.** `Store::adopt` did nothing unless the machine lacked a record of the store, and an image has that record too.

**Fix.** It always begins a new generation, unless the copy is known to be old. The first form did that for `migrate-store` too, so its repeat changed the store again, and `test_a_merge_that_ends_at_any_write_leaves_the_old_store_or_the_whole_new_one` failed. That command still leaves a known file as it is.

A copy of a PostgreSQL server's files still keeps its generation, since instances may be running on it. So the command now also replaces [every live hub's anchor](../../decisions/store-anchors.md), and the source stops at its next sale. It fails if a hub does not take that, unless the generation has changed.

Tests: `test_files_left_behind_are_old_although_the_machine_knew_the_adopted_copy` and `test_adopting_a_copy_of_a_servers_files_stops_the_source`.
