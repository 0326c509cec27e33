# After `forget-store`, a member dropped a receipt that a root had left out

State: fixed
Found by: a tester of the operator's procedures
Cost: An instance that joins a count with unchecked receipts fetches their proofs once. The store's format changed.

A restored hub posted a root without a stopped member's receipt. `forget-store` was run, and both gateways started. The member never proved the fraud, and 250 of 500 were paid.

A new count assumes that its first root holds what each instance took before. Its sums then showed no shortfall, so the member let the receipt go. The holder compared its own receipts, but only with that one root.

Each instance is now told that roots are suspect until it has itself compared all that was assumed for it.

Tests: `receipts_from_before_a_count_are_suspect_until_their_own_store_has_compared_them`, and the scenario `test_a_members_short_root_is_proved_after_forget_store`.
