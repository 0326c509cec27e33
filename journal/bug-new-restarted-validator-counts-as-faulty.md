# A validator counts as faulty after an orderly restart

State: open
Symptom: A validator that restarts on its own sound store while its hub is away counts as faulty, and is not ready, until the hub is back.
Found by: a search of the project's own records

It cannot tell its store from one that was rewound, and so may have lost a root that it signed.

The likeliest fix is a watermark for its store, as a replica has. It has not been tried.

Test, expected to fail: `test_a_validator_that_restarts_on_its_own_store_is_not_faulty`.
