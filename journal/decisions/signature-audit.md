# After an audit of the signatures

An audit of commit 47f7921 found the verifier sound, and found three risks around it. Certified roots make each of
them worse, because a hub cannot take a seal back: if a hub and its validators disagree about one signature, the hub ends.

## A stricter checker passed every test

The audit replaced the ledger's check with AWS-LC's, and all 361 tests passed. Yet a payer can make 22 kinds of
valid signature, of which AWS-LC accepts 2, and our own protocol document said that a stricter check was safe.

We could instead have made the hub strict, so that any library would do. But libraries also differ from each other, and
some differ between single and batch checks, which is why ZIP-215 exists. So the rule stays. `meterline-odd-signatures`
makes all 22 kinds for other crates' tests, `docs/vectors.json` publishes them, and every vector of the verifier now
goes through the ledger's check too. The helper is a crate of its own, and not a feature of `protocol`, because 14 of the
kinds reveal the secret key and Cargo would turn such a feature on for the whole workspace.

## A damaged key table accepted forgeries

With 64 bytes of one table zeroed, the audit had 567 of 1,000 forgeries accepted. With one bit flipped, 521 of 1,000
honest signatures were refused. The damage spread to other keys, because a batch shares one inversion.

A checksum on each table would mean reading 6 KiB for every signature. We took the audit's fix: when R does not match
byte for byte, test that the sum is on the curve, and ask the library if it is not. An ordinary valid signature never
reaches that test. Six kinds of damage now change no verdict on any backend. The check cannot notice a table that is
whole but belongs to another key, so anyone who pools tables must test for that.

## Backends were skipped in silence

On a processor without AVX-512, a broken IFMA backend passed every test. Failing the tests there would make them
unusable on most machines. So the tests print a warning, and compare the backends that ran with the processor's flags.
`tests/verify/run` runs the audit's proof of the arithmetic, which needs none of those instructions and takes 36 s.

Four of the audit's 14 planted bugs had passed our tests. The proof catches two, and new tests catch the other two.
`tests/verify/plant.py` plants them again in every `./check`, so that a change to the proof cannot quietly make it vacuous.

## What we did not add

A validator cannot keep a table for each of 3 million payers, since that is 20 GB. We planned a new function for it, and
then saw that the interface is enough: make keys with `Key::registered`, check a batch, and drop them. The audit measured
1.8 µs a signature that way at 16 pairs an account, against 1.7 with tables kept.
