# If two wallets pay from one account at once, a call can reach its limits and pay for no answer

State: fixed
Cost: A call with no room under its ceiling takes one more request for each payment.
Found by: a tester of the gateway

This is what [a fix](two-wallets-outbid-a-due.md) has left. Each voucher that the other wallet overtakes counts towards the call's ceiling and the budgets. If one of those runs out, or the collisions outlast the time to pay, the call is charged its first payment and gets no answer. [The documents](../../../docs/agents.md) say to give each process its own account, which avoids it.

**What was tried.** The pause and inquiry of that fix make collisions rarer, but do not end them. With calls worth up to 3,000 and a ceiling of 10,000, two wallets lost 7 of 241 calls, against 27 of 272 before. With the default ceiling they lost none.

**The wallet must count those vouchers.** Take two runs. In one the hub refuses the voucher, because the other wallet's came first. In the other the site keeps it, shows it to the other wallet, and has that one sign on top of it. The first wallet is shown the same higher voucher in both, and a receipt would not help, since the site chooses which vouchers the hub sees. If it signs again beyond its ceiling in the first run, it does so in the second, which is [an earlier bug](g10-two-wallets.md). If it signs nothing more, the answer is not paid for.

**The gateway cannot make up for it.** A payer can overtake its own voucher at will, with a step that stays its credit. So to release the answer would give answers away, and to make the first payment credit would let anyone keep the model busy for nothing. To keep the answer for a later call would only move the same payment under a second ceiling, which is what raising the ceiling does. Nor can a gateway keep the total still until the payment comes: all of a provider's instances and facilitators share that total, and the other wallet may pay at any of them. We built none of these.

**The fix** came with [orders](../../decisions/gateway-on-orders.md), which undo both arguments. A wallet whose ceiling has no room first sends its order with a spent total, and is told what it needs. The store keeps that call's place in its signer's queue, so whatever the other wallet pays meanwhile goes to it first. And a withheld answer is no longer charged: its first payment is pledged, which bounds unpaid work as well as keeping it did.

The scenario `test_a_call_within_its_ceiling_is_answered_although_another_wallet_overtakes_it` showed it.
