# nginx kept giving a call to an instance that had no store, while two others were selling

State: fixed
Found by: the check of the promises, seed 4008
Cost: nginx asks a gateway before each request, and opens a new connection for the request itself. Neither was measured. A gateway no longer passes on the path `/.meterline-ready`.

A call waited 11.0 s. Its third order spent 5.3 s in an instance whose database had stopped answering, and the next seven got `meterline_busy`, with growing pauses.

nginx has no health checks, and passes over a server only if it cannot connect. So each request had one chance in three of reaching the instance that could not sell, and no choice of pauses bounds that. The same held for an instance that was paused or draining. The check also ran a file of its own, and not the one that we ship.

Now `deploy/nginx.conf` asks the gateways in turn for `/.meterline-ready`, and gives the request to the first that is ready, or else to any that answers. Every test with nginx runs that file. A refusal for want of a store also closes its connection, since a balancer of connections would send the retry down the same one.

## Every wait on a call's way

[A later fix](../hubs/call-waits-at-an-instance-without-its-hub.md) has shortened those of 25 s.

| Wait | At most | How often, for one fault |
|---|---|---|
| nginx's check of a silent instance | 1 s | It is then passed over for 2 to 3 s, by all requests |
| nginx's check of one that is dead or not ready | A round trip | The same |
| A statement whose server is silent | 2 s until a probe, and 4 s for that | Once. All who wait share the failure, and the instance is not ready until a commit succeeds |
| A call that a lost instance had begun | 6 s of lease and 1 s until a sweep | Once, and from the start of the fault, so it overlaps the line above |
| A wallet's pause after such a reply | 1.3 s | Once after those, since the next request reaches another instance |
| The hub | Its failover, with 25 s of patience | Once. Only a hub's fault causes it |
| The ledger, for a new pair's signer | 1 s | Only a fault of the ledger causes it |
| The ledger or a validator, for a deposit or a move | 3 s each | Once, since a timeout is remembered for 30 s |
| An earlier order's receipt | Until 1 s after the order's arrival | It overlaps the others |

So an instance's fault costs 7 + 1.3 s, and the ledger's 1 + 3 + 3 s. These are sums of the constants. Faults of an instance and of a hub in a row can still add up to more than 10 s.

Three waits are longer, and belong to a request that an instance already holds. One that is inside an instance as it hangs cannot be told from slow work, and nginx must not repeat it. Finished work waits up to 25 s for the store, since the alternative is to throw it away. And [a silent connection to a sound database](../stores/silent-connection-holds-a-call.md) is given 15 s.

## What we did not do

| Option | Why not |
|---|---|
| `proxy_next_upstream http_503 non_idempotent` | It repeats a customer's `POST` after a crash or after the API's own 503, and does nothing for a paused instance |
| Stop listening while there is no store | Free routes and customers would fail with the database, and payers would get no reason |
| One group for checks and requests, with `hash $request_id`, which keeps connections open | A real request can be the one that tries a failed server again, and a whole outage becomes 502 for everyone |
| Other pauses in the wallets | They change the odds, and give no bound |

The [short first pauses](../stores/long-pauses-after-one-instances-outage.md) and [listening late](calls-queue-at-a-starting-gateway.md) stay. They cover the seconds between two checks of other balancers. The fix for seed 749130 was in the search for a hub's leader, and has no part in this.

Tests: `test_no_request_goes_to_an_instance_that_cannot_sell`, and the others in its file.

Seed 331069 had waits of up to 19.7 s on five cores that other suites shared, where the checker itself stalled for 8.7 s. On six cores of its own its longest was 5.3 s.
