# Node took a broken answer for a whole one, if the gateway was stopping or had not read the whole upload

State: fixed
Found by: a tester of the clients
Cost: An answer of unknown length does not announce that its connection will close, so a client's next request on it may fail, uncharged.

A gateway was stopped while its API was thinking. The TypeScript wallet then gave its caller status 200, 42 rows of 100, and no error.

The gateway marks a broken answer by leaving out the final chunk. Node's `fetch` does not miss that chunk if the head has said `Connection: close`. Every head said so after SIGTERM, and so did [one that left before its upload was read](connection-closed-unannounced.md).

Only an answer with a length now says so. Hyper would add the header by itself, so it is told of a shutdown, and of a body that was dropped, only once the head is out. A malformed chunk before the cut would not have covered a kill. The TypeScript wallet also drops its caller's own `Connection` header. A proxy that says `close` by itself has the same effect on Node, with any server behind it.

The test is `test_node_sees_the_break_in_an_answer_on_a_connection_that_will_close` in `tests/attacks/gateway`.
