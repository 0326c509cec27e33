# Two lying validators hold back a rebooted hub

State: open
Symptom: After most of a hub's machines restart, two validators of four that name a root which does not exist make it wait for `member adopt`.
Found by: an independent test of restored machines

[The check for restored machines](../replicas/hub-restored-with-its-machines.md) believes them over the ledger, since a signed root may not have landed. Without that, a restored hub [loses receipts](ledger-outruns-the-validators.md), which is worse.

The cure is for a validator to keep the hub's signature on each offer, and show it. That changes its protocol and its store, and has not been tried. The hub cannot settle the matter by having a root of its own signed, since that needs one of the two.
The harm is bounded: the same two can withhold every root, which stops the hub anyway when its lease ends.

Test, expected to fail: `two_validators_cannot_invent_a_root_on_the_ledger`.
