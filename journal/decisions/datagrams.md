# Datagrams between providers and relays

## The problem

On `market.toml` the relays took nearly as many cores as the hub, and over half of that was the kernel's TCP ([relay-loop.md](relay-loop.md)).
A quiet provider's exchange is 2.6 packets, and at the relay one `recv`, one `send` and one readiness event on a cold socket. A trial with no handshake and no resending had saved 30% of a relay over UDP.

## Options

| | |
|---|---|
| QUIC | Not tried. It acknowledges a lone answer in a packet of its own, and has timers at both ends, which is what we wanted to be rid of |
| Vouchers as datagrams, sent again over TCP as repeats | Every loss would turn some refusals into unknown outcomes, and a repeat could overtake its pair's earlier voucher |
| **One stream of bytes, with two carriers** | Kept. The link and the relay's session are unchanged, so no rule about vouchers had to be thought through again |

- **Only the provider has a timer.** An acknowledgement rides on the answer, so a lost answer looks like a lost request. That misses the loss of the second of two answers, so the relay also says whether it owes more.
- **Keys.** rustls's unbuffered connections have no exporter. So the relay sends a random secret inside TLS, from which rustls derives QUIC packet keys.
- **One port.** A port for each thread would be awkward in firewalls. The threads' sockets share the listener's, and two BPF instructions choose by the first byte.
- **A provider's socket has its connection's addresses.** The kernel gives each UDP socket a port of its own, and has only 28,000 for a benchmark's 40,000 senders.
- **No reflection.** A relay exchanges datagrams only with the address that TCP has proved.

## Measured

One release build took turns with and without UDP sockets on a 32-core AMD EPYC without AVX-512 that ran nothing else. Runs of `market.toml` were cut to 10 s, with fresh seeds. These are all of them, in order.
None had a violation, and receipted equalled paid. Waits are in ms, and µs are of hubs, relays, validators and ledger for a receipt.

| | Scale | Receipts/s | Unserved | p50 | p99 | Median second's p99 | µs | Cores: hubs, relays, generators | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| TCP | 0.75 | 380,697 | 0 | 14.3 | 44.2 | 28.0 | 41.4 | 7.2, 6.4, 8.6 | 0.1 |
| Datagrams | 0.75 | 381,012 | 0 | 12.8 | 29.3 | 22.0 | 37.2 | 7.3, 4.8, 8.1 | 1.0 |
| TCP | 0.75 | 380,782 | 0 | 15.5 | 43.8 | 27.8 | 40.2 | 6.8, 6.6, 8.7 | 0.6 |
| Datagrams | 0.75 | 380,709 | 0 | 12.5 | 28.6 | 21.5 | 37.1 | 7.3, 4.8, 8.1 | 0.6 |
| TCP | 1.3 | 646,087 | 15,350 | 71.6 | 3,312 | 2,327 | 26.7 | 8.6, 7.1, 9.8 | 0.4 |
| Datagrams | 1.3 | 659,693 | 0 | 26.8 | 74.8 | 56.1 | 25.2 | 9.1, 5.8, 9.7 | 0.2 |

At 0.75 the relays save 1.7 cores, or 26%, and the generators 0.5, or 6%. All of the latter is in the library, so a `Provider` gets it too. With two sockets for each sender there are eight generators in place of four, which check more signatures.

An earlier sitting compared two commits, with runs of 12 s and a profiler. Its host took so much that it says little. No run had a violation.

| Scale | TCP: stolen cores, unserved | Datagrams: stolen cores, unserved, p99 |
|---|---|---|
| 0.75 | 11.8, 648,476 | 0.2, 0, 27 |
| 0.75 | 11.6, 461,435 | 4.5, 0, 83 |
| 1.3 | 13.0, 3,555,583 | 10.5, 2,178,212, none |

At 0.75, nine in ten of the machine's packets were datagrams.

**Two relays were a quarter busier than the others** because of the benchmark: each generator chose one relay, and 14 threads made generators of 4, 4, 3 and 3. They are now within 5%. Both sides of the first table have that change, which was not timed alone.

## Trials

- Both ends were run against copies, replays, altered and shortened datagrams, races from other addresses, disorder, loss, and blocking in either direction. The simulation does the same on a third of its connections to relays.
- A real relay got a million forged datagrams in 7 s, from its providers' own address and with their connections' ids. None of 10,000 vouchers a second went unserved, and no connection was lost. The machine was too busy to judge the waits.

They changed three things.

| | |
|---|---|
| A reader took one batch in each poll | Copies then delayed the true datagrams behind them. It takes up to eight |
| A timeout counted as a sample of the usual wait | Each loss made the next one dearer: 117 ms where 60 would do. Replies over TCP are now timed in its place |
| Providers went on probing in an overload | One seed of `overload` had 403 timeouts for 63 losses, and an established provider waited 30 ms too long. They now stay on TCP while replies take over 100 ms |

That last change also reshuffled the seed, so it does not show the cause. In that story's eight seeds with relays, the longest wait of an established provider is 550 ms on average with those hostile paths, and 520 over sound TCP alone.

## What it costs, and what is left

- A provider has one more descriptor for each relay. A loss costs it 50 to 200 ms, where TCP could resend sooner on a busy connection. It then uses TCP for 1 to 64 s if losses recur.
- **An overloaded fleet falls back to TCP,** so datagrams do not help it to catch up.
- A relay still takes 12.6 µs a receipt at 0.75, and 8.7 at 1.3, against a roofline of 5.2. The kernel has a little over half, and on one machine that includes delivering to the senders.
- **ChaCha20-Poly1305 lost.** We guessed that its small key would miss the cache less than AES's. With 400,000 cold keys on a Xeon, sealing 160 and 420 bytes took 476 and 713 ns, against 434 and 516.
- Nothing else was cut from the user time of relays or senders, and `--scale 2` was not tried.
