# Anyone could run a paid MCP tool for nothing behind Meterline's `ServerScheme`

State: fixed
Found by: a search of the journal and the documents
Cost: Meterline cannot be used with `x402.mcp.create_payment_wrapper` at all. No wallet could pay through it before either.

Three calls with an empty payment ran a tool three times. The results were withheld, but the work was done.

The official wrapper for FastMCP runs the tool between `verify_payment` and `settle_payment`, whatever the flow, and in the `upfront` flow every payment is "valid". The fault is in that package, but the promise was ours.

The callers that honour the flow pass a transport context to `verify_payment`, and that wrapper passes none. The Python plug-in now aborts a verification that has none, so the tool does not run. The TypeScript package `@x402/mcp` was not examined.

The test is `test_a_caller_that_works_on_a_verdict_is_not_told_that_an_empty_payment_is_valid` in `tests/attacks/gateway`. It makes the wrapper's calls, since `mcp` is not among the pinned packages. The case was also run by hand with the real wrapper and mcp 1.30.0, before and after the fix.
