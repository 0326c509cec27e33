# Calls that hung at a paused gateway made those at its sibling take up to 34 s, or fail after their first payment

State: fixed
Found by: a tester of the clients
Cost: When a hung gateway comes back, the calls that waited there may have to sign again.

With 16 calls hanging at one gateway, a wallet gave up only on the lowest of their steps for each wait of 3 s, and signed behind the others again. Each wait cost a call one of its five tries. [The earlier fix](signed-again-behind-a-dead-gateway.md) knew only of calls that had ended.

An early refusal now gives up on all older steps above the settled total, and counts the lost step's origin as failing until it answers. No step for another origin is signed behind those to a failing one.

A wallet cannot tell instances apart behind one origin. That case is [still open](../wallets/hung-instance-behind-one-origin.md).

The test is the case "All the steps that hang at one server" in `sdk/wallet-cases.txt`.
