# Bugs that the fault checks found

A seed repeats only at the commit where it failed, which is the parent of the fix.

## A keeper whose watcher was elsewhere never heard from the ledger

*`exit_pays_a_provider_and_a_payer_exactly_and_only_once`.* See [keeper.md](../decisions/keeper.md#a-mistake).

## A checkpoint of nothing, which then stopped every restart

*Simulation, seeds 42 and 49 of the first 100. Fixed by "Save no checkpoint before the members are applied".*

A replica's progress is an index that starts at 0, so "nothing applied" looked like "the founding
entry applied". With a small checkpoint floor, a new replica saved a checkpoint before Raft knew the
members, and could pass it on to a follower. The next start refused the folder: "a different number
of members". The default floor hides it. Now no checkpoint is due until a later entry is applied.
Test: `a_group_that_is_due_a_checkpoint_before_its_first_election_can_restart`.

## A kill and then a power cut lost entries that had been vouched for

*Simulation, seed 645, alone among about 1,500. Fixed by "Sync a full segment's tail on restart, if
the next was never begun".*

After a kill, the kernel still shows writes that were never synced, so a restart syncs the log's
last segment before trusting it. But the next segment is made ahead of time. A kill during the sync
that closes a segment left it looking finished, so the empty one after it counted as the last, and
the real tail was never synced. The replica then treated those entries as saved, and a later loss
of power took them. In this seed the replica noticed the hole and declared itself damaged while
another was being repaired, so the hub stopped for an operator. A hub of one could not have started.

Now a segment counts only once it holds its opening mark, which is written after that sync. The
simulation gained an episode for this shape: kill every replica, let them restart, cut the power.
With the fix taken out it fails 1 seed in 200, too rare to guard the fix, so the log has a direct test.

## A refusal turned into "the hub does not answer"

*Simulation, seed 5041 at commit 2e57983, alone among about 7,000. Fixed by "End the hold on an
early voucher before the caller's patience does".*

The client library holds an early voucher and tries it again. After a long outage, the caller's
patience could run out during that hold. The outcome was then *unknown*, blamed on a silent hub,
though the hub had been answering "early" for seconds. A caller that retried, as it should, sat
through a second hold, and got its answer 10.2 s after the last fault. We first took this for a
fault of the check, which counts the hold as waiting; but the caller did wait, and was misinformed.
Now the hold ends in time, with the refusal.
Test: `an_early_voucher_is_refused_and_not_unknown_when_an_outage_leaves_little_patience`.

## A handshake lost to a power cut was waited on for 8 s

*Simulation, seeds 209, 278, 308, 312, 316, 856 and 893 of about 1,400 at commit d39e9e1; none of
8,000 had shown it a few commits earlier. Fixed by "Give up a handshake that later ones have overtaken".*

To spare a busy replica, clients had just learned to wait on a handshake for as long as their other
connections heard from that replica. But a machine that loses power closes nothing. Once it was
back and answering others, the dead handshake looked merely slow, and its vouchers sat for up to
8 s after the hub was serving. Now signs of life stop counting once a later handshake is answered.

## A stranger could keep a hub's door shut

*Hostile review. Fixed by "Make silent callers give way at a hub's door".*

A replica lets 1,024 callers shake hands at once, and gave each 5 s. So bare TCP connections that
said nothing held every place: 3,500 of them delayed a provider's first receipt by 14.8 s, which in
a failover breaks the promise of 10. Memory was bounded, which was all that the tests had asked.
Now, when the porch is full, whoever has been on it longest makes way after 0.4 s.

## Good vouchers were shed while a hub caught up

*`failover` at its full rate, and both `overload` workloads, at b88d554. Changed by "Shed a held payer's vouchers only once it is two seconds behind".*

No answer was wrong, but links refused vouchers of payers who were not flooding. [fairness.md](../decisions/fairness.md#6-two-seconds-behind) has the runs; `failover` was not
run again. In the same run a frozen leader cost 6.1 s against an aim of 3. That is **open**, and we have not traced it.

## Four clusters stalled for 13 to 19 s at once (cause not proven)

*Independent check, seeds 17 to 20, run side by side. They were not run again.*

No answer was wrong, but the 10 s promise was broken. The likely cause is a benchmark that was
starving the machine's cores and disk in those same seconds, but [nothing measured the disk](../decisions/independent-check.md#what-it-found).
Later stalls were [traced to the check's own relays](../decisions/independent-check.md#the-check-repeated), which have since been moved.
That may have played a part here too; these four were not traced. No run recorded there since the move has waited over 5 s.

## A repaired replica still counted as damaged

*Simulation, seed 6866 at commit 70e90f4, alone among about 8,000. Fixed by "Remove the note of
lost data before serving".*

A replica that has lost data keeps a note of that on disk until it is repaired. It began to serve
first and removed the note a moment later. Killed in between, it came back whole but with the note.
When a second disk was then wiped, as an operator who had seen the first one serving might do, the
hub believed that a majority was damaged and waited for ever. Now the note goes before the gate opens.
Test: `a_replica_that_serves_no_longer_counts_as_damaged`.

## A leader that could not write the archive stayed on

*Suspected while reviewing the dispute tests, and shown by the independent check, seed 51. Fixed by "Let another lead when only the leader cannot write the archive".*

A leader gave way if it could not *read* the archive. One that could read but not write, as with a read-only mount or the
wrong credentials on one machine, kept the lead and posted nothing, beside two replicas that could have. The lease would run
out, and anyone could then freeze the hub. In the check its view of the archive is also empty, so a missed demand came first,
and the hub was frozen in block 44. Now 16 s of failed writes make it give way too; that took 20 s in all.
The check deals this fault in every run, and holds it until the leader has gone.

## Told elsewhere

| Bug | Found by | Where |
|---|---|---|
| Handshakes with a busy replica were abandoned and repeated, by the tens of thousands | 16,000 links under faults | [client-link.md](../decisions/client-link.md#frozen-or-busy) |
| Old news from an idle link vouched for a frozen replica | The same | [client-link.md](../decisions/client-link.md#frozen-or-busy) |
| Followers sent all their clients away at every election | The same | [client-link.md](../decisions/client-link.md#frozen-or-busy) |
| A link that gave up a handshake freed its turn for the next, so rationing did not ration | A test of 3,000 links, written for that rationing | [client-link.md](../decisions/client-link.md#the-limits-restored) |
| A returning replica's catching up filled the leader's network | Four hubs on separate machines | [returning.md](../decisions/returning.md) |
| A replica served for 0.4 s after a split, while far behind | A split on separate machines | [returning.md](../decisions/returning.md#serving-too-soon) |
| A paused node outlived a parent that was killed | A test on real processes | [local-clusters.md](../decisions/local-clusters.md) |

# Bugs that a hostile review found

Someone who had written none of it read the rules, both nodes, the replica, the client and the
AVX-512 verifier. Each test below failed before its fix. The review found no way to lose a receipt,
overdraw a deposit or stop a node from outside. What it found and left is in
[the known limits](../../docs/limitations.md). The hub's door, above, is also its find; after
that fix the same 3,500 sockets cost 1.1 s.

## With short epochs, nothing could ever be claimed

A replica kept the trees of its newest 256 roots. The default window of finality is 300 blocks, so
with an epoch under about 2.3 s every root was forgotten before it became final, and no claim or
withdrawal could get a proof. No check saw it, because local clusters shorten the window. Now every
root that is not yet final is kept.
Test: `the_newest_final_root_can_be_proven_even_with_a_root_in_every_block`.

## A follower that could not call its leader went on serving

Heartbeats come on the leader's connections, and commands go on the follower's. With only the
follower's cut, as by a firewall, it looked healthy, answered probes and receipted nothing. By the
link's rules each client would wait 8 s, leave, and come home to it again. Now it stops serving once the
leader has ignored its calls for 20 heartbeats.
Test: `a_follower_that_hears_the_leader_but_cannot_call_it_stops_serving`.

## A payer that knew the attempt id could pay one unit

A repeat gets its original statement whatever price it names, and `Provider` took its own attempt id
as proof of payment. `accept` draws ids at random, but `submit` takes the caller's, which might come
from a request's id. The payer could submit a step of 1 under that id first, and be served. Now `Paid`
also needs a step of the price. Test: `a_payer_that_knows_the_attempt_id_still_pays_the_price`.

## A stranger could stop all claims

`Provider` fetched its proofs anonymously, and anyone can hold all of a replica's anonymous places.
Now it says who it is when those are full.
Test: `strangers_who_take_every_anonymous_place_do_not_stop_a_claim`.

## A folder stayed locked after it was let go

A test failed once with "another node has it". The lock lasts while any copy of the handle is open, and
a program that another thread is just starting has a copy. Now it is unlocked, not merely closed.
Test: `a_folder_is_let_go_even_while_another_thread_starts_programs`.

## 194 bytes of checkpoint asked for 2 GiB

*Fuzzing.* The index of retries was sized by the horizon that a checkpoint states. Only a member, or a
wild setting, can bring that about. It is now at most 64 MiB. After that fix a run with
`METERLINE_FUZZ=200`, which is a million inputs for each kind of message and took 9 minutes, found nothing more.

## A mistyped name was attested

*Found by trying wrong settings by hand.* A hub replica that was restarted with the wrong `hub` or
`network.ledger` put that name in its root, attested it, and was told to empty its folder, which was
sound. Only a leader checked its name against the ledger. The same slip on a majority would have agreed
on a root that no ledger takes, and an attestation cannot be taken back. The name is now in the log, and a
replica that disagrees stops first, and says which setting to correct:
`a_group_restarted_under_a_wrong_name_stops_and_comes_to_no_harm`.

# Tests that were replaced

A changed fault test is checked by someone who did not change it: was the old one wrong, and is the
new one as strict?

| Test, and the change | Verdict |
|---|---|
| `a_leader_that_is_stopped_…` gained a deadline, before which no election can have been held | **Stricter.** Nothing was removed. With the handover taken out, it fails. |
| `how_long_a_replica_is_waited_for`: a busy replica from 2 s to 5, a stuck one from 5 s to 8 | **Weaker in time, and the old rows were not wrong:** the design changed, for a [measured reason](../decisions/client-link.md). A killed, frozen or cut-off replica takes neither path, so its 3 s stand. Each path is within 10 s alone, but not twice in a row. One lasting way into the 8 s path was real, and is the follower above. **Since undone:** the old limits and rows [are back](../decisions/client-link.md#the-limits-restored). |
| `a_stranger_cannot_read_a_pair_…` retries on `Denied::Again` | **The old one was wrong,** since a proof is lawfully put off during a seal. The retry was too wide: it had no end, and covered strangers. Now only a party that may ask retries, for a bounded time. |
| `every_receipt_survives_…_purged`: from 64 bytes a voucher to 32, with a short retry horizon | **Stricter.** The old bound counted the retry history as log. This is only the precondition; what must survive is unchanged. |
| The garbling hub sends 1,000 answers too many, not one | **The old one was wrong:** one more was a lawful answer to the next frame. The limits are the same. An excess of exactly one is not tried. |
| The simulation, up to "Remove the note of lost data before serving" | **Nothing was loosened.** Checks and faults were only added, and one constant renamed. |
| The independent model: a proof of absence in a claim is a `BadProof` | **As strict.** It still demands one exact outcome, no money moves either way, and the specification now says so. |
| The interoperation test of a payment that never arrived: a stock x402 client has signed for two prices | **As strict on money.** The hub must still charge exactly one. The old expectation went against R3, by which a signed voucher counts. |
| The independent check's relays moved to a process of their own | **The old one was wrong, and this is as strict.** It slowed every link between replicas whenever its clients were busy, which no fault had asked for ([how we know](../decisions/independent-check.md#the-check-repeated)). Limits, faults, load and checks are unchanged, and a cut holds before the fault goes on. |
| `a_hub_that_is_down_…` claims once without an archive, and once with | **Stricter.** The old assertion stands, and one was added. |
| `how_long_a_replica_is_waited_for` is back at 2 s and 5 s | **As strict as the original.** All seven rows of 5316963 are there with the same figures, and one more. The build's bound of 8 s went, and the table's exact 5 s is tighter. But since b79b254 that is when a link *begins* to leave a live replica, and it goes once another has welcomed it. New tests hold the whole move from a stuck one to 5.05 s, and 5.1 s for 3,000 links. None does so for the 2 s |
| The gate's leader kills bound each payment at 10 s, and two new cases kill the leader with payments known to be open. A lost answer's excess must be credit | **Stricter.** Every old assertion stands, and the old interoperation case runs as it was. This closes the three gaps below. It was read, not run |
| The simulation draws `archive_old_roots` in place of `archive_all_every`, and `lent_batch` | **Nothing was loosened.** The old setting is gone, and no check or fault changed. Each seed now plays another story |
| The benchmark reads the ledger back only once it has the claimants' last block | **The old one was wrong, and this is as strict.** It could read a replica that was a block behind. The audit is untouched, and to read later hides neither an unpaid claim nor one paid twice. All three alarms were shortfalls, as a stale read gives. In two the balances were [reported right](forty-hubs.md#what-carrying-out-the-guide-found); the third fits, but what was kept of it cannot prove it false |
| `the_audit_command_raises_…` shares a helper with a new test | **As strict.** Its assertions are the same |
| `exit_pays_…` has a second hub | **Stricter.** The faults, terms and amounts are the same. The statement must also show that hub's row of zeros, and two assertions on a deposit after the freeze were added |
| All tests, workloads, `check` and `.ci`, from a3e722b to 26b2bb5 (read, not run) | **No fault test was eased, and none dropped.** Old workloads and `.ci` are untouched. `check` runs every old step, and skips only the three tests of seeds that it has just run. The independent check excuses a hub only if it is meant to be lost, and a refused retry only if the hub is truly frozen. Two tests that deal no fault changed with their design: the rows for a link's pace, and the archive's, which now lists three accounts and not six |

**Lending a batch to a checker thread** was read too, and no bug found. Batches are proposed in the order in which they were cut,
whichever is checked first, and only `Batch::check` makes their commands. When a lane breaks, what was lent is dropped and its clients
are sent away. No test aims at this order. The simulation lends small batches only in its dead-hub story, on nodes that draw 4 cores.

## The gate's fault tests, read by someone who did not write them

*No bug found, and nothing loosened.*

One expectation in `test_a_payment_that_never_arrived_costs_nothing` was changed before it first
passed: under a stock x402 client the wallet counts two prices as signed, though one was charged.
That is sound. A signed voucher stays spendable (R3), the hub's charge is still asserted exactly,
and the two figures must agree after the next call. It did not count the upstream's work; now it does.

The leader-kill tests compare every token and every unit of money exactly. What they do not show:

- They bound the pause only by the limit for a hang, so "a short pause" rests on the hub's own checks.
- In the interop one, the streams may already be idle when the leader dies. Only the Rust one, with
  twelve paced streams and three kills, makes a payment in flight likely, and neither asserts it.
- A stream that loses an answer may be charged 1,000 to 1,100 for 950 tokens. That the excess is
  credit is asserted in the Rust tests, and not through the SDKs.

All three are closed since, by adding to the tests; they found no bug. Every payment across a kill must end within
the 10 s of [the guarantees](../../docs/guarantees.md). Both suites have a second case, in which the followers are
paused until the gate's own metrics show a payment of every stream undecided, and only then is the leader killed.
And the stream that lost an answer now accounts for its credit, to the unit, through each SDK.

**An exit took a dead hub for a live one.** `exit_pays_a_provider_and_a_payer_exactly_and_only_once` failed under load with
"hub 0 is posting roots". The hub's last root was still on its way to a block when the exit began. A hub has at most one root
on its way, so now only a second counts as a sign of life.

**A node that restarted at once could find its folder taken.** `what_dev_suggests_works_and_its_nodes_die_with_it` failed so
under load, when the old process had already left the list of processes. Our reading is that the system had not yet closed
its files. A node now waits 2 s for the lock.

## The dispute and exit tests, read by someone who did not write them

Eight bugs were planted in a scratch build, one at a time, and the tests that looked likely to catch each were run.
A dash means that it was not tried. The last column is [the independent check](../decisions/independent-check.md#hubs-that-end).

| Planted | `settlement`'s rules | On real processes | Independent |
|---|---|---|---|
| A presented receipt ignores the frozen leaf | caught by 3 | caught by all 3 exits | caught |
| A refund ignores presented receipts | caught by 3 | caught by 2 of the 3 | caught |
| A hub is frozen at a pending root | caught by 3 | caught by `each_lie_…`, `the_watcher_…` | caught |
| `Fell` takes its roots in either order | caught by 1 | caught by `demands_slander_…` | caught |
| A demand holds no root back | caught by 3 | **missed** by `each_lie_…` | caught |
| The lease never ends | – | **missed** by `everyone_is_paid_exactly_…` | caught |
| A root is posted unarchived | – | caught by `no_root_is_posted_…` | caught |
| A leader without the ledger stays on | – | – | caught |

| Test | Verdict |
|---|---|
| `exit_pays_…`, `with_no_archive_…`, `the_watcher_…` | **Sound.** Exact amounts, and the first repeats its exit. In `with_no_archive_…` the pool runs dry at just the right refund, which hides one that is too large |
| `everyone_is_paid_exactly_when_a_hub_is_destroyed_…` | **Sound on money,** and it asserts that the top-up and receipts were unsealed. Its hub comes back with the ledger in reach, so it tests the freeze and not the lease |
| `each_lie_freezes_its_hub_before_it_is_final_…` | **Sound on causes, but "before it is final" cannot fail:** its window is 10 minutes, and its patience 2. The rules' tests cover that. Its liar never answers a listing, so the rows for a payer show that the payer demands one, and not that a false one is refused; `a_listing_must_show_…` does |
| `demands_slander_a_flood_and_a_failover_…` | **Sound on slander and the failover.** It dropped the flood's results, and left out `ProviderFell`; both are now in. The flood lasts 3 blocks and a deadline 15 or more, so it would pass with no lane for answers. `only_a_dispute_that_would_work_…` caught answers that were put in another lane |
| `no_root_is_posted_…`, `a_receipt_is_proven_from_the_archive_…` | **Sound.** The first has one replica, which is why it missed [the leader that could not write](#a-leader-that-could-not-write-the-archive-stayed-on) |
| The simulation's dead hub | **Sound on payouts:** it caught the first two bugs above. It does not recompute roots, and takes a frozen leaf on trust up to what was signed. It sends no challenge, and its ghost can reach the ledger |
| `every_small_history_keeps_the_promises` | **Sound,** and it shows that each kind of watching is needed. It offers roots only in their true order, and so missed the fourth bug |

## An auditor challenged one root twice

*`the_audit_command_raises_the_dispute_by_itself_…`, once, on a busy machine. Fixed by "Challenge a root only once".*

The hub was frozen, but for a leaf that fell, where the test expects a misstated deposit. Both were true. Roots are
audited at the same time, and by our reading the lying one ended first and was challenged; then the root before it ended,
was compared with it, and sent a second challenge, which reached the block first. Now a root that has been challenged is
not challenged again. The test is unchanged.

## Four holes in the ledger's rules, found by reading them as an attacker

*Each has a test that fails without its fix. [disputes.md](../decisions/disputes.md#a-second-reading) has the options.*

- **A liar could empty its pool with every watcher content.** It withholds its archive, so the auditor demands the pages of
  all the providers there are. It hides earnings under a number that nobody has yet, moves them to another in each root,
  and later registers those providers and claims each time. Now a root pays no provider that is newer than its `seen`.
- **The same with accounts:** a hidden leaf that has released everything, and counts for nothing in the sum. The liar opens that
  account later, spends its deposit, and withdraws it too. Now a root releases at most what it had seen deposited.
- **A free flood could outlast a window.** Copies of one good demand or receipt fill the lane for disputes. That could keep an auditor
  out until a lie was final, or a provider until its payer was refunded. It was known, and filed as a nuisance. Now the window waits.
- **One query stopped a replica of the ledger:** `Told` as of block 2^64 - 1 overflowed, and needs no key. The fuzzer draws that number, but in its
  usual cases had not paired it with a hub that has accounts.

## Three ways in which the gate's sums were wrong, found by reading

*Each has a test in `crates/cli/tests/gate/endings.rs` that fails without its fix. [paying-over-http.md](../decisions/paying-over-http.md#a-refusal-that-is-not-the-last-word) has the options.*

- A copy of a voucher that landed after its resend was refused bought neither work nor credit.
- A payer that broke its own request's body, once it had read the answer, got the price back as credit.
- An answer that a stopping gate cut off was charged for.

## Three more in disputes, found while closing the known limits

*By reading. [archive.md](../decisions/archive.md#a-stranger-picks-the-shape) and [disputes.md](../decisions/disputes.md#grace-had-no-price) have the options.*

- **A million providers could freeze an honest hub,** as a million accounts could. Finding a listing held all of its rows, and searched every run for every wanted account.
- **Grace opened closed windows again,** so an old root that was still held could be demanded of, and held, without end.
- **A liar could keep an auditor from reading the answers,** by making its demands first and keeping the ordinary lane full. This one has no test.

## A review of grace, the gate, the link and the verifier

*By a reader who wrote none of it, of `80a62b0..2563492`: the ledger's lanes, grace and `root_gap`; answers from one branch; the gate's doubts and the lobby; batches in flight, windows and pace; the AVX2 assembly; and every test that changed.*

- **Grace could still be had for nothing.** Challenges ran before demands. So a liar could fill the lane with demands on a hub of its own, and freeze that hub in the same block: all 512 failed unpaid, and any other hub got its grace.
  It could win the bond back by an invented shortfall. Demands now run first (`a_liar_cannot_save_those_fees_by_freezing_its_own_hub_in_the_same_block`, in which no fee was burned before).
- **The assembly promised to preserve flags,** and Rust counts the one for an inexact result among them. The promise is gone. The crate's machine code is the same, line for line, so no test can tell.
- **A long flood could freeze a busy, honest hub.** While grace lasts every new root stays open to demands, but deadlines allowed for a walk of 36 epochs. By arithmetic, an archive of 45 MB/s was too slow within an hour, at a price of 288.
  A cap on grace would let a lie be bought, so deadlines now stretch with it. To multiply the whole allowance would not do: a demand made just after grace would count the slow pages before it as quick ones. So each page is owed at its own stretch.
  The price is that a liar can [put off its own freeze](../../docs/limitations.md) for far longer. That costs its parties time, where the other cost an honest hub its bond.

No wrong charge, lost wake-up or overtaken voucher was found, and no replaced test is weaker. But the simulation and the independent checker run with `root_gap` 0. With a gap of 2 wherever the lease allows it,
60 seeds passed once. The wider gap while a demand holds a root has met no fault.

## A payer could have its work and its money back

*`a_payer_cannot_get_its_money_back_by_making_the_api_break_off`, which failed in four ways. Fixed by `710b02b`, which also charged honest payers for the API's crashes.*

Now three ways are closed everywhere, and the fourth only on a route that is `earned_at_first_byte`: see [paying-over-http.md](../decisions/paying-over-http.md#who-broke-the-answer).
The test became `an_answer_that_the_api_breaks_off_is_credit_unless_the_payer_is_to_blame`. It demands all five of its old outcomes of such a route, and has three honest rows more.
Two rows were made exact, since the outcome now turns on it: the late bad row is sent after the first work and not the first header, and the request sent all at once has a `content-length`.

Meanwhile `two_gates_that_share_nothing_serve_each_payment_once` failed once, in the tests' own agent. One `meterline_early` can make an agent take for lost a step whose answer is still to come,
and this one panicked when that came. Both SDKs allow for it. Now the tests' agent and the sketch in x402.md do too. The test itself is unchanged.

### A review of those tests, by someone who did not write them

**The broken-answer test is accepted.** Every test of `ae66973` is still there with its assertions, and none of them broke off a request's answer for an honest payer.
So the new one is stricter. Against `710b02b` it gives up one outcome by default, which is the stated limit. Five wrong rules were planted in the gate:

| A broken answer is | Caught by the older tests of endings and of a failed request | By the new one |
|---|---|---|
| never credit | no | yes |
| never credit once its body has begun | no | yes |
| always credit | yes | yes |
| charged only for being left unread | yes | yes |
| never charged for being left unread | no | yes |

**But the promise is narrower than at `ae66973`, and than three pages said.** Then every honest payer had credit. The test's honest answers are at most four bytes, so we tried
larger ones, once each, with a release build on a busy machine. The API sent all of it and then crashed:

| Answer | Read at | Counted as unread | The honest payer has |
|---|---|---|---|
| 1 MB | full speed on loopback, or 100 Mbit/s | 1 to 3 ms | credit |
| 10 MB | full speed | 21 and 29 ms | credit |
| 10 MB | 100 Mbit/s | 339 ms | **no credit** |
| 50 MB | 1 Gbit/s | 272 ms | **no credit** |
| 100 MB | full speed | 100 and 347 ms | **no credit** |

The gate counts all the time from one piece until it is asked for the next, so its own writing too. It costs one price, and breaks none of the five promises or R1 to R16.
A sentence in each of guarantees.md, providers.md and x402.md gave no such exception, and now does. No test shows that the waits are added up.

**The tests' agent was wrong, and not the gate.** We logged its answers in 48 runs, and twice met the state in which it used to panic. In one, the hub stood at 420 and truly called 430 to 440 early.
The agent took 420 to 430 for lost, as x402.md tells it to, and signed it again. One copy was served and the other was a replay: two answers, for a step that it had listed once.
Every answer of the gates was true. The test's assertions are unchanged, and still demand exactly 46 calls and 46 prices. 47 runs passed. Our own limit of 30 s
ended the other after its last answer, while it waited for its root and claim; the test allows 120 s for each, and the rest took 15 to 26 s in all.

**The new words about `Again` are true of the code,** and closer to R3 than the old. No rule promises an order across it, and the independent check of order is unchanged.

## The check of order excused too much

*Simulation at `ae66973` with the excuse taken out: 10 of seeds 0 to 599 failed in the usual story, and 10 in the busy one. No fault of the system.*

`overtaken` excused any submission that was sent twice, for a reason that we had inferred and not traced. This is busy seed 2, for one pair:

| ms | |
|---|---|
| 9,560 | The link sends total 341, and then a forgery for 335, both for the second time |
| 10,050 | The hub's lease runs out |
| 10,250 | The hub decides both, in order: 341 is accepted, and 335 refused. With no lease it may give no receipt (R14), so it says `Again` for 341 |
| 10,260 | The link delivers the refusal, and sends 341 again |
| 12,160 | With a new lease, 341 gets its original receipt: after the later one's outcome |

All 20 were traced, and are alike: a receipt withheld for want of a lease, and passed by a refusal. The hub decided in the order sent, so
the check was wrong to demand that order of the outcomes. But a lost connection was the cause in none, and the excuse covered those too.
Now a submission may be passed only by one that was answered `Again` fewer times, which the link counts. Those seeds all pass, as do 100 of the dead hub.

| Bug planted in the link | Of 48 seeds, caught with the old excuse | With the new |
|---|---|---|
| After a lost connection, it sends again newest first (now in `bugs.toml`) | **0** | 35 |
| It does so with those that were answered `Again` | **0** | 2 |

The trace also showed [protocol.md](../../docs/protocol.md#submitting) to be wrong: it said that `Again` means "nothing was decided", and here the payer had been charged.
Our link already took it as unknown. In busy seed 403, whose `retry_horizon` is 2, four such vouchers ended as `Superseded`, which is that horizon's known limit.

A replica also says `Again` for an account so new that it had no key for it. By our reading a later voucher can then really be decided first,
and be refused as early or supersede the other. That cause was in none of the 20.

**That breaks no promise about money.** Such an `Again` changes no state, and the copy sent after it is decided by the usual rules. With prices, the later voucher is `Early`, and each then buys its own step.
With none, the later one's receipt covers both steps, and the other is truly `Superseded`. `a_voucher_that_is_passed_for_want_of_its_key_is_paid_for_once` shows both. One round is enough, since a replica
has the key once it has applied the entry that said `Again`. Only the wording was wrong: protocol.md promised the order sent with no exception, and now names this one.

### A review of the new check, by someone who did not write it

- **It is at least as strict.** The old one fired for a late submission that was never sent twice. Such a one was never put off, so the new one fires too. It also fires after a lost connection, and for a
  second delivery. The planted reversal was caught in 35 of 48 seeds again, and those seeds are clean without it.
- **It raises no false alarm.** Whenever a later one is put off, an earlier one that is still open was put off just before. So one that is rightly passed has the higher count.
- **Its excuse is a little wider than the traced cause,** in two ways. It covers every `Again`, and a receipt that passes as well as a refusal. That is right: a link cannot tell why it was put off, and the protocol allows both.
  And it compares counts, not rounds. One that was put off stays excused against any that was not yet sent then, though a link must never send those past it. The old check excused that too.
- We planted that bug: those put off go behind the rest of the window. It was not caught in 48 seeds of the usual story or 24 of the busy one. But those ended with the same tallies as without it, so it seems
  never to have taken effect. That rule of the link's `Window` is thus beyond this check, and rests on reading.

Accepted, with that gap.

## A demand's hold on the distance between roots ended a block early

*The independent check, `run --floods` with seed 8370061 at `461bc6a`: `each_transaction_does_what_the_rules_say`. Fixed by `8283f06`.*

The last demand was answered in block 72, with `finality` 3, so it held its root to the end of block 75. The hub's root 26 was in block 74, and the next was due four blocks later.
The ledger took it in block 75. `hold_from` asked the question that finality asks after a block's last transaction, `now < until`, but `PostRoot` asks it during the block.
A hub could thus get one root in early as a hold ran out. No payout, deadline or block of finality was wrong. It shows only if a root is offered in just that block, and no other test did that.
Now `the_wide_gap_lasts_through_the_last_block_of_a_hold` does, and the blocks on either side. The independent check is unchanged.

## A port that a test had let go was still taken

*`./check`, once: `each_side_learns_the_others_key_and_an_impostor_is_refused` could not listen. The fault was the test's.*

It found a free port by listening on one and dropping it. Another test in the same process starts programs, and a child holds a copy of every socket until its `exec`.
Beside that test it failed 16 times in 3,000, and alone never. Now it holds the port without listening (`host::reserve`), and passed 3,000 times beside the other. Its assertions are the same.
`Plan::local` probed ports in the same way, and the ledger's tests and the S3 server let go of ports that an outgoing connection could take. None of those was seen to fail; all are changed.

## Changed tests that only their authors had seen

Someone who wrote none of these read each change beside what it replaced.

| Change | Verdict |
|---|---|
| The simulated provider's backoff (fa1da8c) | **Stricter.** The wait counts against the voucher's deadline, and a retry after a backlog no longer excuses it as resent |
| The lobby's hold (492ba0a) | **Stricter:** 3 s to within 1 ms, where up to 3.9 s passed before |
| An unreadable file's repair (037bfb8) | **As strict.** It expects each repair's own number, and a test was added |
| A priced voucher's hold in the simulation (ed8d8a1) | **Stricter.** Only a voucher that can have been early gets the extra time |
| A validator's forged checkpoint and forged changes (1511cb7) | **Added.** Each demands exactly one refill, so a forgery that goes unnoticed fails |
| Strangers who take every place (6d95e6d) | **Was weaker,** since nothing showed that the cap held. c39cba4 restored that |
| The unit tests of the hub's door and the validator's slots, moved to the listener | **As strict** for descriptors and for silent floods. The cap on one party's connections went with its rule, and eviction of the largest caller has a table |
| The ledger's test of hostile connections | **As strict.** Only a setting's name and the version changed |
| The listener's honest providers connected before they paid (265bbab) | **Was weaker,** since it hid a reordering. c39cba4 fixed the client and took it back |
| The independent check excuses a later voucher's effect if a relay says `resent` (dae9aab) | **As strict for hubs,** which may now never say so. For relays it trusts the flag: one that always set it would escape that rule |
| Its eavesdropper has its own connection to a relay (365ed05) | **As strict.** On a shared one, other links' true delegations made its vouchers legitimate |
