# A paid request could fail because the gateway had closed the connection of its 402 without saying so

State: fixed
Found by: a test that failed now and then
Cost: A request whose body is not read before its answer, such as an unpaid `POST`, now always ends its connection.

The test of large uploads failed once on a busy machine, with a body of 1,000 bytes: "Server disconnected without sending a response".

The 402 had left before the body arrived. Hyper then closes the connection, but it has already written a head that keeps it open, so the wallet used it for the paid request. The server now adds `Connection: close` to any answer whose request has not been read to its end, [if that answer has a length](node-takes-a-cut-answer-for-whole.md).

The test is `test_an_answer_that_comes_before_its_requests_body_says_that_the_connection_closes` in `tests/attacks/gateway`.
