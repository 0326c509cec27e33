# Over HTTP/1.0, an answer that was broken off looked whole

State: fixed
Found by: the review of the gateway
Cost: None.

A client that spoke HTTP/1.0, as nginx long did by default, got `200`, half of the body and an orderly end when the API crashed.

HTTP/1.0 has no final chunk to leave out. Such a connection now has `SO_LINGER` set to zero from its first answer until hyper shuts it down in good order. So it ends with a reset if the answer fails, if the connection is evicted, and if the gateway is killed.

The test is `test_only_a_whole_answer_looks_whole_over_http_1_0` in `tests/attacks/gateway`.
