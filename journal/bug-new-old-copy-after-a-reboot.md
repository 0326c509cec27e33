# After a reboot or on another machine, a gateway that is started on an old copy of its folder serves from old books

State: open
Found by: the check of the promises

This is what is left of [the old copy](bug-p8-old-copy-of-a-folder.md). The record that reveals one is in the machine's memory.

A witness outside the machine was built and run: at its start, a keeper read its leaf in the hub's newest root, and took itself for an old copy if that paid more than its takings and its open attempts.
It told the copy from the store once a root held the later sale. It failed in three other runs:

- Before the hub's next root, the copy passed.
- With the validators away, the copy passed. A gateway must be able to start without them.
- A hub with a stolen key put one unit into a root that the provider had never been offered, and the sound store was refused. Any hub could so keep every gateway from starting.

The hub's newest total for each pair would be fresher, but the copy does not know of the pairs that began after it, and a hub could raise those totals too. That was not built.
What is left to try is a counter on the ledger that the store raises, for a fee each time. It would catch only a copy that is older than the last raise.

Test, expected to fail: `a_keeper_does_not_serve_from_an_old_copy_of_its_store_after_a_reboot`.
