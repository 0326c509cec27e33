# A provider's `exit` failed at a hub that had paid it everything, and the hub's leaves went three days early

State: fixed
Found by: the review of the ledger, settlement and validators
Cost: `HubInfo` has one more field, and validators keep an empty hub's leaves until its window has closed.

A hub was frozen after all its payers had left and its provider had claimed. Six seconds later the validators' stores were empty, and `exit` failed for want of a proof.

A hub counted as paid out once it was frozen with an empty pool, though the documents promise the leaves for the whole window. The keeper also needs them
to decide payments whose answers were lost.

The ledger now says in `HubInfo` whether the window has closed, and a hub has paid out only after that. Validators and clients share that one test.

Tests: `a_frozen_hub_is_kept_even_after_it_has_paid_out` in the validator's tests, and the scenario `test_exit_succeeds_at_a_hub_that_has_paid_everything`.
