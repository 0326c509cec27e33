# After a reboot or on another machine, a gateway that is started on an old copy of its folder serves from old books

State: open
Found by: the check of the promises

This is what is left of [the old copy](bug-p8-old-copy-of-a-folder.md). The record that reveals one is in the machine's memory.

Test, expected to fail: `a_keeper_does_not_serve_from_an_old_copy_of_its_store_after_a_reboot`.
