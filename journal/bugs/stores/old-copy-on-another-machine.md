# On another machine, a gateway that was started on an old copy of its folder served from old books

State: fixed
Found by: the check of the promises
Cost: A store that moves to another machine, or to a container without the host's `/var/tmp`, waits for `adopt-store`. Each commit syncs one more file, beside the mark. A provider that sells pays a fee every ten minutes. The ledger has a new action, so the protocol's version is 6, and the folders' format 12.

This was what was left of [the old copy](p8-old-copy-of-a-folder.md). The same happened on one machine after a reboot, if another user had made `/var/tmp/meterline-UID` first, and after a power cut, for a copy from the last seconds.

**The cause.** A store was trusted unless its witness spoke against it. So each way of losing the witness let an old copy pass.

**The fix.** A store is now trusted only if its witness speaks for it, as a replica is at the restart barrier.

- The witness is made before the store, and is synced before any payment is confirmed. A name that another user has taken is skipped.
- A store with no witness is refused until its provider runs `adopt-store`, which gives it a new generation.
- The ledger holds the named store's generation and the length of its log. Adopting raises them, and so does the watcher, every ten minutes. A copy that is behind them is refused on any machine, and cannot be adopted. For a member, the holder knows the generation.

The ledger's counter cannot replace the witness, since it lags behind the sales. [One case is left](machine-restored-with-its-store.md), in which the witness is as old as the store.

**What failed.** A keeper once compared its takings with its leaf in the newest root. A copy passed before the next root, and while the validators were away. And a hub with a stolen key could put one unit into a root, and so keep the sound store from starting.

**The tests.** `a_keeper_does_not_serve_from_an_old_copy_of_its_store_on_another_machine`, `whoever_takes_a_directorys_name_first_does_not_keep_a_file_from_lasting`, the scenario `test_a_copy_from_just_before_a_power_cut_is_refused`, and those in `crates/cli/tests/provider/copies.rs`.
