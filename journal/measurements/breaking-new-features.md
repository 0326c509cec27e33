# Trying to break the newest features

A tester who wrote none of them read the changes, picked the likeliest breaks, and played those on real processes. The machine's load average was 60 to 180, so only money and answers were judged.

## Losses at the gateway

**A retry that was turned away for memory counted as delivered.** If the store then dropped the answer, its payer was charged 250 for nothing. Such a retry now changes nothing.
A payer that crowds out its own due answer in this way can disown the charge, but that pledges its credit, as when it crowds the answer out of the store.
The test needs 32 readers that never pause for 2 s, so it is skipped if the machine holds one up.

**A paid MCP call was credited for another request's failure.** The official servers send a response to whichever request of the session last used its `id`. A payer starts a free tool that will fail, and then a paid one with the same `id`.
The paid request gets the failure while its own tool runs on.

| Option | Verdict |
|---|---|
| Refuse an `id` that is in use | One instance cannot see another's requests, nor one whose client has hung up. |
| Charge every refusal and error | It ends `free_errors`, and the call still stores another's answer. |
| Derive the server's `id` from the payer's | Any instance could pass a cancellation on, but two paid calls would still collide. |
| **Send each paid call under a random `id` that contains the payer's** | Chosen. Any instance restores it, in a resumed stream too, which no test of real servers covers. A cancellation works only at the instance that runs the call. MCP lets one be ignored. |

**The upgrade's step for `/v1/models` did not work.** A free route there went to `/v1/v1/models` at an `upstream` that ends in `/v1`, and passed on the headers of the provider's account.
The test of both had moved to another path when the gateway began to answer that one itself. It covers both paths now.

## A deposit was spent twice after a change of members

Replica 2 was down while 3 replaced 1. Then 3 was paused, 2 returned, and 0 returned with an old disk on a machine that had no watermark. That is one old disk and one pause.
Both waited for the removed replica 1, and their logs advised `member declare-lost`. That was accepted, so they served as the founders, and gave a receipt for 900 of a deposit that was spent.
With a watermark the command was refused. A replica whose file is newer than every log now waits, and the same script gets a refusal. If no file of theirs lists the new members, only the guide's warning protects them.

## What held

The build had idle pairs from the second pair on, so that these runs restored them too.

| Tried | Result |
|---|---|
| Three runs of 14 additions, promotions, moves and removals. Each step met a kill, a pause, an old, empty or damaged disk, or a kill of all, and each removed replica came back. The load and the checker were the independent check's | 93,136 payments, and every promise was kept |
| That check's own story of faults | 66 faults and 48,011 payments, and every promise was kept |
| A benchmark through two relays with datagrams, and ten faults on relays, the hub and the ledger | No violation, nothing unserved, and all that was receipted was paid |
| Raising `max_pairs` while two validators were paused, and while the leader and a validator returned with old disks. Bad, expired and repeated approvals. A pause of accounts through a wipe and a kill of the ledger | The limit was exact, roots went on, and each refusal was right |
| A flipped byte in every layer of each running replica in turn, with 99 idle pairs | Each stopped and was repaired, and every query gave the payer's own signature |
| 49 refunds beside paid calls, on both stores, with random kills and pauses of gateways and pauses of the ledger | The owners, the refund key and the books agreed to the unit |
| Opening and topping up 100 accounts, with five kills each | Nothing was paid twice |

After the fixes, an ordinary build kept every promise in two more runs of changing members, in the story of upkeep, and in that benchmark.

## Only read

- `accounts open --hub` does not ask whether that hub is paused or full, so up to 3,000 openings each fail and cost a fee.
- `accounts top-up` tops up at no hub while one hub's validators give no proofs.
- Nothing wrong was seen in reloads and API keys. The replacement of a hot key was not examined.

## The tests that were changed

Only the test of `/v1/models` had become weaker. Each of the 83 planted bugs still quotes a line that occurs once. Three changes deserve a word:

- The proof's limit of 120 s for each question became 600 s of CPU for each process. Its claims are the same, and a process that is ended fails the check.
- The escrow's model no longer demands that a restore fails without a chunk of signatures, since a restore does not read those. Every older kind of chunk is still demanded.
- A benchmark with more replicas than cores gives each one intake thread and no checkers, so fault tests on few cores run that way too. Their limits are the same.
