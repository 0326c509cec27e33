# One state machine for the link, and one loop for thousands of links

## The problem

On `market.toml` the generator took 24 µs a receipt, nearly half of a 32-core machine, and two thirds of that was in user space. On `hot-hub.toml` it was full at 1.55 million
a second, so it hid the hub's own limit. The reasoned floors were 2 µs of user space for a quiet sender's voucher, and 1 µs in large frames, both on a Zen 5.

No function had over 5% of the profile. A voucher passed a call's future and its timeout, the link's task and its four timers, and the task of the relay's connection. Each had
buffers of its own, and with 40,000 senders all of them were cold. A lean copy of the link in the benchmark would have measured code that nobody uses.

## The design

- `link::machine` decides everything. Replies and the time go in. Frames, one deadline and a few wishes for other connections come out.
- `link::driver` connects that to a `Stream`. It is told why it runs, so a submission touches neither the reading side nor the searches.
- `Link` gives one driver a task and one timer. `Links` keeps drivers in an array, with a waker for each socket and one timer for all.
- The lobby is a part of the link's sink, so it has no task and no lock. `Provider` and the generator both use it.
- A link reads and writes its relay's socket itself. The connection's task sleeps unless a handshake or an inquirer needs it.

The searches for endpoints stay futures. They are woken about once in 15 s, and as state machines they would be harder to read and no faster. So a sender still owns one dormant
future, its timer, and a dormant task if it uses a relay. No voucher touches them.

We considered a loop on `epoll` and raw sockets. The simulation and the fault layer could not have run it, and Tokio's readiness is only about 2% of the final profile.

## What each change gained

All of this ran on a virtual Xeon with AVX-512, at a load average of 40 to 300 on 32 cores, in release builds without link-time optimisation. Each figure is one run of 8 s.

**CPU for a receipt misleads here, which we saw late.** A sender that is served sooner leaves shorter gaps, and so sends more packets for the same vouchers. A starved run therefore looks
cheaper than a healthy one. The kernel's work for a packet stays the same, so the ratio of user time to kernel time is the steadier figure. It too rises in a starved run, so it overstates the gains somewhat.

| Each row adds to the one above | Whose gain | 40,000 senders at 156,000 a second, µs | User time over kernel time, 9,000 senders | Large frames, µs |
|---|---|---|---|---|
| Before | | 20.3 | 3.3 | 6.1, overloaded |
| The state machine, with a task for each link | | 17.5, starved | 3.3 | not measured well |
| One loop, and no future or timer for a call | The generator's, and the relay's | 14.7 | 2.2 | 2.8 |
| The link serves the relay's socket, with the thread's buffers | Every `Provider`'s | | 1.9 | no change expected; 3.2 |
| Signing in batches, and fewer buffers in the window | Mostly the generator's | | 1.6 | 2.9 |
| Prefetching | The generator's | | 1.4 | |
| TLS through one buffer for each thread | Everyone's | 11.3 | 1.4 | 1.3 at twice the rate |

The last column is of one thread at 145,000 a second. Its noise is larger than the later gains. So for two of those we switched the change on and off at random every 10 ms, within
one thread, and charged the thread's CPU time to each setting. This worked even on that machine, and we should have begun with it.

| ns a voucher | Both | No prefetching | One signature at a time, by the libraries | Neither |
|---|---|---|---|---|
| Large frames, one thread at 357,000 a second (its hub shed some) | 1,325 | 1,543 | 1,887 | 1,881 |
| 40,000 senders, the mean of seven threads | 10,560 | 11,170 | 11,290 | 11,880 |

## How much of it a `Provider` gets

We built the old generator, which calls `Provider`, on the new library and fleet. The three builds ran side by side with 9,000 senders, on five cores each.

| | At 31,000 a second, load average 300: µs | User over kernel | The hub's µs beside it | At 62,000 a second, all starved: µs |
|---|---|---|---|---|
| Before | 27.1 | 3.0 | 27.1 | 13.7 |
| The new library, through `Provider` | 17.9 | 2.7 | 13.6 | 10.1, and the slowest of the three |
| The new library, in one loop | 13.9 | 1.7 | 15.5 | 10.8, and the only one that kept up |

The hub's cost differed as much as the generator's, so the first column is mostly noise. By the ratio, **about a quarter of the gain reaches a `Provider`, and the rest is the generator's.**
One run cannot establish even that quarter. A `Provider` still pays for a future, a channel, a timeout and a receipt of its own for each call. A server that minds those can use `Links` and the `Lobby`.

## What is left

With quiet senders the kernel has 42% of the generator, TLS about 10%, and the checks of hubs' signatures and Merkle paths about 10%. No other function has over 2%. User space is still near 6 µs
on this machine, three times the floor. Other programs were emptying its caches all the while, so a quiet machine should do better.

| Considered, and not built | Why |
|---|---|
| All of a batch's system calls in a row, and then all of its decrypting | A first measurement in the relay showed 25%, which did not repeat |
| Checking several groups' signatures side by side | Lone checks take 6 to 9%. A round has only a few new groups, so about half of that could go, and every answer would need two passes |
| Sharing checked Merkle nodes between senders | Separate providers could not do it |
| One timer for all of a `Provider`'s calls | A call's timeout had about 7% of the old profile in large frames. The link would have to find and end calls in the middle of its queue |

A quiet sender's exchange probably takes three packets, since nothing follows that could carry the acknowledgement of the answer. Only datagrams would remove that.
