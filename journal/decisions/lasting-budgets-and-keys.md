# A wallet's limits and names outlast it

## The problem

Three open bugs had one cause: a wallet kept in memory what its owner took to be lasting.

- A program that crashed in a loop got [a new budget at each start](../bugs/wallets/budget-is-renewed-with-its-records.md), up to its whole deposit.
- The SDKs ignored any `Idempotency-Key` but a UUID of version 7, in silence, and all three wallets ignored a stream's. Most clients send version 4.
- A named call whose answer was gone was made again, so [behind a facilitator](../bugs/gateways/facilitator-runs-a-duplicate.md) every duplicate was charged.

## Budgets

| Option | Result |
|---|---|
| A budget for each run, with a file as an option | What we had. Two runs with a budget of 250 paid 500. |
| Count only the totals that providers show under the key's signature | It needs no disk. But two providers took twice the budget, and 40 of the SDK's tests failed. |
| A budget in the hub | It changes what every voucher signs, and the deposit is already that budget. |
| A file beside the key, for each account | The first trial. A move gives the account a new id, and so would have given it a new budget. |
| **A file beside the key, for the key, that also counts shown totals** | Eight runs at two providers, in both languages, paid 750 of 750. With the file deleted after each run, each provider got 500 of 500. |

The old entry refused this default, because a daily job then stops for good. It does stop, with an error that names the file, and `per_run` is the old meaning. A job that stops loses no money, and a loop did.

The file's format is unchanged: a shown total is a span from 0, and spans were already merged. The trial wrote that span as the reply came. A full disk would then have failed a call whose answer was paid for, so it is written before the next rise instead.

A named `budget_file` counts no shown totals, or it could not grant a second program its own budget. The proxy's folder already had each pair's highest total, so its `--budget` changed with no new format, and `--own-budget` is the named grant. Rust's `Payer` has the hub's `spent` for all providers, and needs no file.

The cost is a sync for each payment, and a file that grows by 45 bytes for each. It is not compacted, since wallets share it with no lock.

## Keys

A call's id begins with its time, and a server starts only ids of the last ten minutes. A key with no time counts as made in 1970, with one id for each five minutes. Every try begins 40 minutes back and takes the first id that has not expired, so it meets a used one before it starts another. That costs six or seven refused requests, each with the whole body. The first try in five minutes also makes the store save each as its floor. On an overloaded machine that took up to a second for each. With one id a minute, as a timed key has, it would be thirty. So a UUID of version 7 stays the cheapest key, and the only one that is sure of an id amid thousands of refusals, or in the four minutes after a store is replaced. To fall back on ids in between would be unsafe, since a later try that passed only the usual ones would not meet them.

A call is made again only if the provider says that it cost nothing. A retry is already the payer's word that no answer came, so a charge that is in doubt is taken back before that verdict. Otherwise the status is 402, since clients retry a 409 and a 502.

A wrong guess: that the proxy needed only the same test on a retry. It also dropped a call from its books when a *lost* order was answered with `meterline_closed`, so the client's retry after that 502 was a new call.

An SDK has no memory of keys, so its promise lasts as long as the provider's: ten minutes after the call's end. The proxy refuses a key for as long as its own books have it.

## Streams near a budget

To pay the part and decline at once would cut streams that another call's change could have funded. To wait first stalled them. So a stream pays the part, waits, tries the rest whenever a call ends, and declines last. It does not wait at its ceiling, or at an API key's budget that none of that key's calls can free.
The wait ends at the stream's next need, because its reader makes one payment at a time, and would otherwise stall behind it.

## Closed tools

A gateway sees the same closed connection when a client cancels and when a network fails. The wallet knows which, and says so with an inquiry that lists the call, so the wire has nothing new. Official clients close a stream as soon as they have its response, which would have cost a request for every tool, so each wallet looks for the response first. A named call is never reported, since its retry wants the answer.

A stopping proxy listens while any MCP request lacks its response, and for one second more, because a client lists the tools after a result, and drops the result if that fails.
