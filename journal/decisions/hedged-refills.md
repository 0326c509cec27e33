# A refill cannot trust its own progress

## Problem

One lying validator must not be felt. A validator that was behind asked another peer, and welcomed the hub, only after 3 s without leaves. So a liar that sent one frame
now and then kept every other source away until its request timed out after 60 s. Two tests reproduced that, one for a peer and one for the hub. Both gave up after 30 s.

A refill is checked against the ledger's root only at its end. Until then nothing that a source sends shows that it is honest.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Demand a least rate | A liar can send junk, or the same true leaves, at any rate |
| Download from all, and hash the first that ends | A liar can end first, with as much junk as the hub's limit of pairs allows |
| Check each provider's tree as it arrives, and share the providers out between sources | No work is done twice, and a liar can only help. But sources hold different roots, and the store's records of changes have no such order |
| Ask one more source every 3 s | A large refill would be hashed four times |
| **After 3 s, keep one more source sending than may be faulty** | One of them is honest. A silent source does not count, and the hub is welcome while there are too few |

A liar now delays a refill by 3 s, and can then take about half of the validator's time for it. The price is that a refill which lasts over 3 s is done twice, with twice the memory.

Requests now end only when the validator holds the *newest* root. Otherwise a liar, as the second source, could end an honest peer's long refill again and again by giving one old root at a time.

The simulator also showed that the hub's refill began 8 s and more after all four validators had fallen behind. Three of those were an offer waiting for a refill
that only the hub could give. Such an offer is now refused at once.
