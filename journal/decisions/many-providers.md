# One proxy for many providers

## The problem

A proxy paid one provider. An agent with 500 needed 500 processes, folders and budgets, and restarted them to change an API key. The wallet already kept a pair for each provider, so the folder's format has not changed.

## How a client names a provider

| Option | Why not |
|---|---|
| `HTTPS_PROXY` | The proxy would have to end TLS with its own authority, which every client must then trust |
| A header, or the `Host` | Not every client can set one, and the proxy refuses foreign hosts against DNS rebinding |
| Any origin in the path | Whoever has an API key could pay a site of its own, and reach every host that the proxy can |
| A port for each | 500 listeners, and a change of the list needs new ones |
| **A listed name at the front of the path** | Chosen. A client still changes only its base URL |

`--to` and `--providers` exclude each other, since a name could hide a path of the lone provider.

To a client, all providers are then one origin. That made three faults which one provider never had:

- **A redirect to `/other/work` or `../../other/work`** would spend at another provider, and take the body along. Each `Location` is resolved against the provider's own URL first, and then gets the name.
- **A cookie with `Path=/`** would be shown to every provider by a client with a jar, as httpx has. Paths are put under the name.
- **Idle connections** of providers that were called earlier kept all the descriptors. With a limit of 150 files and 160 names, calls failed with 502. When the limit is reached, all idle ones are now closed.

## Reading the files again

The gateway reloads on SIGHUP. The proxy looks twice a second instead, since a key that is taken out should end with no second step. A text counts only once two looks agree, because half a line may be a valid key with no budget.

To keep the old keys whenever the file is invalid would let a slip on one line keep a withdrawn key alive, and an emptied file too. So a key that has left the file always ends. A missing file changes nothing, since some owners delete it after the start, or give a pipe.

## Speed

`proxy_load` at 8,000 calls a second, with the proxy on two cores of a crowded machine, in turns. The stand-ins check nothing, and providers follow Zipf's law.

| | µs a call |
|---|---|
| `8765dfb2`, one provider | 171, 174, 173 |
| Now, one provider | 158, 166, 180 |
| Now, 500 providers | 173, 186, 189 |

So 500 providers cost about 9% more than one, and the proxy is no faster than it was. **The floor of 30,000 calls a second on four cores is missed:** it needs 133 µs, and this cost allows about 22,000. That rate is computed. The highest that was run is 10,000, with the load on the same four cores.

| Share of the profile, with 500 providers | |
|---|---|
| The kernel, with the log's syncs | 28% |
| The voucher's signature | 18% |
| The order's signature | 9% |
| Adding up all pairs for the budget | 2%, and it grew with the providers. It is now one running sum, whose gain was not timed alone |
| All else | Flat: no other function of ours has 1% |

The voucher costs twice what the order does, because its nonce carries the folder's mark, which the faster library has no interface for. What stands in the way is signing in constant time in batches, and the JSON of both headers. Neither was tried.

## Open

- A provider can name thousands of ids in its offers. That fills the wallet's 4,096 places, and new providers then fail until a restart, or for good if each id was signed for. The SDKs have the same bound. We read this in the code, and did not run it.
- With `--account` and no network file, the first provider that takes a payment decides the ledger for all.
- A slow provider can hold all 4,096 of the clients' connections.
- `tests/promises` does not play many providers. `tests/scenarios/test_many_providers.py` does, on two real gateways, with kills of the proxy.
