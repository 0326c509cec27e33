# `repair-store` gave a signer whatever credit the damage spelled

State: fixed
Found by: an independent test of the operator's tools
Cost: None.

Nineteen bad bytes across a row's body and its column `unspent` turned 0.20 of credit into three trillion, which bought work. The repair took that column even if the books contradicted it, and only pledged it.

**The fix.** The books' balance gives what the damaged signers have together. For one signer that is exact. Several keep their columns only if those add up to it, and otherwise get what their accounts paid and were not charged. If sales are damaged too, nobody gets more than was taken from its accounts.

Test: `test_a_repair_takes_a_signers_credit_from_the_books`.
