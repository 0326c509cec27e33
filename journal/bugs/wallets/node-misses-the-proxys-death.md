# Node could miss a kill of the proxy during a stream

State: fixed
Found by: a review of [an earlier fix](node-misses-a-break-in-a-stream.md)
Cost: Such an answer states a false length. A reverse proxy that sends `Connection: close` must pass it on unbuffered, as nginx does when it is told to.

After `Connection: close`, Node's `fetch` accepts chunks, gzip, deflate and brotli that just stop, and a process that is killed sends nothing more. Only a length shows the break, and a stream has none.

But Node ends a gzipped body at the first zeros after it, and then hangs up. So the proxy states a length that no answer reaches, and ends a whole answer in that way. It must leave the connection open: in a trial, a close before Node had read the end failed a whole answer. Node 20 and 26 did the same.

The proxy does this only if its own request says `Connection: close`.

The tests are `test_node_learns_of_a_kill_of_the_proxy_during_a_stream` and `test_node_gets_a_whole_stream_through_a_reverse_proxy_that_buffers`.
