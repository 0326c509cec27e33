# An outage of a whole hub that outlasts a sender's queue turns vouchers away

State: open
Symptom: If a whole hub is down for longer than a provider's queue can hold, further vouchers are turned away unsent. They may be submitted again.
Found by: a search of the project's own records

No answer is wrong and no money is lost: the link returns such a voucher at once as never sent, and it may be submitted again.

**How it showed.** After a power cut on all three replicas at 50 million pairs, the outage was 17.1 s, and 67,040 vouchers were never served.

**The cause.** A link's queue is bounded. The benchmark gives a busy sender room for 12 s of its traffic, and a `Provider` has room for about a million vouchers.
`workloads/faults/long-blackout.toml` keeps a hub down for 14 s. Its backlog stopped at 12 s of traffic, and all 15,867 unserved vouchers had been turned away by the link. Some of them came after the replicas were back, but before the queue had room.
The run at 50 million pairs was not repeated, so that its vouchers went the same way is an inference.

**What is promised.** [The 10 s](../../../docs/guarantees.md#a-failover-or-a-split-costs-at-most-10-seconds) need a majority of replicas that run. Both runs had none for over 10 s, so the vouchers that were turned away during the outage break no promise. Those that were turned away after it found a queue that was still full.

No bound on a queue outlasts every outage, and a larger one in the benchmark would only hide this. What is left to try is a faster restart of a whole hub, in which [replay is the larger half](../../decisions/backlog-after-a-blackout.md#a-blackout).

`backlog.toml` is at this edge: 8 s without power and a restart of 3.4 to 4.9 s about fill a queue, and [some runs turn vouchers away](caught-up-links-slow-a-backlog.md#every-run).
To make callers wait would move the queue into their memory, with no bound. To keep only a pair's newest voucher would refuse the others, since each priced voucher is its own step.

**The tests.** `a_loss_of_power_that_outlasts_a_senders_queue` is expected to fail. `an_outage_that_outlasts_the_queue_costs_only_what_was_never_sent` bounds the harm.
