# After a top-up, parallel calls of a wallet that had lived on credit failed as over its ceiling

State: fixed
Found by: a tester of the fixes
Cost: None.

With a ceiling below twice the price, 5 to 7 of 20 funded calls failed with `over_ceiling`.

[Calls on credit](bug-k27-credit-needs-a-step.md) all sign the same totals. After the top-up one of them was paid, and each of the others counted its refused step towards its own ceiling.
Equal steps can be charged only once, so both wallets now count them for one call: the one that is paid, or else the last to be answered.

The test is the case "Calls on credit sign the same totals" in `sdk/wallet-cases.txt`, which both SDKs run.
