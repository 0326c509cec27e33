# After a reboot, a gateway that was started on an old copy of its folder served from old books

State: fixed
Found by: the check of the promises
Cost: One more write after each of the store's syncs, and two small files in `/var/tmp` for each store. Those of deleted folders are removed only to make room, beyond 1,024 files.

The record that reveals [an old copy](p8-old-copy-of-a-folder.md) was only in the machine's memory.

The store now keeps the same record on the machine's own disk too, outside its folder, and believes the higher of the two. The record is written only after a sync, so it can fall behind the store and never be ahead of it. A sound store is therefore never refused.

A copy on another machine still passed, and so did one from the last seconds before a loss of power. [Both were fixed later](old-copy-on-another-machine.md), and the record is now synced.

Test: `a_keeper_does_not_serve_from_an_old_copy_of_its_store_after_a_reboot`.
