# At the proxy, a retry with a new tracing header was charged again

State: fixed
Found by: an independent test of the proxy
Cost: Users who are told apart by a header other than the four usual ones cannot share an `Idempotency-Key` for the same request. The second is refused.

A retry had to repeat every header but nine. Any other difference made it a new call, in silence, so the spans of Datadog, Zipkin or Jaeger made each retry pay again.

A longer list alone would leave the next such header to do the same. So a request's hash now has two halves: what names the call, and the other headers. A known name with other headers is refused uncharged, since the earlier answer may not be its own, and a new call may be a second charge. The list has grown too, so that the usual tracers' retries are served.

The test is `test_a_retry_with_other_headers_is_never_a_second_call`.
