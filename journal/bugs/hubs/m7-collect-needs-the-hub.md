# `withdraw --collect` could not collect while the hub was down

State: fixed
Found by: the review of the ledger, settlement and validators
Cost: None.

A root had released 600 and the hub was killed. The command exited with 1 and paid nothing, since it first asked the hub for a balance that it only prints.

It now collects through the ledger and the validators alone. It asks the hub afterwards, and leaves the balance out if there is no answer.

Tests: `outcomes::what_a_root_has_released_is_collected_without_the_hub` in `e2e`, and the scenario `test_a_released_withdrawal_is_collected_without_the_hub`.
