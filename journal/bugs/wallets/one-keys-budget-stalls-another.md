# At the proxy, a stream waited a minute for another key's budget

State: fixed
Found by: an independent test of the clients
Cost: Streams that wait for the same key's budget start in any order.

All keys share one queue, and only its head is tried. A stream that lacked only its own key's budget could be that head. Such a stream now waits outside the queue, as other calls did already.

Test: the case on a stream that waits for its own spender's budget, in `books-cases.txt`.
