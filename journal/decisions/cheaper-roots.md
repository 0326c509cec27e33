# Cheaper roots

## Problem

On `headline`, each root should be in a block within 10 s of its seal, at a cost of at most 25% in the p99 of the median second.
The slowest took 16 to 23 s on the 32-core machine without AVX-512, where the hub, its generator and four validators share the cores.
[More priority for the validators](certified-roots.md#validators-at-their-own-priority) had cost four times the latency. So we were asked to make
the work itself cheaper, without dropping or weakening any check. One root cost each validator about 17 core-seconds there.

Unless they say otherwise, the figures below are single runs on a busy Zen 5, with the AVX2 verifier forced by an experimental build.

## Signatures: one equation for each frame

We had [guessed](validator-checks.md#measured) that hashing was the larger part. It was the signatures. A validator checked each as the hub does, with a table
for each payer, and built 75,000 tables for one use each. But the hub needs a verdict for every voucher, and a validator only one for the whole frame.

| For each signature, with 16 for each key | AVX2 | AVX-512 IFMA |
|---|---|---|
| Single checks, and a sixteenth of a key's first check | 4.2 + 1.5 µs | 1.9 + 0.7 µs |
| **Batch verification, by Pippenger's method in lanes** | 2.7 µs | 1.2 to 1.4 µs |
| The same, with two square roots side by side. Not kept | 2.6 to 3.0 µs | 1.0 to 1.5 µs |

ZIP-215 was written so that the two ways agree, and a forgery passes with a chance of 2^-127. If the equation fails, the frame is checked singly. So a fault in
the new code cannot refuse an honest root, and a refusal still names its voucher. Every vector of the verifier's tests now goes through both ways.

Over half of what is left is the square root that decodes each R. The hub could send x as well, but it would have to log and keep 32 more bytes for every pair.

## Trees: one level of inner hashes

After that, hashing was the largest item, since three replicas do it too. A changed leaf cost its whole bucket, which is about 55 blocks of SHA-256.
A bucket now keeps the hashes of its groups of at most 8 leaves. These figures are from the example `epochs` of `meterline-sumtree`, with 20 million leaves.

| Most leaves in a bucket, and in a group | Bytes a leaf | µs to seal a change |
|---|---|---|
| 24, with no groups | 23.0 | 3.0 to 3.3 |
| 32 and 6 | 34.2 | 1.7 to 1.8 |
| **48 and 8** | 28.0 | 1.7 to 2.0 |

That is 0.3 GiB more at 50 million pairs, in every replica and validator. No root or proof changes. We did not build SHA-256 in vector lanes: the processor's
own instructions already took about 30 ns a block, and by counting instructions AVX2 would be no faster.

Lookups now walk 32 trees in step so that their cache misses overlap, and the changes are listed for the store on eight threads. We did not measure those two alone.

## Leaves go out at the seal

Validators used to wait 2.5 s while the replicas hashed. An *early offer* sends the leaves at once, and names the root in its last frame, once a majority has
computed it. The other design was a separate preview whose result the validator would cache for the usual offer. We did not build it, since a root that landed
between the two would need a third way into the store. The price of ours is that a replica which loses its majority just after a seal holds its validators for their 5 s of idle timeout.

## One stalled worker stopped the others

With all of that, 2 to 5 cores were still idle while validators had work. We suspected the hub's reads of vouchers, and timed them: 0.3 s of the 3 to 4 s that sending took.
The rest was waiting for the validator, which used its frames' results in order and let only 32 be outstanding. A worker that gets only idle time can lose its core for long.
Now 256 results may wait. On the machine without AVX-512, a check under load went from 5.7 to 8.3 s to 4.1 to 6.1 s.

## Where the benchmark puts validators

The generator's cores have almost no idle time, so we kept validators to the replicas' cores (`551d2fc`). On the Zen 5 that looked harmless. Without AVX-512 it was not:

| `headline`, validators on | Commit | Slowest root, s | The median second's p99, ms |
|---|---|---|---|
| The replicas' cores, in idle time | `cfa7b82` | 9.98 | 54 |
| The replicas' cores, at a niceness of 19 | `cfa7b82` | 6.6 | 88 |
| The replicas' cores, in idle time | `5108224` | 8.1; 6.7; 6.7 | 78; 100; 70 |
| **Any core, in idle time** | `5108224` | 9.3 | 37 |

So even idle-time work costs a replica latency, and the more of its idle time is taken, the more. We have not found out why. Receipts come first, so we took the pinning back.

## Where that leaves the aims

A root now costs a validator about 7.5 core-seconds on that machine. The placement that we kept has had **one run**, which met the 10 s with little margin.
**The aim for the p99 is missed:** `47f7921` had 21 to 26 ms in earlier sittings. Intake and the client have changed since too, and these runs cannot tell their share from the validators'.
[earlier-figures.md](../measurements/earlier-figures.md#with-cheaper-roots) has every run.

## Roots during faults

At 50 million pairs the slowest root took 16 s in `lagging-follower` and 31 s in `recovery`. Neither run was traced. Reading the code showed three waits in a row:

| Wait | Now |
|---|---|
| If a validator's first replica was down, the next one's turn began when the root was agreed. Replica 0 is first for two of four validators, so without it every quorum was late | Turns count from the seal, and every replica makes early offers |
| After a restart, the newest seal's changes were offered only once all older leaves had been hashed | The sealer shows them while it rebuilds |
| An early offer whose root took 5 s longer than its leaves was dropped, and checked again | A replica that serves and is still hashing sends an empty frame each second |

A variant of `lagging-follower` with no resident pairs, a pause of 40 s and a leader that was away for 15 then had every root in a block within 3.3 s, on 32 EPYC cores. It was not run before the changes, so it does not show what they gain.
**The full sizes have not been run again.** A root that is sealed just before a whole hub loses power must still wait for the restart and for every tree, which is far over 10 s at 50 million pairs.

## The ledger under claims

With 3,000 claims a second, the three replicas took 1.1 Xeon cores. Nearly half was intake, which made two multiplications for each transaction: its signature, and the test that its sender's key is not weak.
A provider's key was tested when it registered, so that is now skipped. Four or more signatures share one equation, and a thread with an entry on its way waits for it or for a full batch.
Intake then took 0.16 cores where it had taken 0.52, and the replicas 0.74 in all. That is one profile each of `hot-hub` at a tenth of its rate, and the second was of a debug build.

In the same profile, with AVX-512, validators spent 41% on the curve, 11% on SHA-256, 10% on SHA-512 and 8% on sorting points into buckets. SHA-512 was not done in lanes there, and now is. That gain has not been measured.
We did not build a spare validator that checks no vouchers unless another fails. It would save at most a quarter of the signatures' cost, and make a root late whenever one is down.
