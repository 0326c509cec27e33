# The default cap, and a gateway's places

## The default cap has no ceiling

The default cap is ten minutes of paid takings. We had added a ceiling of 100,000.00, because [the model](model.md) showed that a hub which really buys credit can double the cap with each root.
But the cap was meant to stop no steady provider, and the ceiling stopped any that took more than 100,000.00 between two roots. Above 166.00 a second it also cut short the nine minutes that a provider can go without one.

| Option | Verdict |
|---|---|
| A higher ceiling | It stops a larger provider instead. |
| Count sales and not takings, so that buying credit raises nothing | A stock x402 client pays a call's most every time, and never spends its credit. Takings can then be a hundred times the sales, in steady traffic. |
| Start a new hub at the cap of the provider's other hubs | Any admitted hub could then take that much without ever paying anything. |
| **No ceiling, as S5 has it** | Chosen. To take any amount above the floor, a hub must first pay the provider as much within ten minutes. The model and a unit test check that. |

At a hub that is new to it, a provider still starts at the floor, and the cap doubles with each root. No finite default can avoid that, since the first minute of a large provider looks like a theft.

## Places are taken back, not reserved

Half of a gateway's places were kept for each signer's first eight. A signer costs little, so 513 of them could hold all 8,192 for a minute at a time, with answers that they never paid for. With stalled uploads they could hold every connection.

Any reservation only changes that number, so the gateway now takes places back from those who keep it waiting:

- **The payment timeout falls as the reserved half fills,** from 60 s to 2 s. Each call checks its own wait, so the oldest end first and no queue of victims is needed. To keep the gateway full, attackers must start and pay for over 3,500 calls a second.
- **A paid connection can be closed if its peer stalls it,** once the server is full and no unpaid connection is left to close. Waits add up and bytes pay them off, so trickling does not help.

We rejected taking places from the signer that has the most. Enough signers could then cut off an honest payer's calls, which it would still be charged for.

Calls on which the API is working are never ended. Whoever fills the gateway with those is buying its whole capacity, at the provider's own prices.

## A dead hub behind a relay

A relay keeps its providers' connections open while a hub is down, and said so only in answer to a ping. An idle gateway sends none. So it called itself ready, and recorded payments that could not be sent.

Pings from idle providers would cost up to 1.6 million messages a second across the fleet. Closing their channels would send all of them to the other relays every 400 ms. So the relay now says `CutOff` once, unasked, and `Pong` when the hub is back.
The link then counts as not connected. It also looks for another way, with the backoff of a link that is kept waiting, because the fault may be that relay's alone.

## The short timeout hurt honest payers

The timeout first fell with the paid connections too. A review held seven eighths of those with stalled uploads, which are closed only in a full server. Every payer then had 2 s, for as long as the attacker liked.
Now only the places of model calls count. A hub's outage also ended every waiting call at a busy gateway, and those calls were charged. So a call whose hub has failed to answer keeps the whole timeout.
