# The deciding thread: from about 480 ns a voucher to 140

**The problem.** One thread decides every voucher, and it was full at 1.4 million a second while a third of the hub's cores were idle.
A voucher touches about ten cache lines and needs about 250 cycles, so the floor is near 120 ns.

The figures are from `cargo run --release -p meterline-escrow --example decide`: 1.2 million pairs paid at random, in batches of 64,
on one thread of a busy virtual Xeon, without link-time optimisation. The same build varies by a fifth there, so each change was run beside the one before it.

| Change | ns a voucher |
|---|---|
| Before, without decoding | 435 and 521 |
| Prefetch instructions in place of reads, aligned rows, an index with linear probing, and short checksum chains. These were measured only together | 216 and 256 |
| With decoding counted, by a decoder that cuts signed vouchers from the slice | 181 to 289 |
| Checksums without `array::map`, which was not inlined | 167 to 240 |
| Tried on that: fetching during the deciding, and not before each 64 | 199 to 265: no gain |
| Tried on that: the answer built from registers, and not read back from the row | 176 to 252: no gain |
| The second of those, with the history's tail prefetched and `Tracked::set` inlined | 148 to 187 |
| **And the first of those too** | **119 to 176** |

**Two changes gained nothing until a third was made.** A profile put 74% of `accept` on one load, which read back 16 bytes that two stores had just written.
Such a load waits until every earlier store has reached the cache. Removing it only moved the stall to the next load of that kind.
The likely cause was the append to the retry history, the one store that nothing had prefetched: we had assumed that a sequential write is free.

**The index has a secret salt.** Provider ids are dealt out by the ledger, but a payer chooses among 40,000 of them. With linear probing and a known hash,
10,000 chosen pairs would form one run, and by our reckoning cost microseconds a voucher. The old table's groups of 16 and quadratic probing had made that harmless.
A sorted list needs no secret, but takes about seven dependent misses at 667 pairs an account. We did not build it.

**Decoding** was 11% of this thread in a real hub, and the same work was done 3.7 more times a voucher to check that a command is well formed.
Borsh still defines the format, and a test holds the two readers to the same answer for every change of one byte.

**Checkpoints** cost this thread another 50 to 70 ns a voucher, and about 150 when the pairs are rewritten. Pushing a varint's bytes one by one took about a fifth off that.
A copy of ten bytes, cut to length afterwards, gained nothing: it has the same stall as above.

We did not split the thread by payer. At these costs it fills at over 4 million a second, and a split would not help one hot payer.
