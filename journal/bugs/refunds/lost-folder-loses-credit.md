# Payers lose their credit with a provider's only folder

State: open
Symptom: If a provider's store is lost, or restored from a backup, the provider gives again what each payer had spent since its last voucher. A payer loses its credit only if its hub is frozen too, or the hot key has been replaced since that voucher. It loses one voucher if that lands after the new store has asked.
Found by: a review of the documented limits

**The bug.** A hub knew what a payer had paid, and only the store knew what it had spent. So a lost store cost each payer all its credit, and its undecided payments.

**The fix.** [Each attempt id carries the credit](../../decisions/credit-in-the-attempt-id.md), so the hub has it as of the last voucher, and a store that is empty or behind takes it from there.

A second reader [accepted these as limits](../../measurements/second-readings-of-the-losses.md#catching-up).

| Remainder | The two histories | The bound |
|---|---|---|
| Credit that was spent after the last voucher | A payer pays for three calls, and has one or all three. Without the folder, all that the provider can read is the same. A signed bill does not help, since both payers can show the first. | The doubt goes to the payer. The provider loses at most each account's last credit, and from a copy also that copy's credit and open attempts. |
| The hub is frozen, and its replicas are gone | A root holds totals, and no attempt ids. | The payer loses its credit, and the provider nothing. |
| The hot key is lost or stolen too | The provider's own id, or one that a hub or a relay has put in its place. With no secret left, the provider can check neither. | The same. |
| A voucher of the lost store lands after the question | It is the lost store's, or a live twin's that sells it. | The payer loses that voucher. |

Only a second copy of each sale ends the first, which is PostgreSQL with a synchronous standby. A voucher that an earlier release sent has no figure, so it counts as the third.

**Two cases can be cured, and keep this entry open.** In both the payer loses its credit.

- A frozen hub whose replicas still run has the figures. [A trial](../../trials/catching-up-at-a-frozen-hub.patch) asked it, as rule R4 suggests, and failed its test: the hub denies the query `Pair` once it is frozen, since it must sign no more receipts. So the cure needs a query that gives the attempt id with no receipt. The figure's own hash would vouch for that.
- After a routine change of the hot key, the provider may still have the old one, and the store tries only the new. That hits payers that have sent no voucher since the change, until their idle credit has gone back. A gateway would need a list of earlier keys.

Tests of the bounds: `no_loss_of_a_store_costs_its_payer_and_the_provider_loses_at_most_the_last_credit_and_the_copys`, `test_credit_outlasts_the_loss_of_a_folder_and_the_provider_loses_only_the_last_credit`, `test_a_lost_folder_and_a_frozen_hub_cost_a_payer_only_its_credit_and_the_provider_nothing` and `a_figure_that_was_made_without_the_hot_key_brings_nothing`.
`test_credit_outlasts_the_loss_of_a_folder` asks for the exact credit, and is expected to fail: it finds one call more.
