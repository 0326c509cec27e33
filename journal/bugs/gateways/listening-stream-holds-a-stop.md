# An idle MCP client held a stopping gateway for all of `drain_s`

State: fixed
Found by: an independent test of the clients
Cost: None.

The gateway waited for every connection, and a client's `GET` never ends. A stopping gateway now ends such a stream once no tool's call can need it.

The test is `test_a_client_that_only_listens_does_not_hold_up_a_stop`.
