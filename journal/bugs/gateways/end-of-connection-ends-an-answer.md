# Half of a paid answer was returned as a whole one

State: fixed
Found by: an independent test of the clients
Cost: A paid answer with neither a length nor chunks is fetched again, and fails if it was not kept. The proxy holds back an answer of unknown length from a Node client whose connection may close.

A gateway was killed halfway through a chunked answer, and the TypeScript wallet returned 1,001 of 2,000 rows with status 200. nginx had added `Connection: close`, as it does to a connection's 1,000th answer. Node's `fetch` then takes the end of the connection for the last chunk. We had only avoided sending that header ourselves.
All three wallets also believed an answer that had no framing at all, as from a proxy that speaks HTTP/1.0.

Each wallet now treats such an end as a break: it fetches the stored answer, or fails. TypeScript learns from `fetch`'s diagnostic channels whether the socket had ended before the message did, which also works beneath a caller's own `fetch`.
Fetching again after every `Connection: close` would have failed whole answers that are not kept. A client of our own would have bypassed the caller's.

The proxy's Node clients have the same fault, and no wallet. If such a request was forwarded or asks to close, the proxy reads a paid answer of up to 64 MiB first, and sends it with a length or answers 502. That cannot cover a longer answer, or an event stream that is not a model's.

Tests: `test_the_end_of_a_connection_is_never_the_end_of_a_paid_answer` for Python and the proxy, its twin in `fetch.test.ts`, and `test_node_learns_of_a_break_although_its_connection_is_to_close`.
