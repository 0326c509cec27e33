# `TRACE` showed a stranger the API's secret headers

State: fixed
Found by: the review of the gateway
Cost: None.

An API that answers `TRACE` as RFC 9110 says repeats the request's headers, and so the `upstream_headers` that the gateway had added.

A route with no `method` matched every method. It now matches neither `TRACE` nor IIS's `TRACK`, so a provider must name them to offer them.

The test is `test_trace_does_not_give_away_the_upstreams_key` in `tests/attacks/gateway`.
