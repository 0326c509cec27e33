# The operator's `refuse` did not reach a provider's open connections

State: fixed
Found by: the review of everything that listens on the network
Cost: Each turn of a provider reads its rate, in place of each frame of vouchers.

A connection that never submitted stayed established after `refuse` or a weight of 0. 288 of them, asking for the status, starved an honest provider.

The class and the weight were looked up only at a hello or a submission. The connection's place now keeps a reference to the rates, and looks after every turn. A connection that has no turn keeps its class for its place only.

The tests in `crates/cli/tests/e2e/demotion.rs` show it.
