# Node can miss a kill of the proxy during a stream

State: open
Symptom: If the paying proxy is killed, a Node client that is told `Connection: close` can take a part of an event stream, or of an answer over 64 MiB, for all of it.
Found by: a review of [an earlier fix](bug-new-node-misses-a-break-in-a-stream.md)

Node's `fetch` then accepts both chunks and gzip that just stop, and a process that is killed sends nothing more. Only a length would show the break, and a stream has none. A reverse proxy that keeps connections alive avoids it.

Test, expected to fail: `test_node_learns_of_a_kill_of_the_proxy_during_a_stream`.
