# A small round of a store syncs its three files at once

**The problem.** A paid call waits for its store three times: for its attempt, its receipt and its charge. Each wait was the log's sync, and then those of the mark and the witness, which must never be ahead of the log. With the hub's, that made seven syncs in a row.

## The options

| Option | The store's syncs in a row | Why not, or why |
|---|---|---|
| Confirm after the log's sync, and sync the two guards behind it | 3 | If the power fails within that sync, damage to the last round, or a copy that lacks it, goes unnoticed. It is five lines, and narrows a promise. |
| Write into the guards how far the log is about to reach | 3 | A power cut then leaves the same bytes as such damage. The store would have to stop after most power cuts, or never. |
| Skip the guards only for the attempt, as slow disks do | 5 | Too little. |
| Copy the write-ahead log's new pages into the guards | 3 | A commit has three pages or more, and a repair would have to write SQLite's own file. |
| **Copy the round's records into the guards** | 3 | Chosen. A store that lacks the round is completed from either copy, so the two cases need not be told apart. |
| Also start the work while its receipt is being synced | 2 | [Not built](#not-built). |
| Also send the voucher while its attempt is being synced | 1 | A power cut would lose a voucher that a slow replica may still accept. |

A *tail* is those records and the head after them, with a checksum. Each guard has two slots of 8 KiB, since a round must not overwrite the tail of the one before, whose number is not on the disk yet.

A second reader found that a tail knew its base only by counts and bytes, so a copy that had gone as far another way could be completed from it. A tail now has the checksum of the record that it follows, and such a copy is refused.

A round goes the old way, in two steps, in these cases:

- Its records do not fit, which is from about ten calls on.
- It has a commit that changes more than the log. An anchor's does, once a second, and before each sale from credit alone.
- It is a spare lane's, on a very slow disk, or is not the seller's.
- The disk has no room for the tail.

**A tail has no answers.** The witness is in `/var/tmp`, and an API's answers must not leave the store's folder. So a power cut can now leave a charge whose answer is gone, where it left a call that was interrupted. No byte of that answer's end had left, and both are free to a payer that retries or gives the call up.

**The writer's pace** was at least 1 ms from each commit to the next, which a lone call's four commits met. A trial had dropped the pace for small commits, and lost 10% of the highest rate. The pace is now an average, with a head start of 3 ms, so a busy store commits as often as before.

## Measured

One caller made 550 calls one after another, and then 150 with pauses of 20 ms, through a real hub of three replicas. Every sync of the gateway and the hub slept 1 ms first. These are release builds in turns, on four cores of a machine whose other work kept its load at 40 to 200, so one program's rounds differ by up to twice. "Before" is the commit before this change and catching up.

| Round | Median wait in ms: `8765dfb2` | Before | With tails and the head start | Against `8765dfb2` | The same with pauses |
|---|---|---|---|---|---|
| 1 | 15.8 | 14.3 | 9.1 | 0.58 | 0.66 |
| 2 | 14.6 | 17.7 | 11.1 | 0.75 | 0.71 |
| 3 | 22.6 | 21.7 | 14.6 | 0.65 | 0.54 |
| 4 | 28.0 | | 12.2 | 0.44 | 0.48 |
| 5 | 12.7 | | 8.4 | 0.66 | 0.89 |
| 6 | 24.1 | | 11.2 | 0.47 | 0.40 |

**The floor was 0.6, and these runs do not show it to be met.** The quietest round of each program gives 0.66, and the lower ratios come from rounds in which the old program was disturbed. Four syncs against seven allow 0.57, and the aim of 0.4 needs fewer. Tails and the head start were not timed apart, and their cost in CPU and in the highest rate was not measured.

On real processes, with one to six callers and syncs of 2 ms, 30 power cuts of the store's disk lost no answered call, and a tail completed the log at 5 of the restarts. `/var/tmp` kept its power there. The store's own tests cut that too. A lone call that needs two orders, with syncs of 1.5 s, ended within 10 s in one run, where [it is expected to fail](../bugs/gateways/slow-syncs-add-up.md).

## Not built

Starting the work on the receipt would save one more sync of the four. The attempt would have to claim its call, so that no retry runs it again after a power cut. That has three costs.

- After a power cut, every call that was waiting for its hub would be closed and fail, where its retry now runs it. To spare those that were only killed, the store must tell a reboot from a restart.
- An attempt does not say whether its order starts work, settles or tops up, so it needs a new field.
- Each of the gateway's ways of answering would need its own wait before its first byte. A wait in one place, at the API's head, gains nothing with a quick API.
