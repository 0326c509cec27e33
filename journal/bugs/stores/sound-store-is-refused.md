# A gateway refuses its newest store in a new container

State: fixed
Symptom: If its records in `/dev/shm` and `/var/tmp` are both gone, as in a new container, a gateway refuses its sound store until someone runs `adopt-store`.
Cost: A copy of the folder that is started elsewhere, beside its running gateway, is no longer refused. The first of the two to sell stops the other.
Found by: a search of the project's own records

Only those records tell the newest files from an old copy, since the position on the ledger lags by minutes. The proxy's folder has the same rule, and waits for `adopt-state`.

[Marks](../../decisions/marks.md) could show that a copy was old, but not that it is the newest: the witness that answers may be one that missed the later sales. To start on their word would turn [two faults](../refunds/old-copy-with-no-witness.md) into a loss wherever a disk is restored, and not only a whole machine.
Nor is it enough that all witnesses answer, none has restarted, and their last mark is just this copy's. A test made such a copy with spent credit, by one cut of a link.
A clean stop could instead hand the store over on the ledger. Every restart would then cost two fees and two blocks, and a trial of a copy would take the store from its machine. Neither is built, since the refusal costs only time.

**How it ended.** [Anchors](../../decisions/store-anchors.md) can vouch, since they are in the hub's log and credit waits for them: with that link cut, the sale is refused. A gateway whose machine does not know its store starts if every live hub answers, and the store contains their anchors.
Otherwise it still asks for `adopt-store`, as do `accept` and the other commands until a gateway has started there.

Tests: `test_a_gateway_starts_on_its_newest_store_in_a_new_container`, `test_an_old_copy_in_a_new_container_is_refused`, `test_a_store_in_a_new_container_needs_the_word_of_its_hub` and `test_of_a_running_gateway_and_its_twin_only_the_first_to_sell_goes_on`.
