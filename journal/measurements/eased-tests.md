# Tests that had been eased

These tests had their limits, loads or seeds changed after they failed. Each row says what became of one.

"The last review" was made by a reviewer who made none of the changes. It read every change to an existing test from `e8eac92` to `ee86e21`, and the older rows that name it.
That reviewer built nothing and ran nothing, so every figure from a run is its developer's.
"A later review" was made in the same way, by another who made none of the changes. It read those from `a0d5393` to `da7e3f5`.
"The final review", by a third, read those from `da7e3f5` to `5e5aa5c`, and ran what its rows say.
"The closing review", by a fourth, read those from `5e5aa5c` to `ec21a96`, and ran only what its rows say.
"The last reader", a fifth, read those from `c8957db` on, and likewise ran only what its rows say.

## Changed with fixes of the wallets and the gateway

| Test | What changed | The verdict |
|---|---|---|
| Scenario `test_a_call_is_answered_although_another_wallet_pays_from_its_account` | It was expected to fail, and must now pass. It has six collisions and not five, and a second case with equal steps. Only a request with a real step meets a collision, so that an inquiry uses none up | The last reader finds it stricter, since more vouchers are overtaken and the assertion is the same. A tester agrees: both cases failed with the wallet and the gateway from before the fix, and passed with it |
| The runners of `sdk/wallet-cases.txt` in both wallets' tests | They had not failed. They take a new option, `resent`, which only a [new case](../bugs/wallets/late-voucher-uses-up-a-ceiling.md) uses. No older case changed | A tester of the fixes finds them as strict |
| Scenario `test_a_first_payment_that_counts_on_credit_leaves_room_for_its_call` | It has a second case. The first has the same figures as before | The last reader finds it stricter. A tester agrees: before the fix only the second case failed, and both passed with it |
| Interop: `test_a_stream_outlives_lost_payments_and_answers` | It failed with [a fix](../bugs/wallets/need-paid-twice.md), since it required one payment of unknown outcome, and allowed that to be made twice. Every payment must now be known as paid, and exactly 950 be charged. Its faults are the same | The last reader finds it stricter. The old test required the bug, and the unit tests of both wallets still cover an unknown outcome. A tester agrees, but found that the new test depended on the machine's speed. See the next row |
| The same test, again | It had not failed. But if the agent falls behind the model, the payment whose answer is lost is the stream's last, and is made twice, as [the protocol](../../docs/x402.md) allows. With a model five times as fast, each of the three clients did that. In that case alone it now allows exactly that payment twice, as the original test always did. Its faults are the same | It passed at both speeds. The tester made this change. A developer who did not make it read it, and finds it stricter than at `73de72d`, which allowed any charge up to that sum in every case |

## The simulation

| Test | How it was eased | Now |
|---|---|---|
| `outage` | Every voucher had 20 s if its seed had a short lease | **Restored.** A voucher has 20 s only if its own hub's lease was seen to have run out within the voucher's first 10 s. Two of the 200 `faults` seeds needed that, with 10.1 and 10.2 s |
| `gray`, distant replicas | Tiny thresholds only with 8 entries in flight | **Restored** for the default of 3. Eighteen such seeds passed, within 6.4 s. With 1 the old test was wrong, since one command for each round trip is only 5 a second. A run has shown that: with the old settings, seed 71 of 80 failed, and with every fault left out it still failed, with a wait of 12.4 s. The last review accepts that the old test was wrong. The last review asked that the dropped case run with every check but the 10 s. It is now **replaced** by the story `one-in-flight`, which a later review found as strict. Its 10 seeds have the same faults and load, and the 80 old ones drew that case about 9 times. Every voucher must still be answered before the run ends, and no other story gets that excuse |
| `gray`, the admission in the documents; slow catching up | Not eased | There is nothing to restore |
| Planted `lent-batch-overtaken` | Caught only by a unit test | **Restored.** The `busy` story catches it as `overtaken` |
| Planted `cut-off-relay-keeps-its-providers` | Moved from the relay's answer to a ping into the link | The old place is no longer enough to cause an outage, since a relay also says `CutOff` unasked. `a_relay_that_has_lost_its_hub_says_so_to_every_ping` now guards that answer. The planted bug must still be caught as `outage`, now by `split`, in which 7 of 9 seeds show it. `relays` had not shown it when we stopped the search after some minutes |
| `overload`: an established provider's wait | From 1 s to 2 s | **Restored** to 1 s without a failover. With one the old test was wrong: with no flood at all, 2 of 24 such seeds had a wait of 1.09 and 1.11 s, of which the hub was silent for 0.95 and 0.88. The limit is now 1 s, not counting the one span in which the hub answered nobody, and never over 2 s. The last review agrees that the old test was wrong, since no promise holds an election to 1 s. It found the new one as strict about the queue: only a span with no answer to anyone is left out, and at most 1 s of it |
| `overload`: the time to reach the limit | From 1 s to 2 s | **Restored.** It had hidden most of [a bug](../bugs/relays/k28-relay-links-at-one-replica.md) |
| `overload`: a flooder's share | From a quarter of the mean to a tenth | **Restored,** by [these fixes](../bugs/relays/few-links-share-a-thread.md). The last review found the quarter in the check |
| `overload`: intake threads | Always one | **Restored,** by the same fixes. The threads are as drawn, and share one CPU budget as they did. The last review found the override gone |
| `overload`: the backlog after a failover | Not checked | **Restored,** by the same fixes. A link still sheds nothing for 10 s after an outage. The last review found the check made in every seed, with the same limit |
| `overload`: seeds | Only seeds that passed were run | The causes are fixed: [one](../bugs/relays/k7-innocent-payer-shed.md), and [the other](../bugs/relays/k28-relay-links-at-one-replica.md). None of 96 seeds then failed, of which 82 had relays. In one, the flooded provider's other payer waited 5.7 s of its 6 |
| `relays`: the shortest queue | From 1 voucher to 8 | **Restored,** by [a fix](../bugs/relays/frame-cut-to-fit.md). The last review found that a queue of 1 is drawn again. Such a queue now takes one whole frame, and the story must still see it full |
| `validators`: a voucher's wait | From 2.5 s to 1 s, or 5 s if it can have been early | The old test was wrong, since the library holds an early voucher for 3 s on purpose. Every other voucher has a stricter limit than before |
| `validators`: the time to settle | A run that replaces a validator had one more silence, after its notice was doubled | **Restored.** Everyone must be paid by the old deadline. Only the replacement has longer, and a second settlement after it must pay nothing |
| Failed transfers of the lead | 20 in 200 `faults` seeds and 80 `gray` seeds together, and not in the former alone | **Restored.** The 200 `faults` seeds alone must again have 20. To get them, each seed that is not gentle has three more episodes that aim at a failed transfer. The last review found it as strict: that adds faults, excuses no wait, and leaves every other count's floor at 20. The 200 seeds alone then had 48 |
| The stories of a hub's end | A payer's `Frozen` is excused after the end | The old test was wrong: a frozen hub must refuse |
| The simulated till and intruder | A backoff of 50 ms, and notices are skipped | The old forms were wrong: one retried with no pause, and the other took a notice for a reply |
| `overtaken` | It excused any voucher that was sent twice | It has been narrower since. The reordering that it does not see is now the planted `put-off-vouchers-go-last`, which a unit test catches |
| `refused and charged` | It excused any voucher that was sent twice | **Restored.** The planted `voids-are-ignored` undoes [the fix](../bugs/gateways/x1-refused-then-charged.md), and the `relays` story catches it |

A tester reviewed this table. It agreed with the rows on `validators`, a hub's end, and the till and intruder. It found the reason for dropping one entry in flight plausible, but not shown. The run in that row came later.
The change of the planted `cut-off-relay-keeps-its-providers` was checked by a developer who did not make it: the bug, the violation and the limit are the same.

## The other suites

| Test | How it was eased | Now |
|---|---|---|
| `provider_load` | A warm start | **Restored.** It had hidden [a bug](../bugs/hubs/k6-first-payments-out-of-order.md) |
| The broken-answer test | Its honest answers had at most 4 bytes | **Restored** by a scenario with a large answer. It had hidden [a bug](../bugs/gateways/k4-large-broken-answer.md) |
| The unit test of the default cap | A second's takings came as 100 payments, and not as one. The check of the ceiling was dropped | **Restored.** Every limit of the first form holds with one payment a second, and with 100. That form already allowed refusals for 150 s at a new hub, and [they say to try again](../bugs/stores/k9-cap-says-stop.md). Its last line was wrong: it required a ceiling of 100,000.00, under which a provider that takes 1,000.00 a second rides out 100 s with no root, and not the promised nine minutes. It now requires exactly ten minutes' takings for the same load. The last review compared it with the first form, agrees about that line, and found the rest the same |
| Interop: a model server's failure on a whole call | Only some clients | **Restored** for every client. LangChain's TypeScript package makes two retries, as the official clients do, and not its default of six |
| Interop: streams that end early | One at a time, and a higher ceiling | **Restored.** They run in turn and at once, at both ceilings |
| `faults/sick.toml`, the ledger's rows | They lasted 8 s | **Restored.** They last 12 s |
| The independent check: order | It trusts a relay's `resent` flag | The old form knew no relays, and a direct connection is judged as it was. It excused a client's own second copies too, and the flag extends that to a relay's. None of 1,770 such answers in nine records needed it. The last review agrees: the flag excuses one of the two rules, and fails the check if a hub sets it |
| The independent check: `CannotPayFee` | It judged by the connection's block | **Restored.** It judges by the newest block that any connection had shown. It had hidden [a bug](../bugs/replicas/stale-rejection-by-a-follower.md). The last review found it stricter than at `73de72d` |
| The independent check: a damaged checkpoint | It waits for the file | The old test was wrong. It opened a file that a young group does not have yet, and so broke off before it had judged anything. The last review agrees: the wait is bounded, and comes before the fault |
| The independent check and the attacks on the listener | They got cores of their own. The independent check and the attacks outside `callers::` have since got the whole machine, where at `73de72d` they had six sixteenths of it, beside the simulations | **Still eased,** and the last review agrees. On three cores the independent check still missed the 10 s, while its own recorder was kept waiting for 82 s. Its stories passed there one at a time, with the same seed. That points to the host, but does not clear the nodes. One later run passed on four cores, while builds kept the machine's load near 150. To be as strict, they must pass beside the other suites again, or a control must show that the recorder alone misses the limit there. A later review found no change and no control |
| The watcher's test of retirement, a gateway's count of connections, the validator's harness | They wait where they looked at once | The old tests were wrong, as the search of the project's records found: each race was the test's own. The last review read only the wait for a killed validator's ports, and agrees with that one |
| The check of the promises: line `G2` | It excused the price of any call that a gateway's end broke off | **Restored** for a gateway that is stopped, and for a stream that the API had not finished. [The open bug](../bugs/gateways/last-bytes-in-doubt.md) needs the rest |
| The check of the promises: a validator's 90 s to be ready | While a hub is dead, they begin with its freeze, if that is all that the validator waits for | The old check was wrong, since the freeze can take longer. A tester made the change, and a developer checked it |
| The benchmark's count of unserved vouchers | A voucher whose refusal as over the limit was lost is unfunded | [The old test was wrong](../bugs/hubs/lost-refusal-counted-as-unserved.md), and a tester agreed |
| The attacks on a busy gateway, on stalled uploads and on few descriptors | Their three controls were removed | **Restored,** each as a case with a gateway of its own |
| Interop: the Responses helper at llama.cpp | It was held to the error that llama.cpp's first events cause in it, and not to `over_ceiling` | **Restored.** A second call has a prompt that alone passes the ceiling, so that no event is released, and must fail with `over_ceiling` |

## After a run of CI on a slow host

A reviewer who made none of these changes checked each row, by reading the change. The reviewer built nothing, and ran only what a row says.
A second reviewer, who made none of them either, checked the last changes in the same way, and is named in those rows.
Rows that were added or rewritten after those two reviews give the verdict of the last review.

| Test | What changed | The reviewer's verdict |
|---|---|---|
| The simulation's guard against endless loops | It counts 300 s of CPU time, and ends a seed that has not computed for 30 s | [The old guard was wrong](../bugs/tests/simulation-timed-in-real-time.md). As strict: no simulated limit changed, and both a loop and a block are caught |
| The search for planted bugs | One seed at a time, from one queue | As strict. The 600 seeds, the violations and the control without the bug are the same |
| `check` | The simulations and the tightest tests have a stage each | It runs the same suites. With stand-ins for its 26 steps, each one's failure made it fail, both with lanes and without. The last review found that every suite still runs, that no skipped name hides a test of another program, and that a failed step still fails the whole. The quieter machine is **still eased,** as the rows on cores of their own and on the benchmark's tests say |
| The test of a transfer that resumes | Both possible senders have the same layers | The old test was wrong, since a transfer is documented to start again when the lead moves. The limits and the assertions are the same |
| `every_receipt_survives_killing_all_nodes_after_the_log_was_purged` | It looked once at the size of each folder, after 40,000 vouchers. For a while it could send as many again | **Restored,** with spare files left out of the size. It sends 40,000 vouchers, and looks once, against the old 1,280,000 bytes. The old measure counted up to 24 spare files, which have been purged, and the last review agrees that those must not count. Every log file that exists after two thirds of the vouchers must also be gone at that look. The final review had found the test still eased, since the size then had 120 s with no load, and one run passed with 1,532,912 bytes. It also saw 1 of 24 runs fail, with six at once on two cores. That was [a bug](../bugs/replicas/checkpoints-starved-on-a-busy-machine.md). Since its fix, the largest folder in 8 runs, six of them at once on two cores, had 482,805 bytes, or 836,899 with its spares. The last reader finds it stricter than before, with the first limit and one look |
| The independent check: the 10 s | Up to 20 s of [the recorder's stalls](independent-check-on-a-slow-host.md) were left out of a wait | **Restored,** since the review found that a real outage of up to 30 s could pass. The second reviewer compared it with the old form: no stall is left out of a wait or of a proof's 10 s, and a check of the blocks' own dates is new. A client's own timeout of 2 s still leaves stalls out |
| The independent check: a lost lease | The time without a lease is excused if the ledger's lack of a majority used the lease up | The old check was wrong, since the promise needs a lease. After the review, the excuse ends at most 10 s after the outage |
| The independent check: a change of leader | It was excused within 10 s of a stall | **Restored,** since the review found that on a slow host the excuse covered the whole span. Any change of leader fails again. The last review found the check the same as at `73de72d` |
| The independent check: its load | Links took turns at a replica that was not serving, and another process made the handshakes that they skipped. With under 12 cores the first story played alone | **Restored.** Every link makes its own handshakes again, and the three stories always play at once. The arithmetic of a handshake now runs on another thread, so that it does not keep the recorder waiting. The last review found the same dials, at the same pace, as at `73de72d` |
| The independent check: its harness | A frozen hub has 60 s more to say so, a pause waits for every thread, each node has its own proxies, and two doctored records are chosen otherwise | The old forms were wrong. No promise is judged less strictly: the frozen hub must still return no receipt, for longer |
| The check of the promises: line `H2` | A deposit that its hub has not confirmed, and could not read, counts up to 10 s after that fault | [The old check was wrong](../bugs/tests/unconfirmed-deposit-counted-by-the-check.md). After the review, a follower's loss of the ledger excuses nothing |
| The check of the promises: lines `B9`, `G7` and `G9` at a new store | It is excused while it has no ledger, until its first payment at a hub | [The old check was wrong](../bugs/ledger/first-payment-without-the-ledger-counted.md): the frozen promise's source makes that exception. A gateway that alone loses the ledger is judged more strictly than before |
| The check of the promises: its files and its harness | The checks are split by subject, and a cut's links are switched at once | As strict. A comparison of the syntax trees showed that the split changed only the order of the lines |
| The reports of overlapping withdrawals, in three scenarios | A report may say that its payout is shared, where it had to give its own part | **Restored,** since the hub now [records each request's part](../bugs/ledger/payment-between-withdrawals.md). Each report must give its exact part, and what the commands collected must still add up. The check of the promises reads `paid` again. The unit test of the deleted replay has a successor for the hub's record. The last review found no excuse left in the scenarios or in the check |
| A gateway's count of connections | A new connection is allowed for each old one that closed | The old test was wrong, since it counted the relay's connections too, and a relay may reconnect. The proxy now looks up which process holds each new connection, and the test allows none that is not seen to be the relay's. In a trial it counted none of a relay's 7 new connections, and did count that of a gateway whose relay was paused. The last review agrees, and found it exact about the gateway. It asked that the bound on the relay be kept too, at one new connection for each that closed, and that is **restored**. A later review found the bound the same as before, beside the exact count for the gateway |
| The broken-answer test | The API breaks off once the payer has the first part, and counts a stall only after 32 MiB | The old test was wrong, since it raced the gateway. The expectations are the same |
| Three attacks on the gateway: a restart during a stream, a payer that hangs up, and a pause | They wait for the text, the gateway's close and its stop, where they used a timer or did not wait | As strict. The races were the tests' own, and no assertion was dropped |
| Interop: what an account has spent | It asks again if `status` leaves the figure out | As strict. The first figure that the hub gives is judged |
| An old copy of a store after a reboot | It keeps the witness that a reboot keeps | The case without that witness is a new test, which is [expected to fail](../bugs/stores/old-copy-on-another-machine.md) |
| `a_full_segment_is_the_tail_until_the_next_is_begun` | An emptied later segment now counts as damage | Stricter. The old expectation is kept for a segment that was never begun |
| `a_file_whose_folder_cannot_be_seen_is_removed_only_once_it_is_unused` | It first fills the directory with abandoned files | It follows [a fix](../bugs/stores/witness-removed-in-a-slow-restore.md) that removes less. The second reviewer found it as strict: the oldest abandoned file must go, and one that is in use or has a folder must stay |
| `a_missing_report_pauses_the_grace_period_and_does_not_restart_it` | No report is missing after the handover | The old test was wrong, since the new leader's own report cannot be missing. The gaps before the handover and its time are the same |
| Three unit tests of the hub and the ledger, and those that pin a version | Their setup follows the code | As strict. Only the pinned version numbers changed in their assertions |
| The check of the promises: its proxies | Each node has its own process of them | [The old harness was wrong](../bugs/tests/proxies-of-the-check-split-every-group.md). The second reviewer found it as strict: the faults, limits and excuses are the same, except that a cut now holds back a reset too |
| An upload that goes on until the API answers 408 | The test that demanded a charge is replaced by one that demands credit | The second reviewer found that the old test contradicted the promise that a status of 400 or more is credit. It came with [a change that was undone](../bugs/gateways/stalled-upload-is-free.md), so such a payer again has the API's work for nothing |
| `a_file_outlasts_a_slow_restore_of_its_folder`, `settling_leaves_fees_on_the_hot_key_and_takes_the_largest_dues_first` and the rig of a link's streams | The first fills the directory, and the others share their setup with a new test | The second reviewer found the first stricter, and the others the same in their figures and assertions |
| Interop: a pause of a replica | It returns once every thread has stopped | No limit or assertion changed. On a busy machine, the test of a leader's death amid payments once never saw all three payments open. We infer that a follower ran on after the signal, but the logs were lost. The last review found the old harness wrong, whatever caused that failure, since the test needs both followers stopped and a signal only asks for that. It is as strict |
| The benchmark's tests | [Five run at a time](../decisions/check-time.md#a-host-that-takes-time-away) on 32 cores, and two on 8 or fewer, with the machine to themselves | No workload, limit or assertion changed. The last review found it **still eased.** Three of them failed with 15 at once beside other lanes, with waits of up to 15 s, and the answer was to take that load away. The host did take 19 cores, but no control shows that the tests were wrong. To be as strict, they must run with the other Rust tests again, or such a control must be recorded. A later review found no change and no control |
| `waiting_for_a_dead_hub_ends_with_advice` | `withdraw` must exit with 3, where it had to exit with 1 | **Replaced by one as strict.** The old test demanded that no request be sent to a hub that does not answer, which [let a hub keep a deposit](../bugs/hubs/hub-holds-a-withdrawal.md). It now demands the request on the ledger, the words that the hub is down, and the advice to collect. The last review agrees on both counts |
| Interop: the list of payments to lose, and the site that asks for money without end | An inquiry is not counted as one of those payments, and that site answers it as an inquiry | A wallet [now inquires in more cases](../bugs/wallets/ceiling-after-the-first-payment.md), and the harness took that for the first payment. The same payments are lost as before, and no limit or assertion changed. The last review found the list as strict. The site answered an inquiry before it noted the voucher's total. As the review asked, it now notes the total first, so that is **restored**. A later review agrees: an inquiry's total now counts towards the most that the site may see |

## Replication and relays

| Test | How it was eased | Now |
|---|---|---|
| `a_failover_does_not_wait_for_a_follower_to_apply_its_backlog` | It passed, and is now marked as expected to fail. Its text is unchanged | It could pass only while answers left unchecked, which was [a bug that gave wrong answers](../bugs/replicas/unchecked-beside-a-backlog.md). That bug's test has the same faults and one wrong result, and demands that no answer leaves. This one now shows [the delay that the fix costs](../bugs/replicas/x2-leader-dies-while-a-follower-is-behind.md). The last review asked for a passing test with the same faults and final state, and answers within 10 s of the backlog's end. `a_failover_ends_once_the_follower_has_applied_its_backlog` has those faults and assertions. A later review found that its 10 s began only when the level replica said that it was not serving, for which it waited 60 s. It now ends the backlog after 10 s at the latest. The final review found that **as strict as was asked:** answers are due within 10 s of the backlog's end, and so within 20 s of the leader's death. The 10 s from the leader's death are still an expected failure |
| `relays`: the probe that overfills a relay | Its 12 vouchers go in 12 frames, where they went in one | The old form no longer fills a queue, which now [takes a whole frame](../bugs/relays/frame-cut-to-fit.md). The check is the same, and must still catch the planted `no-go-back-n`. The last review agrees that the old probe had stopped testing anything, and found the new one as strict |

## Changes that had no row

The last review found these. No planted bug's definition changed.

| Test | What changed | The verdict |
|---|---|---|
| `a_total_that_moves_lengthens_the_hold_only_by_the_wait_for_its_next_step` | Its helper passes a deadline of 7 s, where it passed 20 s | It held the library to its own limit of 7 s, and now gets that figure back from its own input. [The fix](../bugs/gateways/held-behind-a-gap.md) made the limit 8 s from the start of the call, and its new test demanded only 10 s. **Replaced** as the last review asked: that test now demands 8.3 s, which includes a reconnection. A later review found it as strict as was asked. The clock is simulated, and the 0.3 s of slack is less than the old test's 0.75 s |
| The `faults` story | It also draws narrow links, syncs of up to 2 s, and a group whose disks or links are all slow | Stricter. Every seed now plays differently, but no limit or excuse changed, and every old harm must still occur 20 times |
| `only_a_peer_that_is_needed_and_is_catching_up_is_not_waited_for` | It was deleted | The old test was wrong. It demanded the exception that [gave wrong answers](../bugs/replicas/unchecked-beside-a-backlog.md), and no answer now leaves unchecked in any of its cases |
| `a_move_leaves_a_withdrawals_money_and_takes_an_earlier_moves` | Its cases have the hub's record, and a move's request has an amount of its own | The old test was wrong, since it took every request for everything to be a move's. Its four cases expect the same figures, and four are new. A new test covers a missing record |
| `test_a_crash_is_credit_at_a_server_that_drops_chunking_when_told_to_close` | Its mark as expected to fail moved to a new case | Stricter. Both old cases must now pass |
| `two_instances_that_settle_together_leave_fees_on_the_hot_key`, the test of five replicas with several cut links, and the other tests that lost their marks | They must now pass | Stricter. The first demands 50 fees where 49 would do, and the second also checks every replica at the end |
| The wallets' test of a full list of unanswered calls | It has a new name, and a new test has its old one | As strict. Its text is the same, and the new test fills the longer list |
| The attacks on the gateway | The spare key gets more money | As strict. It only pays for the tests' accounts |
| The pinned versions, digests and sizes, and the checkers' models of the ledger | They follow the new formats | As strict. A checked claim is pinned at 8 bytes more, and the simulation and the independent check now also check each request's number |

A later review found these. Again no planted bug's definition changed, and the other changes only add tests.

| Test | What changed | The verdict |
|---|---|---|
| The `faults` story: rot | Half of the seeds that are not gentle have one more episode of rot. The scrub had found damage in the log 18 times, and the test needs 20 | As strict, although the load changed after a failure. That count measures the faults drawn, and judges no promise. By the developer's account all 200 seeds had kept every promise, so the new draws hide no failed seed. No other episode is drawn less often. Rot can turn a wipe beside it into a loss of power, but every harm must still occur 20 times. Nobody traced why the count fell, but a test of replication demands that the scrub repairs rot in the log |
| `test_json_with_no_framing_is_charged_only_if_it_is_whole` | It is replaced by `test_a_payer_cannot_make_a_sound_answer_with_no_framing_look_broken`, which expects the opposite of the same request. The unit test of the brackets went with their code | The old test was wrong. Its API did not crash, so it demanded [a sound answer for nothing](../bugs/gateways/unbalanced-json-is-free.md). The new one is as strict, with the exact bytes and the exact charge. A real crash amid such JSON is charged again, as part of [an open bug](../bugs/gateways/crash-without-framing.md). That bug's expected failure has no case with JSON, or with a server that never sends chunks |
| `the_log_is_kept_for_a_follower_that_nobody_has_missed_yet` | It writes 30 large commands, where it wrote 200 small ones | Stricter. The old test was wrong, since it passed without its fix. The new load fills about 11 log files, and the old one about one. The waits and the assertion are the same, and its developer saw it fail without the fix |
| The harness of the tests of replication | Each process has its own loopback address | As strict. [The old harness was wrong](../bugs/tests/tests-of-groups-share-ports.md), and no fault, limit or assertion changed |
| The search for planted bugs: a failed control | It prints the test's output | As strict. The same failure still stops it |

The final review found one more. The other changes that it read only add tests.

| Test | What changed | The verdict |
|---|---|---|
| `a_ledger_replica_that_is_behind_does_not_reject_a_sender_that_has_been_funded` | It has eight turns of three transactions, where it had one of one. They expire 100 blocks ahead, where they had the latest expiry | Stricter about `CannotPayFee`, but it was eased about `TooEarly`, which it no longer reached. With the barrier before that rejection removed, it passed 3 of 3 runs. With four more turns at the latest expiry, it failed all 3, and passed 3 with the barrier. It is now **restored** with those four turns, as that reviewer wrote them. The last reader finds it stricter, since the eight other turns are unchanged |
| The check of the promises: the last `claim` of the provider that loses its folder | During the frozen hub's window it may exit with 1, but only to name the forgotten store at that hub | The old check was wrong: during the window it demanded that [a new store vouch for a lost one](../bugs/stores/sales-that-a-new-count-never-hears-of.md). A first replacement waited for the window to close. A reviewer found that this eased the check, since no payer's `exit` ran within the window any more, and wrote the present one. It passed once, with a lost folder and a watcher's freeze as the only faults. That was the closing review, so the present form has had no review but its author's and that of whoever applied it |
| `a_restarted_member_guards_its_receipts_while_the_holder_is_away` | It creates the member's store before it kills the validators, and not after | The final review read it, and found it as strict. It failed once on a starved machine, where the hub turned its first payment away. The setup was wrong, since the store's creation and first sync had to fit in the hub's lease of 20 s. A pause of 21 s there gives the same failure, though the failed run left no log to prove that cause. The receipt is still in no root, and no limit or assertion changed. The closing review agrees: the member is still dropped before the hub is killed |

## Changed because it required a bug

| Test | What changed | Why it is as strict |
|---|---|---|
| `a_frozen_hub_is_kept_even_after_it_has_paid_out` | It required a validator that starts unlisted to delete a hub that has paid out, which is [the bug](../bugs/stores/kept-store-erased.md). It now requires every byte to be kept | That validator must still not serve the hub, and one that sees itself replaced must still delete it. The new form fails without the fix. The final review read it, and agrees. So does the closing review |
| `damaged_files_are_kept_if_the_peers_disks_may_be_old`, `a_hub_restored_from_a_backup_stops_and_locks_nothing`, `a_transfer_that_breaks_in_the_middle_of_a_layer_resumes_there` | The folders that they put back or replace are started on other machines | As strict. Each needs a replica that cannot tell that its disk is old, and [its own machine now can](../bugs/replicas/old-disks-on-their-own-machines.md). No limit, load or assertion changed. The closing review agrees. The first two relied on that bug, and new tests demand a refusal on the same machine. In the third, the copied log never matched its witness |
| The three attacks by one validator on another | The attacker has two threads of its own | As strict. [It had starved the test's own clients](../bugs/validators/attacker-starves-the-tests-client.md). Its rate, the payments and the limits are the same. The closing review agrees that the old test was wrong, since it timed its own clients' threads, and that the attacker is no weaker. The evidence is one run of each form |
| `a_full_segment_is_the_tail_until_the_next_is_begun` | It appends at least its 20 entries, and goes on until five log files exist | As strict. The old test was wrong: on a busy machine all 20 could be written before the second file was ready, so that none had been begun. It failed in 3 of 9 such runs. The assertions are the same. The closing review agrees, since the old setup did not ensure what its first assertion assumes |
| The benchmark's `faults/three.toml`, `five.toml` and `ledger.toml` | A fault that destroys a disk is put off while that would leave the group with no intact majority | The old test was wrong once [an old disk counted as lost](../bugs/replicas/old-disks-on-their-own-machines.md). It dealt `wipe`, `rewind` and `corrupt` to different replicas, and assumed that each was repaired within 3 s, which nothing promises. Two of these tests failed on a saturated machine, with no leader after `corrupt`. With eight runs at once on three cores, seven failed, and in the two whose logs were read two replicas of three had lost their disks and waited for an operator. The workloads, limits and assertions are the same, and so is the timing whenever a repair takes under 3 s. The last reader agrees that the old test was wrong, since it could leave [assumption A2](../../docs/guarantees.md). A wait ends after 120 s, so there is no deadlock. But the first form was **eased:** with the rewound replica stopped for good, the old benchmark failed and the new one passed. The tests now demand that every victim serves again, as that reader proposed, which that run's report does not meet. After a very slow repair, a fault can still come when the load has ended |

## Changed in the last pass over the gateway

| Test | What changed | Why |
|---|---|---|
| Interop: `test_a_leader_killed_mid_stream_loses_no_token_and_charges_none_twice[amid-payments]` | The streams' payments now reach the gateway before the followers are stopped. The store's lock keeps them from being sent until then. The leader is killed after the gateway's next sync, with all of them still undecided | The old test was wrong, and failed twice on a starved machine. It waited for payments to be undecided after it had stopped two replicas. A gateway whose connection was to one of those drops it, and rightly [writes down no payment](../../docs/store.md#bounds-on-undecided-payments) until it has another. With the payments made 2 or 8 s late, none became undecided in two runs of six. The logs of the first failures are lost, so that is the likely cause and not a proven one. No limit, load or assertion changed. The closing review agrees that the old setup waited for something that no promise gives. It found the new one as strict: the same payments are open at the kill, and are now also known to have been written down |

## Changed with a fix of the relay

| Test | What changed | Why |
|---|---|---|
| Scenario `test_a_running_relay_reaches_an_added_hub_whose_public_port_is_closed` | It was expected to fail, and must now pass. The running relay's file is now given the hub's private address, as only the control's was, after a mistake that the relay must survive | The promise is that nothing is restarted. The old test also required the relay to find an address that nobody had told it, and that is on no ledger. The relay is still not restarted, and the assertion is the same. The last reader agrees. The test asks for less than the old one, since the operator has one more step, but the manual has that step and the promise is kept |

## Changes that the closing review found with no row

The other changes that it read only add tests or assertions, or follow a version or a signature.

| Test | What changed | The verdict |
|---|---|---|
| Planted `witness-ignores-the-length` | It follows its comparison into a function that the watermark uses too | As strict. It is the same fault, and the same story must catch it as a lost receipt |
| `many_callers_of_a_small_weight_do_not_each_get_a_turn_ahead_of_a_large_one`, two tests of a shared count and two scenarios of one | They share their setup | As strict. The steps, figures and assertions are the same |
| The tests that lost their marks as expected to fail | They must now pass | Stricter. Two scenarios of `move` also check its exit code |

## Changes that came with the keeper's covered receipts

| Test | What changed | The verdict |
|---|---|---|
| The scenario `test_a_lost_answer_does_not_hide_a_short_root` | Its case with a killed member lost its mark as expected to fail | It must now pass, and nothing else changed. The last reader finds it stricter |
| The tests of `recovery::rules` | Their `Facts` has one more field, which is false | It follows a signature. The last reader finds them as strict. So does a tester, by reading: with that field false the rule is unchanged |
| The scenario `test_a_hidden_receipt_is_presented` | Its case with a replaced store lost its mark as expected to fail, and its steps moved into a function that a new scenario shares | A developer who did not make the change finds it stricter. The steps and the sum that it demands are the same |

## A fault that came too early

| Test | What changed | Why |
|---|---|---|
| The independent check's storage story | If the hub's checkpoint is still small enough to pass a choked link, `break_transfer` moves to the end of the list of faults | The old test was wrong. In one of two runs with seed 90417 the fault came when the checkpoint had 160 KB, which arrived whole, so no transfer could resume and the story failed for want of one. The faults, the load, the limits and the checks are the same. That seed and one other then passed. The last reader finds it as strict: the fault is never dropped, and the story still fails unless a transfer resumed |

## Changes that the last reader found with no row

The other changes that it read only add tests or assertions, or follow a type.

| Test | What changed | The verdict |
|---|---|---|
| The check of the promises: B4 | A `meterline_superseded` that is marked inconclusive counts as unknown | [The old check was wrong,](../bugs/tests/promise-check-misreads-three-cases.md) since the binding says that such a payment may have been charged. An unmarked one is still a refusal, and a wallet may not call a marked one a refusal |
| The check of the promises: B10 | With `lease_ends`, a node's 90 s begin when the ledger is back | The old check was wrong, since that fault pauses the ledger for 95 s. Runs without that fault are judged as before |
| The check of the promises: the settlement | It also empties accounts that were opened late, and only a provider that did lose its folder may name a forgotten store | Stricter |
| Scenario `test_a_lost_answer_keeps_its_credit_when_the_instances_swap_roles` | It lost its mark as expected to fail | Stricter. Nothing else changed |
| Interop: the model server | It prints its address in one write | As strict. No limit or assertion changed |

## A limit on CPU time that measured the machine

| Test | What changed | Why |
|---|---|---|
| Scenario `test_one_fee_does_not_buy_many_checks_of_a_transaction` | It now counts the copies in the ledger's log, and demands exactly one for each fee. Its limit of 100 ms of CPU for a fee stays, but what the same frames cost when they are sent again is subtracted, up to 150 ms | The old test was wrong. It failed in a whole check with 110 ms, and its figure included reading and answering 256 frames. On a busy machine a round took 50 to 140 ms, and on a calmer one as little as 30, while the log showed exactly one verification in each of 21 rounds. One verification takes about 20 ms, so the old limit let a fast machine verify four copies. The new form passed 24 runs, 12 at once on eight cores, with 10 to 87 ms, before it had that cap. A reviewer who did not write it agrees that the old test was wrong, and tried three ways of undoing the fix. One of them, in which known transactions are verified too, passed the first form. The reviewer asked for the cap, saw that one fail with it, and approves |

## A step that was in a root before it was taken

| Test | What changed | Why |
|---|---|---|
| The check of the promises, line `K1` | It subtracts each step that the newest root pays for, that had been offered, and that was taken only later. The cap, the load, the faults and the allowance for lost answers are unchanged | [The old rule was wrong](../bugs/tests/check-overlooks-a-step-taken-late.md): it reported 21,762 where the exposure was 19,997. Samples hold the new rule to the unit. A tester who wrote none of it approves: the same record still fails with any cap below 19,747 |

## Tests that failed now and then

| Test | What changed | Why |
|---|---|---|
| The helpers that find a node's witnesses, in the scenarios, the interoperation tests and the check of the promises | They pass over a link that goes away while they read it. The test of monitoring also leaves out links that are older than its cluster | As strict. No limit or assertion changed. [They failed on other tests' links](../bugs/tests/tests-read-other-tests-witnesses.md) |
| The three scenarios of a hidden receipt | Before they kill `accept`, they also wait until the hub has taken its voucher | As strict. No limit or assertion changed. [On a busy machine they killed it too early](../bugs/tests/scenario-kills-accept-too-early.md) |

## The backoff after an outage

| Test | What changed | Why |
|---|---|---|
| Link `an_early_voucher_is_answered_within_ten_seconds_of_its_call_whatever_held_it_up` | One limit of 8.3 s became two: 400 ms to reconnect, and no holding after 8 s. That is 8.0 s in the first two cases, and up to 8.4 s in the third. The outages and the hub's answers are unchanged | [The old test was wrong](../bugs/tests/test-ignores-the-links-backoff.md): its limit was below the outage plus the link's random backoff. A reviewer who did not write it approves. The new form caught each of five planted faults at least as often as the old one, including a last try that is 1 ms late |

## A proxy that its own test stalled

| Test | What changed | Why |
|---|---|---|
| `a_gate_needs_no_connection_to_a_hub_for_payments_or_queries` | Its proxy runs on other threads than the test | [The old test was wrong,](../bugs/tests/test-stalls-its-own-proxy.md) since it cut the relay off from the hub while a gateway started. No assertion, limit or load changed |

## Covered receipts that are reserved

| Test | What changed | Why |
|---|---|---|
| Scenario `test_a_hidden_receipt_is_presented` | Its case with the validators away lost its mark as expected to fail, and it has a new case for the watcher | Stricter. A reviewer who did not write it approves, and saw both cases fail on the old program |
| Scenario `test_a_hidden_receipt_that_missed_the_window_is_reported` | No `exit` runs during the window. Its assertion is unchanged | That `exit` now reserves the receipt, so nothing would miss the window, and the report would go untested. The old steps are those of the scenario above, which demands payment. The same reviewer approves |

## Two outages that ran together

| Test | What changed | Why |
|---|---|---|
| `a_group_restarted_under_a_wrong_name_stops_and_comes_to_no_harm` | Each payer must be served after the first outage, before the second begins. The two other tests that pay through faults now wait for each payer too | [The old test was wrong,](../bugs/tests/test-runs-two-outages-together.md) since it could make one payment wait through both outages. The faults, the clients, their 15 s and every assertion are the same |

## The change to selling by orders

A reviewer who wrote none of that code read the changes to existing tests from `2e0b9e42` to `9b401aa6`, and built nothing.
The verdicts come from reading, and the Rust tests were not run. Whatever is marked **Restored** or **Added** is that reviewer's own change, and passed three times.

### Still eased

| Test | What changed | The verdict |
|---|---|---|
| Interop: `test_a_stream_outlives_lost_payments_and_answers` | A payment whose reply was lost may be told as `unknown`. It had to be `paid` | The product is weaker: a retry no longer gets the receipt. A demand for `paid` fails in 6 cases of 6. The money is held more strictly, at exactly 950. **Added:** at most one payment is unknown |
| `test_a_call_can_be_paid_at_the_bound_on_undecided_payments`, and the unit test of a spare place | The later payment may get 503, is sent again, and signs twice the total. The unit test is gone | The product is weaker: a running call has no spare place at the bound. The design does not force that. The call must still be answered |
| `no_payer_fills_its_hub_and_no_hub_fills_another` | `one_account_cannot_fill_its_hub` holds only the bound of 2,048 | The places that are kept for other accounts, and for other hubs, have no unit test. The attack of a stranger's flood is unchanged |
| `a_report_below_the_checkpoints_estimate_is_what_is_charged` | It waits 3 s, where it saw the checkpoint | It would pass with no checkpoint. The test of a crash in mid-stream would not, and its 3 s are a tighter limit than before |
| The new story `backlog` | After it failed, its floor went from 85% to 25%, its rule on connections was narrowed, and its load before the blackout fell. It runs 8 seeds, and seed 15 failed | Fitted to its results. The 85% remains as [an open bug's](../bugs/relays/backlog-short-of-turns.md) test. Seed 15's cause [is fixed](../bugs/relays/cut-off-after-an-answer.md), and has a test. `overload` keeps its 85% |
| The new planted `answers-wait-for-a-turn` | A unit test catches it, and not `backlog` | So the check no longer shows that `backlog` can catch the storm that it guards against |
| The check of the promises: the new `K13` | A refused `accept --request` may be paid when it is repeated | The promise was narrowed to fit the program. No money is at risk, since a paid one stays paid, and `B6` and `G1` count the later payment once. The first form of this change still objected to that very case. The reviewer corrected it, and **added** samples of all four cases |
| Interop's gateways, and the tests of a leader that dies in mid-stream | They run on PostgreSQL only | As strict there. On the embedded store, only the check of the promises still kills leaders under streams |
| Slow syncs and power cuts for `shared` and `capped`, which ran on request; a holder that answers after 4 s | Gone | The database is crashed, paused, cut off and promoted, but no test gives it a slow disk or cuts its power |

### Weaker because of the design

| Test | What changed | The verdict |
|---|---|---|
| The attacks of payers that stop paying | Unpaid work may be ten times the payment, and not nine. A withheld answer is charged nothing | [The design](../decisions/orders.md) chose that. Each demands that the funds are used up for further such calls. The strict form fails in five cases of nine, and is kept as `test_unpaid_work_is_at_most_nine_times_the_payment`, expected to fail |
| A member that guards its receipts, or proves a short root, while its holder is away | Another instance must do so for dead ones | As strict for instances. While the database is down, nobody presents receipts |
| `a_payment_whose_gate_died_before_the_hub_answered_becomes_credit` | The payment may be voided | No attempt is sent again under a newer stamp. Earnings must equal work and credit either way, and the attacks on lost answers demand credit for one that the hub took |
| The meter's test of silence | Silence counts only after the server's first event | [A changed rule](../decisions/other-servers.md#silence). The old figures hold after that event, and for a payer that leaves before it |
| The check of the promises: `B9` and `G10` | A call inside a silent instance is excused. So are the routine claims of the provider with 12 fees | Each is narrow, and comes with a new fault. A holder's absence is no longer excused, and recovery is now timed |

### Restored or added

| Test | What had changed | Now |
|---|---|---|
| `test_a_payment_that_one_instance_refused_is_not_charged_by_another`, `test_a_copy_that_another_instance_left_on_its_way_is_not_charged_after_a_refusal` | Deleted with no successor | **Restored** on PostgreSQL. A copy of an order may get `meterline_replay`, which refuses no voucher, so the payer then retries to get its refusal |
| `test_accept_recovers_a_step_after_forget_store`, `test_accept_does_not_recover_a_step_out_of_another_stores_sale` | Deleted with their files, though they have no member | **Restored** as they were |
| `test_credit_goes_to_the_payer_that_was_charged_after_the_hub_has_paid_out` | The credit was no longer spent through a second hub | **Restored** |
| `test_hanging_up_on_a_stream_without_counts_pays_for_the_whole_answer` | The payer pays before it hangs up | **Added:** the old steps, which must use up the answer's whole worth |
| `a_forgotten_holder_and_its_member_stop_selling_within_an_hour`; a stranger's key at a shared count | The first was kept only for an embedded store, and the second was dropped | **Added** for PostgreSQL: both instances stop once another store is named, and another provider's key is refused. The hour itself is tested only for an embedded store |
| `test_a_streams_last_payment_that_a_proxy_repeats_is_not_called_refused` | For a while its proxy spared earlier payments | Its developers restored that, and it has a second case. **Added:** a payment must have been repeated |
| `test_a_refusal_says_nothing_of_a_copy_that_was_pending` | It became a wallet case with only one refusal | **Restored** for the other three. Each payment is told as unknown. `insufficient_funds` is now the call's error, where it was `settlement_pending` |
| A stream that passes the ceiling; a need that leads elsewhere | The first lost its sum of charge and credit, and the second `//evil.example/` | **Restored,** the second for Python |

### As strict, or stricter

| Tests | The verdict |
|---|---|
| Lost answers and replays through `forget-store`, changes of holder and stopped members | `test_instances.py` kills or stops every instance, begins up to two new counts, and demands exactly the lost step as credit, and none for the replay |
| Members' short roots, hidden receipts, last fee, readiness and start without validators | Each has a successor with the same payout and limit |
| Members' backups, trials, adoptions and restored machines | `test_shared_store.py` and `test_copies.py` deal them to whole stores. A backup may no longer sell at all before `forget-store` |
| The shared cap, in scenarios, provider tests and 300 seeds of allowances | The cap must now be met exactly, with a thief and with replaced instances |
| Handovers, tallies, grants, vouching for members, challenges, early vouchers, the wrong instance | The mechanisms are gone. Their kills, losses and replays are dealt to orders |
| The other tests of the gateway, the facilitator and the embedded store | They follow the payload. Large answers may no longer be dropped, and stranded credit has a lower bound |
| The attacks on lost answers | A replay is now refused at once, and a voucher beyond the deposit stands for an early one. The credit that is demanded is the same |
| `sdk/wallet-cases.txt`, the wallets' other tests, the dishonest sites | Budgets and ceilings still hold to the unit, and a site still gains five payments at most. Hostile replies to two wallets are now drawn at random |
| The rest of the check of the promises | Stricter: it has fees, judges each call's charge, and expects no line to break. `B13` allows for lost receipts, but never for more than the pair's final total. `K1` counts a receipt that was turned away only once it is taken, as before |
| The leader's link | The two unit tests went with their rule. No group test or story changed, and one that was expected to fail must now pass |
| The independent check, the benchmark's checker, older stories, seeds, workloads and planted bugs | A majority's recovery is now timed. No limit, load or seed was lowered |
| Billing's vectors and unit tests | The old cases are kept or moved. A reference to a stored item needs a setting, and is refused without it |
| `check` | Every old step is still run, doc tests included, with no retries. The listener's attacks took turns before too. Sharding gives each cluster a shorter history, and each shard ends with the audit |

`a_step_that_is_paid_only_within_another_instances_later_receipt_is_credit` failed once, because it read what was presented as soon as the credit was given. Credit used to wait for the presenting, and with orders it does not. The test now waits for both, and demands the same amounts.

## Charges that follow delivery, the queue on a short deposit, and the cap

A tester who wrote none of these changes read them. **Added** and **Tightened** mark that tester's own changes.

| Test | What changed | The verdict |
|---|---|---|
| The check of the promises: `K1`, and its samples | Takings come from the books and from what payers saw, and earnings from the ledger's blocks | Stricter. It has no allowance of 40 s, reads four times a second, and its samples hold it to the unit. Only a step whose receipt nobody saw is still counted in the provider's favour. It now says `held` also of a run that never met the cap |
| The same: `K13` | A refusal may no longer become `paid` | Stricter. That ends its row under "Still eased" |
| The same: `meterline_queued` is no refusal | A new answer | As strict. Like `meterline_short`, it comes after the voucher was sent. What a wallet tells as refused must still be uncharged |
| The same: `G5` | An outage of the store no longer excuses a stream's tokens | Stricter than before, but looser than the new promise, since a kill still excused 0.25 s. **Tightened** to 100 tokens and one event |
| The same: `B6` | A bare voucher may have one sale, where its copy could have none | As strict. The old line was wrong for a voucher that had been refused. A copy that takes a charged original's step breaks `B4` or `G1` |
| The same: `B13` | Offers between two lost receipts count as paid | As strict for the sum, which the pair's final total bounds. Within such a gap it cannot tell which offer paid first, and no record can |
| `the_retry_of_an_answer_that_was_not_stored...` | Its body has 16 MiB, and had 1 | As strict. It follows the limit, and a scenario demands the answer at exactly 16 MiB |
| Wallet case "Parallel first calls sign for those ahead" | Its wallet is `exclusive` | Its steps are unchanged. Any other wallet now needs more requests there, which two new cases pin. Eight real processes must fail no call under such ceilings |
| `the_scrub_repairs_rot_on_every_replica...` | It rots the oldest layer, and not a random one | It now always catches a damaged layer that is kept. But a scrub that read only the oldest would have passed. **Added:** the newest rots too |
| Solana's `spare()` | A new test exempts some listed accounts | Nothing was replaced. The story has one provider, and each named account is one that its step does not use. The hub, roots and balances are attacked in the steps that do. No call is sent without a spare account |

## Catching up by layers, and the speed rewrites

The same tester read every removed line of a test up to `961b6589`. No test was deleted but the samples of `K1` and `K13` above, and none gained a mark as expected to fail. These verdicts come from reading.

| Test | What changed | The verdict |
|---|---|---|
| `test_failover.py` | A stream with all its tokens and no `[DONE]` is broken | The old test was wrong, since such a stream is charged its checkpoint. It has the usual 100 tokens, and must now overlap a fault |
| `however_a_stream_ends...` | It waits until no stream is under way | As strict. The amounts are the same |
| The gateway tests' `Reader::pay` | It repeats an order that is short, with no more money | The old helper was wrong for parallel streams. A need above what is signed still fails. It is weaker in one way: a gateway that overlooked a voucher once would pass here |
| Planted `row-not-saved-out-of-turn` | A test of the escrow must catch it, and not the simulation | The same bug, now caught by no chance. The check no longer shows that the simulation catches it |
| `a_straggler_gets_the_room_that_commits_leave` | Its ranges end at 1,030 MiB a second, and ended at 260 | That end was the default limit, which rose. No floor fell, two rose, and the narrow network and the 50 ms are unchanged. "Until that is usual" no longer demands nearly the whole limit |
| `an_owner_needs_the_signers_key_only_to_pay` | It names `--hub 0` | As strict for its subject. The default hub has changed |
| The lobby, the window, the relay's outbox, hedged requests, the meter, the log's policy, the folder's bytes, the store's traffic | They follow new interfaces | As strict. Times and verdicts are the same, and format 13 keeps its hash |
| `compaction_loses_nothing...` | The same rounds log 50 MB, and logged 100 | As strict. The file must still be under 12 MiB |
| The verifier, the fair queue, the simulated store, the wallets' broken answers and their verb `breaks` | More cases, seeds or checks | Stricter |
| The demo's books | Fees count from hub 0's admission, and on Solana the vault is checked | As strict on the mock ledger, where that is genesis, and stricter on Solana |
| `workloads/fleet-20.toml` | Real watchers replace repeated claims | Another workload, so its figures do not compare with earlier ones |

**The proof's limit is now on CPU time.** Z3 had 120 s by the clock for each question, and gave up on a true claim while builds shared its cores. Each process now has 600 s of CPU. The claims are the same. A planted bug can no longer count as caught because Z3 gave up on it.

## One harness, the oldest formats, moves and the recovery of backlogs

A tester who wrote none of these changes read every change to an existing test since `ae9c1c57`. No test of that commit was deleted, and none gained a mark as expected to fail. The verdicts come from reading, unless a row names a run.

| Test | What changed | The verdict |
|---|---|---|
| The four Python suites, on one harness | Their processes, waits, proxies and disks are shared | As strict. Each limit, polling interval, load and seed is the same. The two kinds of cut stay apart, as `cut` and `held`. A pause now always waits until every thread has stopped, and the harms have tests of their own. The scenarios' rewritten proxies have none |
| The Rust tests of real processes, on one fixture | The same | As strict. Balances, deposits and the 120 s are the same, and a missing metric now fails where one test took it for 0 |
| The planted bugs' first seeds | Each search begins at the seed that caught its bug before | As strict for a bug: the same 600 seeds and violations, and its seed must still pass with no bug on. The log no longer shows how rare a catch has become |
| The order of `./check` | The longest steps and scenarios start first | As strict. Every step is still run, on as many cores |
| `an_old_disk_and_a_laggard_do_not_go_on_without_a_member_that_was_removed` | Its old disk is on a restored machine, and was on a new one | Stricter, since the new rule would have hidden the one that it tests. The old case has a test of its own. **Added:** both outcomes of `declare-lost` on real processes. The refusal fails with the program of `ae9c1c57` |
| Simulated seeds that declare losses | Their machines keep a watermark through a reboot | Needed, or no declaration would be accepted after a power cut. Those machines now notice more old disks by themselves, so the peers' part of that is left to the other seven in ten |
| `a_group_that_is_restored_onto_other_machines_does_not_serve` | Its bug is listed as a limit, and was open | The test is unchanged and still expected to fail. Receipts are still lost in that case |
| The simulation's audit of a balance | `due` may be below the due calls' funds | As strict. The old equation required [a bug](../bugs/commands/pooled-funds-are-asked-for-again.md). The new one is exact too, and lets only a refused order use those funds |
| `leave_undecided` in `test_refusals.py` | The payer hangs up 1 s after the attempt is saved, and did 1 s after sending | Stricter. Its first form hung up at once, so the instance could die before the voucher had left |
| `test_old_data.py`, `test_conversion.py`, `from-release` | Four more samples, faults at renames, and no edit of the old example | Stricter. The two older samples keep their cases |
| The lease's grace, a start's grace, the cadence of entries, a thread's naps | They follow changed rules | As exact as before. The product waits longer: a heavy load's entries 4 ms for 2, and a starting replica's clients 2.5 s for 0.5. No limit on a latency was raised with them |
| The Kubernetes example | It waits for the gateway to start before it reads the metrics | The old test was wrong. It demands the same metrics |
| The wallet case of one budget at three providers | Its third stream first asks for the balance | As strict. The verdicts are the same |
| Idle pairs, the pace, a starved relay, stored answers, the order's vector, planted `restore-forgets-the-horizon` | New interfaces, or more cases | As strict, or stricter |
| The tests of Solana and its mirrors | More faults and assertions | Stricter. `commands.sh` could fail by chance, if a deployment ends before its third kill |

## A wait on a sampled metric

`test_a_lost_answer_does_not_wait_for_another_payers_replay` failed in one whole run of three. It waited until `till_owed` was one price, which is also true while a sale is under way. By the logs it went on within 0.2 s of the hub's answer, and perhaps before it.
It now also waits for the store's own books to show eight prices received and seven charged. Its 45 s and its last assertion are unchanged.

That left a narrower race. The commit that credits the lost payment also starts its abandoned call, and the next one frees the funds. Between them both the books and the metric are as the test wanted, and the payer has nothing to spend. The test now waits for that payer's own balance too.

## Tests that could pass without testing

| Test | Before | Now |
|---|---|---|
| `test_a_retry_that_is_turned_away_for_memory_keeps_its_refund` | It skipped itself if the retry was not turned away | It sets up another call, and fails if none of ten is |
| The cap, in the check of the promises | Every reading counted as `held` | Only those within a tenth of the cap count, so a run that never met it says `not exercised` |
| Solana's `commands.sh` | A deployment could end during a slow look, before its kill | It is stopped during each look |
| Any step of `./check` | It passed if it skipped a part | It fails in CI |
| `a_report_below_the_checkpoints_estimate_is_what_is_charged` | It slept 3 s, and passed with no checkpoint | It waits until the call's row holds a checkpoint above the price. To read that row, it uses PostgreSQL |

## Stories and planted bugs that had been narrowed

| Test | Now |
|---|---|
| `catch-up`: resumed transfers | **Restored.** Eighty seeds had only 2. Half of the episodes now also reset the follower's connections twelve times, and 40 seeds had 150 |
| Planted `answers-wait-for-a-turn` | **Restored,** as `answers-wait-in-a-backlog`. Four of six seeds caught it |
| Planted `row-not-saved-out-of-turn` | **Restored,** as `row-not-saved-in-a-fleet`. None of 160 seeds had caught it, since a small checkpoint fitted the queue to the disk, and was over before the next command. That queue's length is now a threshold, and 2 of 16 seeds of `busy` caught it |
| Planted `partial-transfer-installed` | **Replaced** by `partial-transfer-in-a-catch-up`, which whole groups in the simulation must catch. Four of eight seeds did. The group's test in real time still misses it: with a connection that fell silent after 15,000 bytes it caught it once in 24 runs, and that change was not kept. A tester who did not write it read it, and finds it as strict |
| `backlog` | **Still eased.** `backlog-at-full-speed` has its floor, its rule on connections and its load as they first were, and is [expected to fail](../bugs/relays/backlog-short-of-turns.md) |
| `no_payer_fills_its_hub_and_no_hub_fills_another` | **Restored,** on the rules' table, with its first figures. It had gone with the book of attempts that it tested |

## With the last fixes of the proxy, repairs and histories

Each verdict is that of a tester who did not make the change, and comes from reading.

| Test | What changed | The verdict |
|---|---|---|
| `test_failed_services.py`, `test_payouts.py` | [Two tests fetch their receipts, and each account is audited](../bugs/tests/test-drops-a-receipt.md) | As strict, and stricter |
| `old_segments_are_removed_and_their_sums_stay` | Its segments have 1,000 bytes and not 1, since their books no longer count | As strict |
| The restored `no_payer_fills_its_hub_and_no_hub_fills_another` | It runs on the rules' table | As strict |
| The test of the cap, in `6836ff2f` | It was replaced | Stricter, although it no longer runs with roots on time |
| `test_a_restore_beside_an_old_instance…` | It requires 0.2.0 to refuse a restored database | As strict |
| `test_a_validator_that_restarts_on_its_own_store_is_not_faulty` | It stops the hub between roots. It had passed although its bug is open | As strict |
| Planted `voucher-in-the-wrong-epoch` | [Its story is `busy`](planted-bugs-by-chance.md) | As strict. Its rate rests on one catch in 32 seeds |
| `test_a_running_calls_payment_is_not_turned_away_at_the_bound` | Its flood could be too slow to fill the places, as in 8 of 8 runs on one core. It now sets up another, and fails if none of ten does. No round may end at exactly the bound | A reader found the first form weaker: a later round's payment could be turned away, and its call served from credit. That leaves exactly 2,048, which now fails. Asking whether the places were full before the payment failed by chance, since the count can fall again |
| `test_a_gateway_whose_syncs_are_slow_answers_within_10_s` with 1.5 s | It is [expected to fail](../bugs/gateways/slow-syncs-add-up.md), with the same limit and load | **Eased** |

**Two failures on an overloaded machine.** One check ran beside builds and simulations, at a load of 400 to 700 on 32 cores. `tests/independent/run --storage --seed 234197454` waited 11.8 s for a block, while its recorder was kept waiting for 55 s. `test_a_copy_that_another_instance_left_on_its_way_is_not_charged_after_a_refusal` never saw the attempt that it sets up. Neither test was changed, and neither cause was traced. On a quiet machine the same seed waited 3.2 s at most.
