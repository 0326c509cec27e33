# If two wallets pay from one account at once, a call can pay its first payment and get no answer

State: open
Found by: a tester of the gateway

Each wallet made four model calls at a time. Up to 5% of them were charged their first payment, and failed as `meterline_superseded` when their answer was due. [The documents](../docs/agents.md) say to give each process its own account, which avoids it.

**The cause.** The other wallet's vouchers overtook that payment five times in a row. A wallet then stops, since a provider could keep each voucher that it says it refused.

**Why more tries are no fix.** A wallet [cannot tell](bug-g10-two-wallets.md) a true refusal from one in which a site has kept its voucher and had the other wallet build on it. So any limit that bounds a site's gain can also end an honest call. Nor can the gateway make the call free, since a payer can overtake its own payment at will.

**Tried,** in one run each, on a busy machine where 8 calls of 166 were lost. A random pause before signing again left 5 of 378. A pause and then an inquiry left none of 404, though one call still ran out of tries at its first payment. That only makes five collisions in a row rarer. It adds a pause and a request to every such refusal, changes the requests that the wallets' tests pin, and was not kept. It is the next thing to try.

The scenario `test_a_call_is_answered_although_another_wallet_pays_from_its_account` shows it.
