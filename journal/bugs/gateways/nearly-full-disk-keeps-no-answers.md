# On a nearly full disk, each retry of a named call was charged again

State: fixed
Found by: a lead of an independent check of the promises
Cost: Small answers may take the last 1 MiB of a disk, so a gateway whose disk is filling up exits a little sooner.

With 200 kB free, a gateway on a `folder` sold answers of 60 kB and kept none. Each retry with the same `Idempotency-Key` ran again, and was charged again. Nothing was logged.

**Cause.** The room for answers was a quarter of what the disk had free, and the store skipped an answer that was larger. A gateway asks for room only for one of over 64 KiB.

**Fix.** The room for small answers is at least 1 MiB. Each is saved with its charge, or the commit of both fails. Older answers still make way for newer ones, so on such a disk few are kept.

**A mistake on the way.** At first large answers had that room too. An independent test of the change found that two of 400 kB then ended a gateway with 250 kB free, which had refused them before.

**Rejected.** To refuse small answers as large ones are refused. The gateway would go on taking calls, and have its API work for each of them unpaid.

Test: `a_small_answer_is_saved_although_the_disk_is_nearly_full`.
