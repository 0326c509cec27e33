# A short root made a new count forget a former member's receipt

State: fixed
Found by: a tester of the operator's procedures
Cost: A count keeps the last report of a former member that had unchecked receipts, and fetches the proofs of its pairs at a frozen hub.

A restored hub left a stopped member's sale out of a root. After `forget-store` and a freeze, the holder's `exit` said that nothing was unpaid.

A new count [remembered a former member](new-count-forgets-a-members-receipts.md) only until some root was as new as its receipts. It now remembers one whose receipts were never checked against a root, and [compares its pairs](lost-answer-hides-a-members-receipt.md).

Test: the scenario `test_a_short_root_does_not_end_the_memory_of_a_former_member`.
