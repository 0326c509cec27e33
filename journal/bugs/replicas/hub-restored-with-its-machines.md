# A group serves from old disks if its machines' records are as old

State: open
Symptom: If most of a group's machines are restored from snapshots that lack at most its last 2 s, or the time in which it could not reach the keepers that answer at its next start, **it serves without the later receipts or blocks.** A hub stops once a running provider or relay that got such a receipt connects.
Found by: a review of the design
Cost: that of [anchors](../../decisions/anchors-of-groups.md). A link copies one receipt for each frame of answers, and a hub checks one signature for each connection.

**The cause.** Only a machine's own watermark showed its disk to be old, and a snapshot restores both. The same happens if the machines that a majority has left are started again, or if a restored machine and a replica that missed a change of members go on without a removed one.
A hub stopped once it read a root that it lacked, but served until then, for up to its whole lease if the ledger was away.

**What is fixed.** [The documents](../../../docs/replicas.md#restored-machines) have the rules.

- Validators keep [anchors](../../decisions/anchors-of-groups.md) in each group's log, and a start that lacks one stores nothing and does not serve. That covers a ledger that hears no hub, and folders that a move left on running machines.
- Every link shows its newest receipt first on each connection. The hub checks its own signature, and the log decides whether it is lacking, so neither a stranger nor a lagging replica can stop a sound hub.

**What is left, and why no fix is possible.** Take the machines that a receipt waits for. To restore them to just before that receipt leaves the same bytes, on every server of the fleet, as a power cut at that moment. Only the receipt's holder knows better, and it may be away. So a fleet that returns from a power cut by itself also serves that copy. To await validators too would only move the limit to a larger set of machines, and end the promise that receipts need none.

**The bound.** A leader anchors its newest commit once a second. So the copy lacks at most 2 s, or the time in which no quorum of validators saved an anchor. A hub's harm ends at the first connection of a provider or relay with a later receipt, and each provider loses at most its cap. A relay can delay that word by 20 s, or lose it if over 1,000 providers connect at once. 
A ledger has several sets of keepers, and waits for only one set of validators, so that no dead hub holds it back. Its copy lacks at most 2 s too if one of its first 16 live hubs or 16 sets of validators was reachable and answers at its start, and otherwise the time in which those that do answer were cut off. It stops when another returns.
Those seconds are of what the group committed: while it has no leader it anchors nothing, and each new leader anchors at once. A keeper that was restored too counts as one that was cut off since its snapshot.
A snapshot from before the first root lists no validator that is known to run. It waits for none, lacks any amount while they are away, and stops when one returns. A hub has no lease then, and so gives no receipt.

**The tests.** `test_a_snapshot_that_lacks_a_receipt_of_two_seconds_ago_does_not_start`, `test_a_snapshot_of_the_ledger_that_lacks_a_block_of_a_few_seconds_ago_does_not_start` and `test_such_a_hub_stops_once_the_provider_is_back_and_the_lost_receipt_is_paid` have the bound. The simulation's story `snapshots` restores any set of machines.
`test_a_hub_that_is_restored_within_an_epoch_stops_with_nobody_to_tell_it` shows what is left. So do `a_group_that_is_restored_with_its_machines_does_not_serve` and `a_restored_machine_and_a_laggard_with_old_files_do_not_go_on_without_a_removed_member`, for a group with no validators.

**Three faults of the hubs as stand-ins,** which a later reading found, are fixed. A hub was given the ledger's anchor only while validators took none. Now it is given every one, and that rule is gone. Each test failed before.

| Fault | Test |
|---|---|
| A hub that was away at a leader's first try was not asked again while validators were fresh. So a restored ledger went on serving when the only hub that knew better returned | `test_a_restored_ledger_stops_when_the_only_hub_that_knows_returns` |
| Each leader gave validators 2 s afresh, so a run of elections left the hubs with no anchor | `test_elections_do_not_put_off_the_anchor_that_a_hub_keeps` |
| A hub kept a void anchor after `member adopt`. If it answered first after a power cut, the ledger was refused and never asked again. A refused start now goes on reading, and a later era ends its refusal | `test_a_void_anchor_at_a_hub_holds_the_ledger_back_only_until_validators_answer` |

**Why it is still open.** A second reading accepted the proof and the tests of its bound, for a window of some length. The 2 s are a choice. But the proof does not cover two other bounds above, which could be lifted, and which have no test:

- Only the first 16 live hubs, and 16 sets of validators, keep the ledger's anchor. A later hub that is up, and has read later blocks, does not stop a restored ledger.
- A relay delays a provider's receipt by up to 20 s, or loses it if over 1,000 connect at once, although its holder is there.
