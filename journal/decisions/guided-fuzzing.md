# Fuzzing guided by coverage

The seeded fuzz tests draw each case blindly, so they seldom get several right steps in a row, as a stream that is started, topped up, broken off and fetched again needs.

`Dice` can now follow a fuzzer's bytes, one byte for each choice. So the same improviser makes vouchers and actions for libFuzzer, and a new action is covered as it is added. We did not derive `Arbitrary`, which would have touched every type in `protocol`, and that crate also builds for Solana. `cargo-fuzz` only sets five compiler flags once sanitizers are off, so `tests/fuzz/search` sets them itself, on the stable compiler.

The targets are in the workspace, and `./check` gives each some noise, so they cannot rot. The first search, of 60 s each on a busy machine, found nothing:

| Target | Inputs | Edges reached |
|---|---|---|
| `decoders` | 1,064,510 | 3,749 |
| `escrow` | 81,099 | 650 |
| `ledger` | 19,656 | 2,833 |
| `orders` | 307,643 | 1,360 |

`ledger` is slow, since it signs and verifies each action. It cannot forge a quorum's signatures, so it never gets past a root to a claim. The model in `crates/testing/model` covers those.
