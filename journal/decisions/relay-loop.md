# One loop for each thread of a relay

## The problem

On `market.toml` a relay took 15 to 17 µs a receipt, which was half of an operator's CPU. User space had 8.9 against a roofline of 1.2, and the kernel 7.7 against 4.
No function had over 6%. Most providers send a few frames a second, so all of a connection's state is cold at each one.
A frame and its answer woke the connection's task twice, and went through its futures, two `Notify`s, a timer, several locks and buffers of its own, one cache miss after another.

## What was built

- **A thread owns its connections and its links.** A pass reads the woken connections, runs the links, and writes once to each connection that has answers.
  Only a handshake, a hello, a query and a blocked write have a future or a timer.
- **A submission carries numbers, and no reference.** They name a slot, a channel and a serial that is never used again, so a late answer cannot reach the slot's next owner.
- **A connection has buffers only while something is left over.** TLS uses rustls's unbuffered interface, with one buffer for each thread. All nodes and clients share that code.
- **The memory of 16 connections is prefetched** before the first of them runs.
- **The providers' keys are a snapshot for each pass.** Each frame used to take a lock that all threads share four times.
- **The listener's schedule is the same code.** Its meter now also works without a task. Answers no longer wait for a turn, and their time is charged to the next one.

The fair queue was already bypassed while nothing waits, and is unchanged.

**The price is links.** Each thread needs its own to every hub, where threads used to share one. That changes nothing while a relay has no more threads than its share of a hub's 24 links.
But 120 relays of two threads now open 240 links to a hub, and not 120. We did not measure that. An [earlier run](relays.md#the-missed-aims) with two links in place of one showed no difference.

## Measured

All figures are from a virtual Xeon with a load average of 50 to 100 from other work, and from builds without link-time optimisation.
The workload is a quarter of `market.toml`'s providers: 10,000 connections send 100,000 priced vouchers a second through one relay to a hub of one replica, for 7 s.
Each row is one run, and each pair of rows has the same generator and hub. The waits mostly show the other work.

| Hubs | Relay | User µs a receipt | Kernel | p50 ms | p99 |
|---|---|---|---|---|---|
| 1 | Tasks | 7.8 | 4.6 | 18 | 107 |
| 1 | One loop | 4.2 | 5.2 | 14 | 72 |
| 1 | Tasks | 5.7 | 3.1 | 177 | 1,553 |
| 1 | One loop | 4.0 | 3.8 | 45 | 242 |
| 1 | Tasks | 7.2 | 4.2 | 31 | 259 |
| 1 | One loop | 3.7 | 5.3 | 5 | 32 |
| 4 | Tasks | 12.2 | 6.9 | 10 | 91 |
| 4 | One loop | 7.6 | 6.8 | 8 | 79 |

The kernel's part follows the number of exchanges, and senders make more of those when answers are prompt.
The one run with only the new TLS stream was starved of cores, so we do not know what that gains by itself.

**Runs could not tell small changes apart.** Two relays side by side in one run differed by 24% and then by 40%, both times in favour of staging, and we believed it. The next two runs showed no gain.
So an experimental build drew a variant at random for each pass, and timed its three parts. These are medians of 7,500 passes each, in µs an exchange, from a calm run.

| Variant | Reading | Links | Writing | Sum | |
|---|---|---|---|---|---|
| As built | 4.30 | 3.66 | 6.99 | 14.94 | |
| No prefetching | 4.78 | 3.72 | 7.14 | 15.64 | So prefetching gains 4.5% |
| [Staged](../trials/relay-loop-stages.patch): a batch's system calls in a row, apart from its TLS | 4.41 | 3.62 | 6.99 | 15.02 | We had guessed that the instruction cache was the limit |
| Sending without asking Tokio whether the socket is ready | 4.31 | 3.65 | 6.88 | 14.83 | Under 1%, and it bypasses Tokio's budget. Not kept |
| Also prefetching the ciphers' state | 4.07 | 3.62 | 6.88 | 14.56 | 2.5%, but it reads pointers out of rustls's private fields. Not kept |

## What is left

| Part, with one hub | µs a receipt |
|---|---|
| The kernel | 5.2 |
| AES-GCM, with cold keys | 0.9 |
| The relay's own code and the listener | 0.6 |
| Tokio's readiness, and the clock | 0.6 |
| Checking the hub's groups, and cutting proofs | 0.6 |
| Allocating and copying | 0.4 |
| The rest of TLS | 0.3 |
| The links | 0.2 |
| Decoding and encoding | 0.2 |
| Others | 0.4 |

- **Submissions are still decoded.** Copying their bytes could save at most that 0.2 µs, and would need a second kind of link.
- **An exchange is one `recv` and one `send`,** and 2.6 packets. The relay's acknowledgement travels with its answer, but a quiet sender acknowledges each answer alone.
  On one machine the relay's `send` also pays for delivering to the sender, waking it, and that acknowledgement. Only datagrams or fewer exchanges can save much more.
- **With four hubs, the groups' signatures are nearly a tenth of the relay,** since each answer from a hub is smaller. We kept the check, although providers repeat it.
  Without it a replica that signs wrongly would drive providers away from every relay, where now the relays' links leave that replica.
- **A relay gets cheaper in an overload.** Offered 400,000 a second, it passed 308,000 at 3.7 + 1.9 µs, through the fair queue.

Datagrams would need a second kind of `connection::Socket`. A `Session` takes bytes and fills an outbox, and knows no stream.
