# What a small provider's exchange costs

## The problem

On `market.toml` the generator took 12 µs a receipt and the relays 6.5. A flat trial had taken 4 and 2.8, so we set out to halve both with arrays, fixed records and no allocation. **We got 5 to 10%.**

All figures are from a virtual Xeon with AVX-512 at a load average of 70 to 450, with one slice of `market.toml` on four shared cores: 3,000 senders on one generator thread, one relay thread, and a hub of one replica.
The generator was often 100 ms late, so the waits say little. Nothing here ran at full size.

## Where the time goes

**The unit is the exchange, a datagram each way, and not the voucher.** With even providers each voucher is an exchange of its own.

| µs | User | Kernel |
|---|---|---|
| An exchange at the relay | 7.1 | 5.9 |
| An exchange at the generator | 11.3 | 7.1 |
| A voucher in large frames, mostly refused, at the relay | 1.7 | 1.1 |
| The same at the generator | 3.1 | 1.3 |

The last two rows still hold the exchanges of a crowd that sent a seventh of the vouchers.

- **The kernel's 13 µs are the floor while each sender has a socket and packets of its own.** The relay already moves 32 datagrams in a call. Nearly a quarter of its kernel time is finding, filling and waking the sender's socket, which is another machine's work outside a benchmark.
- User space has no function above a tenth. Most samples sit on a cache miss, or on a lock or a copy that waits behind one.
- The trial's figures were at twice the rate from the same senders, where vouchers share more frames, and its generator had one socket for each thread. With a socket for each sender it took 6.7 and 3.8. So the headroom was nearer a third than a half.
- By the pace's rule, a million vouchers a second are about 330,000 exchanges. Three quarters of those are from senders under 125 a second, whom no tolerable gap can batch.

## What was kept

The changes were built together, so each one's gain is the fall of its own functions from one profile to another, which differ by about a tenth in noise. Both were starved, with about a third of an exchange for each receipt.

| Change | Relay, ns a receipt | Generator |
|---|---|---|
| A datagram key holds its cipher's state, which is then prefetched, for the one direction that is needed | 560 to 380 | 455 to about 300 |
| `Submission` and `Step` are coded as fixed records, and a frame is encoded from the window | 210 to 120 | not separable |
| A proof is cut without branches, and a link's newest receipt reuses the memory of the last | 106 to 73 | 68 to 38 |
| Timeouts that come in order skip the heap. The unacknowledged bytes keep a small buffer, which is prefetched | not timed alone | not timed alone |

The first needs the library's C interface, since its safe wrapper hides the state behind a pointer. A test compares the bytes with rustls's at every length.

All of them together, with the new verifier and receipts hashed in lanes, against the start. Each pair ran side by side, in µs a receipt:

| Traffic | Relay before | After | Generator before | After |
|---|---|---|---|---|
| Even providers, 24,000 a second | 13.1, 15.4, 13.4 | 13.0, 12.1, 12.5 | 18.6, 19.9, 18.7 | 17.7, 17.0, 17.0 |
| Skewed, 47,000 | 6.1, 8.1, 7.2 | 5.7, 7.4, 6.8 | 8.5, 11.0, 10.1 | 7.7, 10.4, 9.6 |

User time over kernel time, which noise moves less, fell by 12 to 19% at the relay and by 9 to 16% at the generator.
**All of the generator's gain is in the library,** so a `Provider` has it too.

The generator's only change of its own is how it shares senders among threads. The old curve charged a sender of 1,000 a second for a frame with each voucher.
By the costs above, the fullest of 14 threads goes from 0.67 of a core to 0.58 at a million a second, where the mean is 0.55. That is computed, and was not measured.

## What was not kept

**[An allocator that hands a thread the block it freed last](../trials/recent-blocks-first.patch).** Three quarters of the time in mimalloc's fast path was one miss, on the free list, and we expected 5% of every node.
The samples moved to whatever next touched memory. With the cache on and off in one build, user over kernel time was 1.09, 1.14, 1.23 against 1.09, 1.23, 1.12 at the relay, and 1.31, 1.31, 1.32 against 1.42, 1.39, 1.50 at the generator.
That is nothing for the product, so the remaining few allocations of an exchange were left too. It was not tried on a hub at full rate or on a gateway.

**A relay's rounds of 1 ms, for 2, are not free.** Each round is a frame to the hub, and so a group to sign and to check twice.

| Even providers, 24,000 a second | p50 ms | Relay µs | Hub | Generator |
|---|---|---|---|---|
| 2 ms | 9.7, 12.1, 12.2 | 11.4, 12.4, 11.9 | 19.5, 19.1, 18.8 | 16.5, 17.5, 17.3 |
| 1 ms | 8.5, 10.5, 10.2 | 12.4, 13.2, 13.0 | 21.2, 21.1, 21.5 | 16.5, 17.7, 17.4 |

So 1.6 ms costs 0.07 of a core for each relay thread, or nearly a core with twelve. The slice's thread has six links where a full-size one has one, so that may be too much. It is worth trying where cores are idle and the wait is the limit.

## Traffic that nobody had tuned to

One run each, at 32,000 vouchers a second, in µs for each voucher sent. None had a violation or left a voucher unserved.

| | Relay | Generator | Hub |
|---|---|---|---|
| As in `market.toml` | 8.4 | 12.3 | 15.3 |
| **Even payers and providers** | **11.4** | **16.2** | 15.2 |
| Stop-and-wait | 8.3 | 12.8 | 14.6 |
| Ten times the rate for 0.1 s in every 2 | 6.7 | 9.8 | 11.8 |
| Seven in ten refused as over the limit | 7.6 | 12.1 | 14.9 |
| Half replayed, lowered or forged | 7.9 | 12.1 | 15.3 |
| 150,000 even payers, about three vouchers in ten being a key's first (a later build, beside 8.8, 12.8 and 16.3 for the first row) | 8.6 | 12.4 | **23.0** |

For relays and links only the number of packets matters, and even providers send the most. The changes above are all aimed at that. Several hubs with watchers were not timed.

## What stands in the way

| Untried | Its most, by the profile |
|---|---|
| `io_uring` for the generator's sockets, in place of `epoll`, Tokio's readiness and a call for each socket | An eighth of the generator, and nothing for the product |
| Hashing the Merkle paths of sixteen links side by side | 4% of the generator |
| Reading the hub's answers every millisecond, while frames still leave every two | 0.5 ms, for little CPU |
| A longer gap between a sender's frames | Doubling it saves a sixth of the exchanges, and adds up to 8 ms to the slowest waits |
