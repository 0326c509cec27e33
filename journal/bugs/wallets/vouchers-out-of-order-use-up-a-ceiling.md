# If one wallet's vouchers land out of order, a call that is close to its ceiling can pay for no answer

State: fixed
Found by: the developer of the wallets
Cost: A call whose ceiling has no room for a wasted payment takes one more request for each payment.

This is what [a fix](late-voucher-uses-up-a-ceiling.md) has left. A wallet that takes a voucher for lost signs its totals again for another call. If the first voucher lands after all, the wallet does not always move those totals back. They then count towards the wrong call's ceiling. That call can fail as `over_ceiling` when its answer is due, and is charged its first payment. It takes parallel calls, a voucher that is late by seconds, and a ceiling that is close to the call's cost.

The shortest cases are these. The late voucher's reply is lost. Or it is paid, and its call signs again before the other call's refusal has come.

**What was tried.** We ran the Python wallet against a model of an honest hub, with calls worth up to 40 under a ceiling of 45, and delivered requests and replies in random order. In 16,000 histories of five calls, half of them with lost replies, 1,939 calls paid for no answer before that fix, and 838 after it. One history failed only after it. The model delays vouchers far more often than a network does.

Two more rules were tried on top of an earlier form of that fix. One moved exchanged totals to any open step that covers them, and one forgave the totals of a late step whose reply was lost. Together they left 33 failures of 440 in 4,000 such histories. But they did not end them, and in one of 12,000 random histories they let a hostile site get more than it could before. So they were left out. A tester tried a form of the first alone, in Python, which cured most of the orders that its own search had left. There was no time to test that in both wallets.

**The fix.** With [orders](../../decisions/wallet-orders.md) a total belongs to no call, so there is nothing to move back. An answer that is withheld is no longer charged either. The scenario `test_an_order_that_lands_late_does_not_use_up_a_ceiling` holds it, with the late reply lost and not, and so does a case in `sdk/wallet-cases.txt` for both wallets.
