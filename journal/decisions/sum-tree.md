# One sum tree, with buckets

**The problem.** A hub keeps 40,000 pair trees with 50 million leaves between them, of which about
1.3 million change in an epoch. Keys are sparse: a provider is paid by a few of the hub's accounts.
A root must depend on the totals alone, and a provider must be able to prove that its pair is missing.

## The shape

These were weighed on paper; only the last was built.

| Shape | Verdict |
|---|---|
| A sorted list under a balanced tree | One insertion moves every later leaf, so the whole tree is rehashed. Absence takes two proofs |
| A sparse tree of fixed depth 32 | 32 hashes for each lone leaf, and 40 such proofs do not fit a claim of 32 KiB |
| A crit-bit trie | One inner node for each leaf, depth near log2 of their number, and one walk proves presence or absence |

Accounts and providers are dense, and there the trie is simply a balanced tree. So one tree serves all three.

A proof does not say which way to turn: the key does, and crit bits strictly ascend. That gives a
key one provable answer under any root, even one in which a hub has planted it twice. It also does
the work of the leaf count that other trees commit to, as there is no index or padding to lie about.

A walk that ends at another key's leaf proves absence even if that leaf is misplaced. Refusing such
a proof looks stricter, but would let a lying hub build a tree in which a missing pair cannot be shown missing.

The flaws found in other trees (only the total hashed, sums that wrap, a repeated last leaf, one kind
of node passing as another) are cases in `crates/sumtree/tests/trees.rs`.

## Memory against hashing

Two nodes of 40 bytes for each leaf would be 4 GB a replica before any pointers. So a small subtree
is kept as a bucket of keys and leaves with only its top node, and is rehashed whole when it changes.

Measured with 50.2 million leaves of one `u64` in 40,000 trees, keys drawn from 75,000, on one
core of a shared Zen 5 machine with mimalloc. One run each, and runs here vary by up to 1.5 times.

| Most leaves in a bucket | Bytes a leaf | Build all | Change 1.32 million | Make a proof |
|---|---|---|---|---|
| 8 | 42.7 | 15.6 s | 2.0 s | 3.6 µs |
| 16 | 27.5 | 14.5 s | 3.7 s | 4.4 µs |
| **24** | **22.7** | 13.3 s | 3.8 s | 5.2 µs |
| 48 | 18.0 | 11.0 s | 6.0 s | 7.3 µs |

Checking a proof takes 1.2 µs. We chose 24, the smallest that stays under 25 bytes a leaf. If sealing
ever costs too much, 8 halves it for 1 GB more; no root or proof changes. Trees are independent, so
a seal of 50 million new leaves has to be spread over several cores to finish in a few seconds.
