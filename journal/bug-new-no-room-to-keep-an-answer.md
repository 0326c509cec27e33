# Under load, a charged answer is not kept for its retry

State: open
Symptom: While 256 MiB of answers are being copied, or the store's room for answers is full, a charged answer is not kept for ten minutes, and its retry gets 410. Slow readers that are cut off to make room stay charged.
Found by: a search of the project's own records

The gateway drops an answer's copy when the memory for copies runs out, and still sells the answer.

The cure is to reserve the room first, and to refuse the call uncharged. It has not been built. With one shared budget, sixteen unread answers would then shut out every other payer's large ones, so it needs a share for each signer, in memory and in the store.

`tests/scenarios/test_unfair_charges.py` shows it.
