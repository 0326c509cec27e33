# A validator counts as faulty after an orderly restart

State: open
Symptom: A validator that restarts on its own sound store while its hub is away counts as faulty, and is not ready, until the hub is back.
Found by: a search of the project's own records

It cannot tell its store from one that was rewound, and so may have lost a root that it signed.

**Tried and undone.** An orderly stop noted in `/var/tmp` that no signed root could still land. That [gave a wrong answer after a move](validator-moves-back.md), and so would a watermark.

A run elsewhere may have given its signature to the hub alone. So only the hub knows, unless every run leaves a trace before it signs.

| Option | Why not |
|---|---|
| Ask the other validators whether they have signed | A hub that is only paused can hold the one signature, and collect theirs later. The root then lands with a holder too few. |
| Register each run with the other validators, or on the ledger, before it signs | After any restart, roots would need links between validators, or fees on their keys. Today they need neither. |
| Let the note expire, and have every run without one wait that long before it signs | Roots would stop for that time after each crash or power cut of two validators. |

Each of the last two delays real roots to clear a flag, so neither was built. `test_validators_that_count_as_faulty_still_prove_and_sign` bounds the harm: with all four restarted and no hub, claims are paid, and the hub's first root clears the flag.

Test, expected to fail: `test_a_validator_that_restarts_on_its_own_store_is_not_faulty`.
It used to pass on busy machines, where the hub was often stopped between a signature and its root's posting. The validator then has that root's leaves, and is in no doubt: 4 of 24 loaded runs passed, and just those had such a root. The test now stops the hub between roots.
