# A gateway refuses its newest store in a new container

State: open
Symptom: If its records in `/dev/shm` and `/var/tmp` are both gone, as in a new container, a gateway refuses its sound store until someone runs `adopt-store`.
Found by: a search of the project's own records

Only those records tell the newest files from an old copy, since the position on the ledger lags by minutes. The proxy's folder has the same rule, and waits for `adopt-state`.

[Marks](../../decisions/marks.md) can show that a copy is old, but not that it is the newest: the witness that answers may be one that missed the later sales. To start on their word would turn [two faults](../refunds/old-copy-with-no-witness.md) into a loss wherever a disk is restored, and not only a whole machine.
Nor is it enough that all witnesses answer, none has restarted, and their last mark is just this copy's. `test_marks_cannot_vouch_for_a_store_in_a_new_container` makes such a copy with spent credit, by one cut of a link.
A clean stop could instead hand the store over on the ledger. Every restart would then cost two fees and two blocks, and a trial of a copy would take the store from its machine. Neither is built, since the refusal costs only time.

Test, expected to fail: `test_a_gateway_starts_on_its_newest_store_in_a_new_container`.
