# `repair-store` never ended the damage of a commit's number, and inflated the takings

State: fixed
Found by: an independent test of the operator's tools
Cost: If an instance has run on the damage, the count at that hub starts again.

No checksum covers `hub.log_end` or `revenue.log_id`. Revenue that was numbered beyond the end was folded into the hub's body and not deleted, so it counted again. Each repair then took the doubled sum for the true one, and the next start doubled it again.

**The fix.** The repair numbers on from the highest row. It asks the pairs' takings which of the two totals is right.

Test: `test_a_repair_ends_the_damage_of_a_hubs_commit_number`.
