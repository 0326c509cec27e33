# A hop that waits for a whole answer cut a paid stream

State: fixed
Found by: a review of [the cure for hops that compress or buffer](../../decisions/held-back-streams.md)
Cost: Behind such a hop a stream pauses once, for 20 s, or 36 s if the hop keeps its head too, and its wallet prepays all that it may cost. The blocking Python transport has one more thread for each stream.

Behind a proxy that waits for a whole answer, or buffers over 64 KiB, a stream's request for more money never reached its wallet. The stream was cut, and its payer was charged for what had left the gateway. To the gateway that is a payer that reads and does not pay, so the cure is in the wallets.

| Way | Outcome |
|---|---|
| Ask the gateway each few seconds what a silent call needs | The first plan. Only the instance that runs the stream knows, so the store would have to hold that, and every model that thinks in silence would cost it a read each time. |
| Learn from the first failure, and prepay that site's streams | The first call of each run would still be lost. |
| Give the stream free if no `need` was ever answered | Anyone could then have each stream's first part for a pledge. |
| **Take a silence that no gateway would leave as the proof** | Chosen. It needs nothing new of a gateway, and a stream that flows makes no further request. |

A gateway writes to a stream at least every 15 s. So after 18 s in which its program has waited in vain, a wallet asks by an order that pays nothing whether the call runs. If it does, and the silence lasts, the wallet raises the limit to the most that the stream may cost, as far as its ceiling and budgets allow. What is not used is credit. It waits 2 s more for a gateway that has just woken, and with no head yet 18 s, since the call may only just have begun.

A second reader found that the proxy did that even after the site had sent a false bill. `test_the_proxy_pays_no_stream_ahead_at_a_site_that_has_since_sent_a_false_bill` holds the cure.

The waits must fit into the gateway's time to pay, which is 60 s unless its provider has lowered it or it is short of connections.

`test_each_wallets_stream_is_paid_for_and_whole_behind_a_hop_that_waits_for_its_end` replaces the marked test. It has all four transports and both kinds of hop, where that had one of each, and the default time to pay, where that had 20 s.
