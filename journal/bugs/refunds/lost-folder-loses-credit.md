# Payers lose their credit with a provider's only folder

State: open
Symptom: If a provider's store is lost, or restored from a backup, payers lose the credit that they gained since, and their undecided payments.
Found by: a review of the documented limits

A hub knows what a payer has paid, and only the store knows what it has spent. Take a payer that has paid for three calls, and had one in the first history and three in the second. Once the folder is gone, the provider's side is the same in both.

A signed bill would let the payer prove the credit that it once had, but the payer of the second history can show the same bill. [Marks](../../decisions/marks.md) could show that some bill is not the store's last, but not whose credit the later sales used.
To know that, each sale must be saved on a second machine, which is PostgreSQL with a synchronous standby. So with one copy either the payer or the provider bears the loss, and it is at most the credit.

A cure that moves the loss to the provider is [built, and not merged](../../decisions/catching-up-is-built-and-not-merged.md).

Tests: `test_credit_outlasts_the_loss_of_a_folder` is expected to fail, and `test_a_lost_folder_costs_a_payer_only_its_credit_and_the_provider_nothing` holds the bound.
