# A caller that gave up was held by its wallet

State: fixed
Found by: an independent test of the clients
Cost: `on_payment` can be told of a payment after such a call has returned.

Closing a stream waited for its payment under way, which a paused hub made 26 s. After a cancellation or a timeout that payment now goes on alone.
The adapter for `requests` also gave the wallet no timeout, and took a stalled body for a broken one. And each second payment left a listener on the caller's `AbortSignal`.

The test of the first is `test_a_caller_that_gives_up_does_not_wait_for_its_streams_payment`.
