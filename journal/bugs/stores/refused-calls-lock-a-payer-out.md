# After 4,096 refused calls, a funded payer's parallel calls expired

State: fixed
Found by: an independent test of the gateway
Cost: After 2,048 refused calls within ten minutes, a signer's unused ids expire sooner than before. Wallets then take a new id, at no charge.

A deposit ran out under load and was topped up. For ten minutes, 15 of 200 calls were served.

**Cause.** A refused call keeps a row for ten minutes, so that its order cannot be replayed. At the bound on such rows, each new one was replaced by a floor at its own time. That expired every parallel call that had no row yet.

**Fix.** The rows in the upper half of the bound last ever less, down to about a second. So the bound stays full only while calls are being refused at hundreds a second.

| Option | Why not |
|---|---|
| Keep no row for a call that is only short | Its order could be replayed once there is credit. |
| Drop the oldest row | A command reads only the calls that it names, and PostgreSQL's table does not say which have run. |

**Test.** `calls_that_were_refused_do_not_make_later_ones_expire`.
