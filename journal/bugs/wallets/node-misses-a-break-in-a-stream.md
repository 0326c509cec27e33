# Behind a reverse proxy, Node took a broken stream from the proxy for a whole one

State: fixed
Found by: a review of [an earlier fix](../gateways/end-of-connection-ends-an-answer.md)
Cost: One more copy and a checksum for each such answer to Node.

After `Connection: close`, Node's `fetch` takes the end of a connection for the last chunk. The earlier fix gives an answer a length, which an event stream or an answer of over 64 MiB cannot have.

Those now go in uncompressed gzip. Node also accepts gzip that is cut short, so a break is sent as an invalid block.

Test: `test_node_learns_of_a_break_in_a_stream_that_is_not_a_models`.
