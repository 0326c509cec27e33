# A call's charge follows what has left the gateway

## The problem

[A tester](../measurements/breaking-orders.md) left two losses. `tests/scenarios/test_deliveries.py` shows both on real processes, and all 17 of its cases failed before.

| Case | Before | After |
|---|---|---|
| A payer's connection ends before an answer of 16 MiB | charged 250, and the retry gets 410 | the retry gets the answer |
| The same with 17 MiB, or with `store_answers = false` and any size | charged 250, or 300 for a model | free |
| It ends after 100 of 125 MiB | charged 250 | 200 |
| A stream releases 300 tokens while the database is down, or its instance is cut off | charged 0 | 300 |
| An answer of 3 MiB is ready during an outage | it begins to leave | 503, and free |
| The outage begins during that answer | all but 64 KiB leaves, uncharged | all of it leaves, and is charged |

They have one cause. The store decided a charge once, and could not hear afterwards what only the instance knew: how much had left.

## The design

The instance now reports that after the call has been closed, for as long as it takes. A late checkpoint raises the charge of an interrupted call, and a broken connection lowers that of a finished one.
Only the chosen options were built, and the others were reasoned.

### A lost answer

| Option | Verdict |
|---|---|
| Store every answer, in chunks | An answer has no bound on its size, and `store_answers = false` would stay uncured. |
| Store a large answer only if its payer is seen to hang up | A few MiB fit in the sockets' buffers, so the gateway often sees nothing. |
| **Store up to 16 MiB** | Chosen. It is more than those buffers hold. It costs a write of each such answer, and they crowd others out of a file's 1 GiB and of the 256 MiB for copies sooner. We did not measure that. |
| Run the call again for its retry | A request may have effects. |
| Make every broken answer free | A payer could read all but the last byte. |
| **Charge the share that left** | Chosen, for an answer that is not stored. A model's answer that has begun is charged whole, since a payer can put its text first and pad the rest. |
| Pledge the price, as for a withheld answer | Pledged credit still buys fixed prices, so that bounds nothing. To bar those too would leave the payer money that it cannot use. |
| **Pledge a tenth, and refund only while credit is unpledged** | Chosen. It shares the bound of withheld answers, and needs no new balance. |

No rule can make every lost answer free, leave the refund usable, and bound the unpaid work. So the eleventh loss in a row on the same money is charged.

A charge clears as much of the pledge. Our first sketch forgot that, so each charge and refund would have reset the count. A call's row now keeps what its charge cleared.
A retry between the charge and the refund would have been told the wrong charge, so it is told that the call still runs.

### An outage

| Option | Verdict |
|---|---|
| Charge before the first byte, and take it back after a break | A kill during a long transfer would leave every payer charged that does not list its unanswered calls. |
| Keep a silent instance's funds held until it reports | The store cannot tell it from a dead one, whose payers would wait for their credit. |
| Record a debt, if the freed funds were spent | It could lock an honest wallet out, whose ceiling has no room for it. |
| Charge the share of a fixed price, and keep its end back | The payer would pay 98% for a broken file. |
| **Begin no large answer without the store, finish one that has begun, and charge late** | Chosen. With PostgreSQL it costs one read for each answer that is over 64 KiB or of unknown length, and is not yet complete when its head comes. |

### How far a stream runs ahead

A stream saved a checkpoint four times a second, and paused when one was 5 s late. We first only lowered that to 1 s. Then `test_failover.py` failed in one run, in which one call of 873 had broken at a kill. It allows a stream 100 tokens, and its stand-in model sends 300 at once, so a bound in time bounds nothing there.

A stream now releases no text while it is 100 tokens ahead of its saved checkpoint, and begins the next checkpoint at 80. The bound needs no clock. The cost is one commit for each 80 to 100 tokens at any speed, so a stream cannot pass 100 tokens for each commit's delay. It also waits for one commit after a first event whose prompt is worth more than those tokens. We did not measure that.

## What is left

- If the instance also ends before the store is back, each of its streams loses 100 tokens and one event, and each fixed-price answer that had begun loses its price. That answer may now be whole.
- At most as much is lost if one instance is cut off for longer than its lease, and the payer spends the freed funds first, or the call's row is dropped after ten minutes.
- Bytes in the network's buffers [count as having left](../bugs/gateways/last-bytes-in-doubt.md).

## A stream that breaks after its last token

`test_failover.py` failed once more, at a load average of 260. One stream had broken at a kill, and was charged its checkpoint of 200 tokens. A checkpoint of 200 follows the release of 100 to 300,
and of those only 300 fails the test: it took a stream with all its tokens for a whole one, which must cost 300, although it had no bill and no `[DONE]`. The run's calls were not kept, so this is by elimination.
Such a stream now counts as broken. So it must overlap a fault, which was not demanded before, and has the same 100 tokens as any other.

## An answer that is dropped for room

A stored answer was charged whole although its connection had ended, because a retry could fetch it. But a store drops answers when it is short of room, and the retry then got 410 with the charge.
The call now remembers how much had left until a retry has the answer. A retry that finds none gets the same bounded refund as if it had never been stored. This was found by reading, and its test is of the rules only.

## A slow reader that was noticed late

`test_reading_slowly_does_not_keep_a_counted_server_working` failed once: its server made 1,263 tokens, where it usually makes 277 to 296. The gateway looked four times a second whether its buffer was full, and read the server
only at those moments. If the sockets held less than a buffer, a tick just after the payer had taken some counted as no lag, and the count could hover.

With the stand-in server's send buffer cut to 45 to 64 KB, 3 of 28 runs made 533 to 781 tokens. The stream's task now reads on once a tick has found the payer behind, and a buffer that was full at any time since the last tick counts.
None of 20 such runs then made over 376. That is a small sample, and the original failure did not recur in either. Smaller buffers show nothing, since the server's own link is then slower than the payer.

**Its first form leaked answers.** A retry of such a call skipped the test for a used order, and was not recorded, so a copy of its header fetched the answer too. The check of the promises found that on seed 33514, in one of 1,813 copies. The rules' test now replays both orders.

## A review of those fixes

Both faults below were found by reading.

- `TakeBack` meant two things: that a retry found the answer dropped, and that a gateway ended while a request for it was under way. For an answer that had broken off, the second also discarded a stored answer,
  and refunded only the share that had not left, or nothing. The first is now `LoseAnswer`, and the second leaves such a call alone.
- Once the stream's task read for a slow payer, each read told that same task that a checkpoint was due, so it woke itself until the store answered. It is now told once for each checkpoint. No test measures that.

The refusal of a used order holds for starts, follow-ups and top-ups. The test of what is presented demands the same amount as before, and gave up only an order of events that nothing promises.
One loss remained, and [was cured later](../measurements/breaking-new-features.md): a retry that was turned away for lack of memory counted as having fetched its answer.
