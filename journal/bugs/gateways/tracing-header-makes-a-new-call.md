# At the proxy, a retry with a new tracing header was charged again

State: fixed
Found by: an independent test of the proxy
Cost: Two users of one API key cannot share an `Idempotency-Key` for the same request, and a retry cannot change its cookies. Either is refused. The hashes differ from those of unreleased builds, so a retry across an upgrade from one is a new call. 0.2.0 has none.

A retry had to repeat every header but nine. Any other difference made it a new call, in silence, so the spans of Datadog, Zipkin or Jaeger made each retry pay again.

A longer list alone would leave the next such header to do the same. So a request's hash now has two halves: what names the call, and the other headers. A known name with other headers is refused uncharged, since the earlier answer may not be its own, and a new call may be a second charge. The list has grown too, so that the usual tracers' retries are served.

**A first form failed.** It counted `Cookie`, `Authorization` and the headers for API keys in the name, so that each user had keys of its own. An independent test of the fix then had a retry charged again, because the client's cookie jar had changed.

The test is `test_a_retry_with_other_headers_is_never_a_second_call`.
