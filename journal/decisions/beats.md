# Busy threads work on a beat

## Problem

The first end-to-end run used 120 µs of CPU a receipt at 150,000 a second, and kept 18 of a hub's 24
cores busy. We had reckoned on about 15. Each of 18 intake threads saw a voucher every 120 µs, and was
woken for it. The generator's eight cores were full as well, checking one hub signature for every
few receipts.

All figures here are from one 32-core virtual machine, a Zen 3 without AVX-512, on `steady.toml`.

## What we tried

**A timer in the batcher** was the first design: with a batch in flight, gather for 0.5 ms. It made
batches, but the thread still woke for every socket, and so the sender still paid for an interrupt
with every write. tokio's timers also round up to a whole millisecond.

**Sleeping through the sockets.** A thread that has been woken often naps, outside `epoll`, until its
next beat, and then takes everything at once (`host::thread`). A leaky bucket lets a quiet thread wake
at once, so there is no setting for "quiet". The batcher lost its timer, and the simulation is not
affected, since the nap is in the real host's event loop.

| At 150,000 a second, library signatures | CPU a receipt | p50 | p99 | Generator's cores |
|---|---|---|---|---|
| Timer in the batcher | 120 µs | 4.6 ms | 68 ms | 7.1 |
| Beat of 1 ms | 114 µs | 5.2 ms | 40 ms | 5.8 |

## The wrong guess

We expected the beat to remove most of those 120 µs. It removed six. The profile then showed that this
processor has no AVX-512, where the batch library falls back to about 40 µs a signature; all earlier
measurements had been made on a Zen 5. That is why the verifier has an AVX2 backend
([signature-verifier.md](signature-verifier.md)). We kept the beat because it is less code than the
timer and a little better on every count but the median.

## How many threads, and how long a beat

To see the rest of the pipeline on this machine before that backend existed, an experimental build
checked one signature in ten. These rows say nothing about a real hub's speed, only about each other.

| At 500,000 a second | CPU a receipt | p50 | p99 |
|---|---|---|---|
| 6 intake threads a replica | 25.8 µs | 6.2 ms | 13.5 ms |
| 4, and no checkpoints | 23.6 µs | 5.2 ms | 11.2 ms |
| 6, with the kernel's BBR in place of cubic | 25.8 µs | 6.4 ms | 12.3 ms |

Fewer threads make larger batches. But with every signature checked, four threads could not keep up on
this processor (p99 1.6 s), so it stays at six. Congestion control made no difference on loopback.
At 5,000 a second the median was 1.6 ms and p99 2.4 ms: the beat does not tax a quiet hub.

## One signature a batch

Receipts were first signed in groups of 64, to keep proofs short. But a batch of 83 then needs two
signatures, and the clients two checks, which were a third of the generator's time. A group twice as
large costs each proof one hash, 32 bytes and about 0.1 µs. So a batch, of about 256 at most, is now
one group. This went in together with other changes, and was not timed alone.

## Later, on a Zen 5

With AVX-512 a signature is cheap, and four intake threads took 18.8 µs a receipt where six took 23 to 25
([memory.md](memory.md) has the runs). So a replica with that verifier gives intake half its cores, and any
other three quarters. The busiest connection's thread is what limits a slower processor: connections are dealt
out in turn, whatever their load, and never move. Letting a thread that is behind lend out its checks is untried.
It was [tried later](../measurements/tail.md#what-we-tried), and kept, as was a beat of half the length.
