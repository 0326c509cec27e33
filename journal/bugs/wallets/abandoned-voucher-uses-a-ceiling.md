# A voucher that one call had given up on could use up the ceiling of the next

State: fixed
Found by: a tester of the gateway
Cost: None.

An agent's own timeout ended a call, and its voucher landed. Another call signed the same totals, was refused, and [counted them](due-fails-among-other-calls.md) towards its ceiling. It then failed as `over_ceiling` when its answer was due, and was charged its first payment. That happened to 5 to 8% of calls worth 4,020 under a ceiling of 5,000.

Those totals were signed already, for a call that is over. So a refused step no longer counts them, for the newest 256 such vouchers of a pair. An `exclusive` wallet's first guesses are left out. [The bound on all calls together](exchange-passes-the-ceilings.md) holds as before.

The test is the case "A voucher that was given up on, and landed" in `sdk/wallet-cases.txt`.
