# One unpaid request could end a gateway

State: fixed
Found by: a review of the code, and an independent test of the gateway
Cost: None.

A message is parsed once to price it, and again to write it anew. The second parse was expected to succeed. But `serde_json` treats one private key specially, so a message with that key passed the first, failed the second, and aborted the process.

That is now `invalid_request`. The first fix missed the fields of a model's request that the gateway writes anew, where sorting moved the key to the front. No second parse is now expected to succeed. The key is also refused outright, since a server that repeated it would hide its report.

The test is `test_a_message_that_only_one_of_two_parses_takes_ends_no_gateway`.
