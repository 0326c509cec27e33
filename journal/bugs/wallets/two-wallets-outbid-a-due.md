# With two wallets on one account, a call gave up on its answer after five overtaken vouchers

State: fixed
Found by: a tester of the gateway
Cost: A hostile site can take up to the ceiling on a call from two wallets that share an account, and not only five times what is due. After a collision a wallet pauses for up to 1.25 s and makes one more request. After repeated replays it pays a few units too much, which are credit.

Each wallet made four model calls at a time. Up to 10% of them were charged their first payment, and failed as `meterline_superseded` when their answer was due.

**The cause.** The other wallet's vouchers overtook that payment five times in a row. A wallet then stopped, since a provider could keep each voucher that it says it refused.

**The fix** has three parts, in both wallets.

- A refusal may show a voucher of the account that this wallet never signed. The totals below that one no longer count towards the five. A site gains nothing by this from a wallet that is alone, since an earlier run had then signed those totals away already. They still count towards the ceiling and the budgets.
- An overtaken wallet pauses at random, inquires, and then signs at once. It used to pause between signing and sending, which made a collision likely.
- Two wallets that sign equal steps make the same voucher, so neither sees the other. From the second replay on, a wallet adds one more unit each time.

Two Python wallets with four calls each ran for 20 s on a busy machine, once with random costs and once with equal ones. Before the fix, 33 of 460 calls whose first payment was taken got no answer. After it, none of 384 did, and none of 204 with four wallets. With two wallets the slowest call took 8 s, against 2.5 s.

[A ceiling that the collisions use up](overtaken-vouchers-use-up-a-ceiling.md) is left.

The tests are the scenario `test_a_call_is_answered_although_another_wallet_pays_from_its_account`, and "a payment that another wallet overtakes is signed again up to the ceiling" and "a site cannot pass off a wallet's own voucher as another's" in both wallets' tests.
