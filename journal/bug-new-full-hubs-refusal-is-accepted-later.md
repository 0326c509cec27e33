# A voucher that a full hub refused is accepted after its limit is raised

State: open
Symptom: A voucher that was refused as `HubFull` **can be charged later,** if a copy of it is held up until the hub's limit on pairs is raised.
Found by: an independent test of the core

**Cause.** `Refusal::is_final` counts `HubFull` as final, so the escrow records no void, and a gateway sends none.

**Likely fix.** Void on that refusal too. Voids decide later verdicts, so a stored log must replay by the old rule, and the new one needs a command of its own and a new format of the folder.

**Test.** `a_copy_that_a_full_hub_refused_is_not_accepted_once_it_has_room`.
