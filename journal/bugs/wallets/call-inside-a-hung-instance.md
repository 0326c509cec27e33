# A call inside a hung instance waited for the whole fault

State: fixed
Found by: a search of the project's own records
Cost: At gateways that share a store, a silent request causes a probe every 2 s, and Python's blocking transport uses a thread for each order. The TypeScript SDK needs Node 20.3.

A load balancer cannot take a request back, and a wallet cannot tell silence from slow work.

| Option | Outcome |
|---|---|
| Repeat every request after 5 s | It passed the first test. But most calls to a model would be sent twice, and a call that had begun still waited. |
| Drop a silent request, and retry | If its work has just begun, that is a hang-up, and a sound stream is lost. |
| Repeat a request whose call has not begun | A slow hub would get several copies of each payment. |
| The same, but only while an instance misses its lease | Chosen. |

So wallets [probe](../../../docs/x402.md#silent-requests). A copy has the same `seq`, so the store acts on one of the two. A call that had begun must not run again. It ends uncharged with its instance's lease, after about 8 s.

[Two kinds of request](unpaid-request-is-not-repeated.md) still wait.

The tests are `test_a_call_that_reaches_a_hung_instance_is_served_by_another_within_10_s` and, for every wallet, `test_a_call_that_reaches_a_hung_instance_is_served_within_10_s_or_ends_uncharged`.
