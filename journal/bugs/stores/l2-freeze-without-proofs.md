# A provider's own watcher froze a sound hub while it had no proofs, and so lost its receipts

State: fixed
Found by: a trial of the reviews' leads
Cost: A dead hub is frozen by its providers only once one of its validators answers.

All four validators were away for a silence and a window, and the hub never failed. The watcher froze it, could not present, and the provider was paid 250 of 1,250. With the watcher off, it was paid everything.

The watcher froze any silent hub that owed it a root, without asking whether it could present.

Now the watcher and `exit` first save the proofs of all open receipts, and send one `Freeze` only then. With a shared count, or with no open receipts, a validator must also be answering, since other stores may lack theirs.
A freeze by somebody else in such an outage was [a bug of its own](../validators/frozen-without-validators.md).

Test: `neither_the_watcher_nor_exit_freezes_a_hub_without_the_proofs_for_presenting`.
