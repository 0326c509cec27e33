# A restart ended the grace of all old prices if a model had been replaced

State: fixed
Found by: an independent test of the gateway
Cost: None.

A start left out each earlier model that the file no longer had. A route with a `format` then had no model, which is an error, and that error ended the whole restoring.

A removed model of the main server now keeps its grace, as it does with no restart. One that had a server of its own cannot, since its address and key are not saved. It is left out together with its routes. An error in one saved table no longer affects the others.

The test is `test_a_replaced_model_ends_no_grace_at_a_restart`.
