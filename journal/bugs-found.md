# Bugs that the fault checks found

A seed repeats only at the commit where it failed, which is the parent of the fix.

## A checkpoint of nothing, which then stopped every restart

*Simulation, seeds 42 and 49 of the first 100. Fixed by "Save no checkpoint before the members are applied".*

A replica's progress is an index that starts at 0, so "nothing applied" looked like "the founding
entry applied". With a small checkpoint floor, a new replica saved a checkpoint before Raft knew the
members, and could pass it on to a follower. The next start refused the folder: "a different number
of members". The default floor hides it. Now no checkpoint is due until a later entry is applied.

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

## Four clusters stalled for 13 to 19 s at once (open)

*Independent check, seeds 17 to 20, run side by side. Nothing was changed.*

No answer was wrong, but the 10 s promise was broken. The likely cause is a benchmark that was
starving the machine's cores and disk in those same seconds. See [independent-check.md](independent-check.md).

## A repaired replica still counted as damaged

*Simulation, seed 6866 at commit 70e90f4, alone among about 8,000. Fixed by "Remove the note of
lost data before serving".*

A replica that has lost data keeps a note of that on disk until it is repaired. It began to serve
first and removed the note a moment later. Killed in between, it came back whole but with the note.
When a second disk was then wiped, as an operator who had seen the first one serving might do, the
hub believed that a majority was damaged and waited for ever. Now the note goes before the gate opens.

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
