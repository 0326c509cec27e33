# How the leads of the search of 0.2.0 ended

The independent tests of 0.2.0 ended with suspicions that came from reading. "Read" means that nothing was run for the verdict either.

## Those that were bugs

| Suspicion | Its entry |
|---|---|
| A redirect takes the proxy's key elsewhere | [Fixed](../bugs/wallets/redirect-takes-the-api-key.md) |
| A queued call does not follow a move | [Fixed](../bugs/gateways/queued-stream-misses-a-move.md) |
| One key of a proxy delays another | [Fixed](../bugs/wallets/one-keys-budget-stalls-another.md) |
| A free call counts against a key's budget | [Fixed](../bugs/gateways/proxy-guesses-a-keys-charge.md) |
| Python polls past its timeout | [Fixed](../bugs/wallets/python-polls-past-its-timeout.md) |
| Only a leader checks `epoch_ms` and `key_file` | Fixed: [one](../bugs/replicas/bad-epoch-passes-a-rolling-restart.md), and [the other](../bugs/replicas/follower-takes-a-wrong-hot-key.md) |
| A new `replica.listen` hides an old disk | [Fixed](../bugs/replicas/old-disks-on-other-machines.md) |
| Failed starts add log files | [Fixed](../bugs/replicas/failed-starts-pile-up-log-files.md) |
| A full hub's refusal is accepted later | [Fixed](../bugs/hubs/full-hubs-refusal-is-accepted-later.md) |
| A promoted standby repeats a refund | [Fixed](../bugs/refunds/unnoticed-copy-refunds-twice.md) |
| A cut key passes for a title | [Fixed](../bugs/stores/cut-first-key-is-skipped.md) |
| A step of the clock ends leases, or drops a charged call | Fixed: [one](../bugs/stores/clock-step-ends-leases.md), and [the other](../bugs/gateways/clock-step-drops-a-lost-answer.md) |
| A name that the database cannot encode fails its batch | [Fixed](../bugs/stores/database-encoding-stops-sales.md) |
| Unpayable refunds stop others | [Fixed](../bugs/refunds/unpayable-refunds-stop-others.md) |
| A crash or a migration pledges a due answer's price | Fixed: [one](../bugs/gateways/crash-pledges-a-due-answer.md), and [the other](../bugs/gateways/migration-drops-a-due-answer.md) |
| Restored credit is stuck at a dead or frozen hub | Fixed: [one](../bugs/refunds/restored-credit-waits-for-its-hub.md), and [the other](../bugs/refunds/old-credit-at-a-frozen-hub.md) |
| A large answer delays a lease | [Fixed](../bugs/gateways/large-answer-ends-a-lease.md) |
| A redirect shows the API's key | [Fixed](../bugs/gateways/redirect-shows-the-apis-key.md) |
| Small credit of two accounts stays | [Fixed](../bugs/refunds/credit-of-two-accounts-stays.md) |
| The refund key passes as the next hot key | [Fixed](../bugs/refunds/refund-key-becomes-the-hot-key.md) |
| `add-hub` says not to finish it | [Fixed](../bugs/hubs/add-hub-says-not-to-finish.md) |
| `accounts open` prints dead accounts | [Fixed](../bugs/ledger/dead-accounts-pass-for-open.md) |
| A retired hub pages providers | [Fixed](../bugs/stores/providers-alerts-miss-and-misfire.md) |
| `fund` and `cash-out` pay an address with no key | [Fixed](../bugs/solana/fund-refused-but-paid.md) |
| A shortage or a full queue aborts a seal | Fixed: [threads](../bugs/hubs/shortage-of-threads-ends-a-hub.md), and [descriptors](../bugs/replicas/lack-of-descriptors-aborts-a-hub.md) |
| A damaged answer stops all instances | [Fixed](../bugs/stores/damaged-answer-stops-the-store.md) |
| A resumed tool's result, and a stop at another instance | Fixed: [one](../bugs/gateways/resumed-result-is-free.md), and [the other](../bugs/gateways/hung-tools-session-ended-elsewhere.md) |
| A deleted row is not noticed | [Its entry](../bugs/stores/deleted-row-is-not-noticed.md) |
| A gateway behind a relay counts a dead hub as connected | [Fixed](../bugs/relays/idle-gateway-behind-a-relay.md) |
| `payments` lists less than a key's sum | [Fixed](../bugs/hubs/payments-omits-a-retried-call.md) |
| A nearly full disk keeps no small answers | [Fixed](../bugs/gateways/nearly-full-disk-keeps-no-answers.md) |
| Behind a facilitator, a duplicate of a running call runs too | [Open](../bugs/gateways/facilitator-runs-a-duplicate.md) |
| A reset in a TLS handshake ends a gateway's start | [Fixed](../bugs/stores/broken-handshake-ends-a-start.md) |
| `refund` gives a wrong reason where no credit is left | [Fixed](../bugs/refunds/no-credit-is-called-kept.md) |

## The others

| Suspicion | How it ended |
|---|---|
| After `forget-store`, a holder of `2e0b9e42` converts without an idle member, whose credit is lost | Not reproduced in one try with that program. The member sold and stopped, the store was forgotten, and the holder ran for 18 s of new roots. Today's program still refused it, named the member, and merged both |
| Solana's node keeps no return data by default | True, by its source. The mirror's page now names the option |
| New nodes get the ledger's old addresses from the fleet file | True, by reading. The page on members now says to update that file |
| The Kubernetes file names an old image, and no authority for its database | True. It now says what to give for both. It has never run in a cluster |
| A failed clean-up in PostgreSQL is silent, and skips later steps | Read: it now warns, and skips nothing |
| Lamports at the program's or the buffer's address block `deploy` | Read: it still uses `CreateAccount`, so this probably holds. It comes before any token moves, and a new folder has new addresses |
| `migrate-store --to` drops the note of whose receipts a frozen hub's root lacks | Read: true. It can only hold a refund back, and is part of [an open bug](../bugs/refunds/unpaid-sum-holds-back-refunds.md) |

## Never tried

None of these suspects a particular loss or wrong answer.

- **On Solana:** a spare node that spoils the blockhash, marks that use up a mirror's wallet, a node that refuses to list accounts, waits at slots of 400 ms, and a review of the last four fixes of [the program's review](../decisions/solana-review.md).
- **In PostgreSQL:** a slow statement while the server has no connection to spare for the probe.
- **Long waits that were seen once:** 30 s after a follower's death, 16.9 s after a relay's, followers that lost sight of their leader during a delta, and 18 unserved vouchers in `watchers.toml`.
- **Gaps in the tests:** changes of members at full rate, the models' larger scopes, the guides under systemd and in containers, and many repeats of the three races that were fixed from reading.
