# A site that called each `due` short could take up to the ceiling

State: fixed
Found by: a tester of the gateway
Cost: None.

This came with [a fix](due-again-five-times.md). A hostile site lost one reply, called the voucher short, and answered the challenge by saying that the answer was due again. In a minute it took over 22,000 from either wallet, for a call worth 250. Before that fix it took 501. The ceiling and the budgets held.

A short step counted as a payment, and so began the count of five vouchers anew. Only an accepted payment now does.

The same commit left out the pause between tries once a voucher had been overtaken, since the wallet then pauses before its inquiry. But it makes no inquiry before it answers a challenge. A site that showed a voucher of an earlier run, and refused every challenge, got about 5,000 requests in a minute, against 245 before. Those tries now pause again.

The tests are the last case of "an answer that is due again is paid for until five vouchers could be kept", and "challenges that are refused again and again are answered with pauses", in both wallets' tests.
