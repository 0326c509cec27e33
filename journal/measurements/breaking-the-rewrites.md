# Trying to break catching up, and the speed rewrites

## The problem

Catching up by changed layers, the client's link, the relay's loop, the hub's cadence, the verifier's tables, the embedded store and the watchers' turns had been tested only by their authors.
Someone who wrote none of them ran them on real processes. All figures are single runs of debug builds, on six cores of a busy machine.

## What was found

No fault was found in those parts. Aiming at the store's shards found [a false report of damage](breaking-orders.md#a-second-tester), which was older.

| Trial | Result |
|---|---|
| The independent check with other faults, on hubs of three and five that `2e0b9e42` had founded and run. A follower is killed, paused, cut off or rewound. As its transfer begins or ends, it is killed, loses power, fills its disk or gets an old one, or its leader dies, or the whole group does. One relay and two validators stay old | Every promise held in five runs, with over 110 transfers and 590,000 payments. The longest wait was 4.5 s. The last was on `d860b15a` |
| The same with a retry horizon of 3,000 | The check objected to 263 retries, since it assumes no horizon. Each came after at least 3,034 later payments. All else held |
| 45,000 vouchers a second on 500,000 pairs. A follower loses power for a minute, its leader dies during the transfer, and later all lose power | No violation in 5.9 million answers. The longest wait was 2.7 s |
| Three hubs behind two relays, 303 senders, and 16 faults of relays and leaders | No violation. The longest wait was 4.1 s |
| An old gateway with old wallets on new nodes, the reverse, and all new. Leaders, relays and a validator are killed, stopped and paused | None of 12,676 calls failed, and the charges were exact |
| Eight hubs die with receipts in no root, under a window of 40 s, with one validator paused | All was paid, whether their owners or the watcher froze them |
| `accept` takes 95% of the cap beside a busy gateway, which is killed six times | The shards met six conflicts. Of 23,771 calls only broken streams were charged less than they got, within their bound |
| `sales`, `statement`, `claim` and a watcher beside busy gateways, on both stores | 222 commands and 37,445 calls, and none failed |
| The check of the promises with `power_cut`, on seeds 633445 and 940695 | Every line held. The longest waits were 5.9 and 8.3 s |

Our first runs sent few layers, because the leader kept its log for an absent follower. The later ones wait until that log is purged.

## Not tried

A follower that skips a backlog in its own log, states of millions of pairs, a verifier without AVX-512, and Solana.
