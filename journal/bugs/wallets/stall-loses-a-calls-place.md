# A provider's stall made wallets on one account pay for each other's calls

State: fixed
Found by: the check, on a starved machine
Cost: For half a minute after a wallet has left the queue without a word, the next call that lacks funds waits 0.75 s for it, where it waited only within 2 s.

Eight processes shared an account, each with a ceiling of 250 for streams of 250. Three of 80 streams ended with `over_ceiling`, at 290 to 320.

**The wrong guess** was the wallets' new way of paying a part of a `need`. With one call in each wallet the old code and the new take the same steps, since a lone call never waits for others.

**The cause** is older. A short call kept its place in its signer's queue for 2 s after each order, by the store's clock. If the hub or the store stalled for that long, the place was gone although its wallet had signed. The next call was told the same total, and signed it too. One voucher then paid for one call, and the other's wallet had to count a step that bought it nothing. A payment that an instance handed back after 4 s lost its place at once.

To repeat it, eight wallets streamed on one account with no room under their ceilings, while one process was paused for 2.5 s, six times. Each figure is from one run:

| Paused | `over_ceiling` before | After |
|---|---|---|
| The hub | 6 of 81 streams | 0 of 80 |
| The gateway | 2 of 78 | 0 of 67 |

The check also found 40 units with no receipt in its records, which is the excess of the stream at 290. A lost reply's receipt is repeated only to an order that is funded, so that fits a payment which was handed back and then came up short. That part is by reading.

| Cure | Outcome |
|---|---|
| A longer place | Every wallet that is killed, or gives up, would hold the others up for that long. |
| A running call keeps its place | A stream that waits for its own wallet's budget would block the calls that could free it. |
| The wallet forgives a wasted step | A site can feign that. It would take a signed proof of what the other wallet counted. |
| The gateway times its own commit | It misses the order that waits behind the stall. |
| **A place ends only by its own wallet's silence** | Chosen. It is renewed while its voucher is at the hub, and the queue's clock stands still while no call is heard at all. Both last up to 30 s, which is longer than any request. No stored format changes. |

A wallet that alone is paused for 2 s, between its signature and its order, still loses its place. It then counts the step, and at worst stops at its ceiling, having paid only for what it got.

`test_a_hubs_pause_costs_no_wallet_of_a_shared_account_its_ceiling` repeats it on real processes. The rules' tests are `a_place_outlasts_a_stall_that_silences_all_calls` and `a_place_lasts_while_its_voucher_is_at_the_hub`. `a_short_call_keeps_its_place_for_a_while` had both of its calls silent for 2 s, which is now a stall, so its second call asks each second, as wallets do. A second reader found it weaker only by the cost above.
