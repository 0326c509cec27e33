# Checking every answer without keeping every answer

**The problem.** A ten-minute run has 300 million answers over as many as 50 million pairs. A log of
them, checked afterwards, would be some 12 GB, written on the cores and the disk being measured.
Checking a sample would miss the one receipt that a failover loses.

**What was chosen.** A pair lives on one connection, so on one thread, which keeps 32 bytes for it:
its newest statement. Each answer is judged against that at once. When a pair first rises in a new
epoch, its last total of the old one is put aside. That is all that a root depends on, so after the run
every root is rebuilt, both trees, and compared by hash. Memory grows with pairs times the epochs they
were paid in, and not with vouchers.

**Rules look at what a voucher says, not at why it was sent.** The obvious rule, "a replay never
gets a new receipt", is false: the replay of a voucher that was refused as over the limit is rightly
accepted after a top-up. So the checker knows only whether a voucher is forged.

**"Never refused when it fits" spans threads,** since a payer's pairs are on many connections. A
shared counter for each payer would be contended exactly for the payer that matters, and would still
race with vouchers in flight. A refusal states what is left, which makes four rules possible that
need no sharing and no slack for concurrency:

1. The voucher does not fit into what the refusal says is left.
2. A payer whose deposit covers all it will ever sign, and that has not asked to withdraw, is never refused.
3. What a thread sends after a refusal, and gets receipts for, fits into what was left, unless a top-up
   may have landed in between.
4. After the run: what was left is never less than what is left in the end.

Rule 4 alone was the first idea. It misses a hub that says "nothing left" in the middle of a run and
later carries on, because in the end nothing is left indeed. Rules 2 and 3 catch that. What can still pass:
one understated refusal, shortly before the deposit really runs out, on a thread that gets no later receipt.

**Gaps.** A retry can bring an old statement late, and after an outage longer than the hub's memory
of retries it is refused as superseded although it was paid (R4). So a gap in a chain is held open, and
is a violation at the end unless it ends at such a voucher. The epochs that an open gap spans cannot be
recomputed; they are passed over, and `roots_recomputed` shows it.

**Throughput counts receipts by when they arrive,** and waits by when they were planned. Counting both
by plan would credit an overloaded hub with all that it drained after the end.

**An outage ends at the last bad tenth of a second, not at the first good one,** so a relapse counts.
The last second before the next fault is left to that fault, whose victims were planned in it.
