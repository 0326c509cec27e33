# A provider without a refund key keeps unused credit

State: fixed
Symptom: Unused credit stays spendable, but never goes back, if its provider has no funded refund key. The default is none.
Found by: a search of the project's own records
Cost: Credit reaches the payee only once it is spent. A claim can take a second fee. A stolen hot key can give money back to its payers, up to a daily ceiling.

Credit has been paid to the provider's cold payee. No gateway can move that money, by design, so only the provider can supply it.

| Option | Outcome |
|---|---|
| Refuse to start without a key | An empty key passes, and strands the same credit. Files that worked would stop working. |
| Make a key by default | The same, and payers would be told `pending` where they are now told `no_refunds`. |
| Pay from the hot key, above a reserve | That holds only money for fees. After a few refunds credit is stranded again, and the store's positions stop sooner. |
| Have the ledger take refunds out of claims | It needs no float. But the ledger cannot know what is credit, so a stolen hot key could give all earnings back to their payers. |

**Fix.** The last option, with a float, a proof of each pair's total and a ceiling. [The decision](../../decisions/refunds-from-the-float.md) has the provider's side. The refund key is gone.

Tests: `test_unused_credit_goes_back_when_its_payer_asks`, and `test_float.py`.
