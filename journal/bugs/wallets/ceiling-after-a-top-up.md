# After a top-up, parallel calls of a wallet that had lived on credit failed as over its ceiling

State: fixed
Found by: a tester of the fixes
Cost: None.

With a ceiling below twice the price, 5 to 7 of 20 funded calls failed with `over_ceiling`.

[Calls on credit](../refunds/k27-credit-needs-a-step.md) all sign the same totals. After the top-up one of them was paid, and each of the others counted its refused step towards its own ceiling.
A total can be charged only once, so both wallets now count it for one call: the one that is paid, or else the last to be answered. A first fix did so only for equal steps, and a tester showed that calls of two prices still failed.

The tests are the cases "Calls on credit sign the same totals" and "Steps of different sizes overlap in part" in `sdk/wallet-cases.txt`, which both SDKs run.
