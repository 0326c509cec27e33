# An Express handler that threw after its answer ended its service, and was charged

State: fixed
Found by: an independent test of the plug-ins
Cost: On a priced route, a header or an end that comes after the answer is ignored, where Node would report an error.

The official middleware holds an answer back until its settlement returns. Since [the plug-in confirms each call](service-fails-after-its-settlement.md) that takes a round trip, in which the answer looks unsent. So Express wrote an error page too, and the middleware sent both.

The first answer now stands: the plug-in puts its head back, and drops the second. To report the head as sent would not do, since Express then destroys the socket.

An independent test broke the first version twice. The middleware read the second answer's status before the head was put back, and charged by that, so the status now stays the first's. And a middleware for sessions swallowed the second end, so now any later header also has the head put back.

The tests are `test_a_handler_that_throws_after_its_answer_spoils_neither_that_nor_its_service` and `test_the_first_of_two_answers_decides_the_charge`.
