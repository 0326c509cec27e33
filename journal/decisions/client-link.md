# The link to a hub: when to leave a replica

**The problem.** One piece of code carries vouchers both for a provider with one connection and for
the benchmark with 16,000. It must leave a frozen replica within about a second. It must not leave
a busy one, because every departure is a TLS handshake, paid for by a hub that is short of time already.

## The shape

A link is a window (no socket, no clock), a watch (likewise), and one task. Submissions go into a
locked queue and outcomes come out through a sink, with the caller's token. A channel, a oneshot
and a timeout for each voucher would have been simpler; we did not build that to compare. `Provider`
adds them on top, for callers who want a future. The link's one timer ticks only while answers are due.

Statements are rebuilt from what was sent, so a receipt for anything else cannot verify. A group's
signature is checked once for all connections. The cache holds the signature as well as the message:
otherwise a replica could pass a known group with a junk signature, and we would hand out a receipt
that verifies nowhere else.

Only silence counts against a replica. A refused connection or a goodbye costs a millisecond, and
during an election every live replica may say goodbye. Had those counted too, the frozen one would
have looked as good as any.

## Frozen or busy

One connection cannot tell. So links to a hub share a *pulse* for each replica, which rises when any
of them hears from it. A quiet link probes after 0.2 s, leaves after 0.8 s if the pulse stands still
too, and otherwise holds on for 5 s. Time is counted in ticks that the link lived through, so a
client that was itself paused blames nobody.

We tried it with 16,000 links and 30,000 vouchers a second, pausing the leader, killing the next, and
resetting every connection. A third of the links, about 5,300, have good cause to leave for silence.
The machine had 32 cores and a load average of 80 to 190, which makes the times worthless and the
test a hard one. One run each:

| | Left for silence | Failed connections of any kind | Frozen replica left after |
|---|---|---|---|
| Handshakes abandoned after 1, 2, 4 s; a busy replica left after 2 s | 51,208 | 102,414 | not looked at |
| Handshakes wait while the pulse moves, 256 at a time; 5 s | 5,202 | 71,640 | about 2.7 s |
| And news from before a wait is dropped | 5,491 | 61,883 | about 1 s |

**Two wrong guesses.** We gave the benefit of the pulse to established connections and not to
handshakes. But a handshake that is abandoned has cost the hub all its work, and comes straight back.
And we took a shared pulse for harmless. The likeliest cause of the 2.7 s: a probe's reply could reach
a link that had gone idle, which reported it as news at its next voucher, seconds later. Among
thousands of links, some did so all through the freeze. Both cases are now in `crates/client/tests/link`.

**Not shown.** In those three runs 99% of vouchers did not flow again within 3 s: the best took 4.3 s
and the last 23 s, with the starved hub behind before the first fault. With 2,000 links and 4,000
vouchers a second, at a load of 70, the longest outage was 0.8 s, before and after the changes. The
logs also showed both followers sending all their clients away at each election, which is for the
replicas to mend.

A link that was driven away looks at its first replica again every 10 to 20 s, and moves back once all
it has sent is answered. Otherwise each fault would leave the load more uneven for good.

## Parallel calls through instances that share nothing (R5)

A priced voucher that overtakes its predecessor is refused as early, with the pair's total. The client
holds it and tries again. A fixed pause would keep a shuffled burst shuffled, and each round would let
only one or two through. So a voucher first waited for each step by which it was ahead, which sorts the
burst without any talk between instances. [Now](agent-sdks.md#a-chain-need-not-wait-for-commits) each instance sends its own in order, on every tick. One is given up only when the total has stood still for 3 s.

## The limits, restored

Waiting 5 s on a busy replica and 8 on a stuck one stopped the storm by giving up time that had been promised. The limits are 2 and 5 s
again. What changed is what leaving means, while the replica has a pulse:

- The link **keeps its connection** until another is welcomed. An answer meanwhile calls the move off, and the replica is not shunned.
- Such handshakes go **16 at a time** to each replica. A prompt one takes 1,000 links within 0.1 s of the limit, in the test. A hub that is
  short of time gets only as many as it finishes, so the rate needs no setting.

We did not build TLS resumption. It would make each handshake cheaper, but not fewer.

**A wrong guess.** At first a link that called off its move gave up its turn at once. As late answers came in, each next in line dialled and
then gave up too: all 3,000 links of the test, where it allows 400. Now a handshake keeps its turn to the end.

The ration is a client's own. Thousands of separate clients get only the first rule.

`workloads/faults/throng.toml` has 16,000 links, of which about 5,300 have cause to leave the frozen leader. Every run is here; an outage is
in seconds, and 0 means that 99% of vouchers never waited over a second.

| Machine | Left a silent or slow replica | Leader frozen | Killed | Cut off | All connections reset for 1 s |
|---|---|---|---|---|---|
| **Zen 3, to itself** | 5,199 | **0** | **0** | **0** | 1.5 |
| Zen 5, load average 100, before the wrong guess was mended | 5,222 | 1.9 | 1.6 | 0 | 5.3 |
| Zen 5, just after its host was seen to take 13 to 20 of 32 cores | 5,130 | 5.4 | 4.6 | 0.4 | 2.7 |
| Zen 5, its host taking up to 20 cores | about 5,110 | 2.1 | 4.1 | 12.2 | 21.2 |

There was no storm in any, against 51,208 departures under the same limits before. A starved machine still misses 3 s, and once 10.
