# A validator counts as faulty after an orderly restart

State: open
Symptom: A validator that restarts on its own sound store while its hub is away counts as faulty, and is not ready, until the hub is back.
Found by: a search of the project's own records

It cannot tell its store from one that was rewound, and so may have lost a root that it signed.

**Tried and undone.** An orderly stop noted in `/var/tmp` that no signed root could still land. That [gave a wrong answer after a move](bug-new-validator-moves-back.md), and so would a watermark. A fix needs a witness on another machine.

Test, expected to fail: `test_a_validator_that_restarts_on_its_own_store_is_not_faulty`.
