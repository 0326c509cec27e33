# One hub's word holds back a sound ledger

State: open
Symptom: If all of the ledger's replicas, or most of its machines, restart while no quorum of validators keeps running, a hub that lies about how far it has read makes the ledger wait for `member adopt`.
Found by: an independent test of restored machines
Cost: a ledger that a hub calls old asks the validators, for up to 1.5 s. A restored ledger serves if a quorum of them stopped reading just at the snapshot, and none read on.

**How it showed.** A hub overstated `next_block`. After any reboot the ledger then waited for its operator, and no provider of any hub could claim.

**The cause.** [The check for restored machines](../replicas/hub-restored-with-its-machines.md) took the highest figure of any hub. Blocks are not signed, so no hub can prove its figure.

**What is fixed.** A quorum of validators that ends where the ledger does overrules the hub, since it has an honest member (A8). They are asked again every 10 s.

**What is left.** A validator that has itself restarted knows no block until the ledger serves. Then only the hub knows, and to pass over it would let a restored ledger lose confirmed transfers. For the same reason the check was not undone.
A lying quorum of one hub's validators can hold the ledger too.
The cure is a height that the ledger signs and each hub keeps. That changes both protocols and the hub's log, and has not been built.

**The tests.** `test_validators_overrule_a_hub_that_calls_a_sound_ledger_old` shows the fixed part. `test_a_hub_cannot_hold_back_a_ledger_that_reaches_no_validators` is expected to fail.
