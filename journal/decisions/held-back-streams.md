# What hops and the gateway hold back

Three tests of deployments each cost a payer money. They are now in `tests/scenarios/test_hops.py`.

## A hop holds back a request for money

Behind a compressing proxy a payer got 0 of 600 words, and was charged 1,560. The request for more money lay in the proxy's buffer, and the stream timed out. The only defence was a header for nginx.

| Kind of hop | Cure |
|---|---|
| nginx | `X-Accel-Buffering: no`, now on tools' and routes' event streams too |
| A compressor that obeys `no-transform` | That directive |
| A compressor that does not, or any buffer of a fixed size | Once a paused stream's request is a second old, 64 KiB of notes that do not compress follow it |
| A hop that waits for whole answers, or has a larger buffer | **None.** It cannot carry a stream, and to the gateway it is a payer that reads and does not pay. |

Padding costs a second and 64 KiB for each payment behind such a hop, and the same bytes where a hub is slow. To pad every request at once would save that second, but add 64 KiB to each 100 tokens for everyone. It is sent as notes, since wallets drop those that they do not know, while a comment would reach their readers.

`Content-Encoding: identity` stops many compressors too. It was not used: HTTP reserves that name for requests, and the paying proxy would then no longer frame a stream for Node.

The last row was [cured later, in the wallets](../bugs/gateways/hop-that-waits-for-a-whole-answer.md).

## The gateway holds back a tool's keep-alives

Nothing left before a tool's first message, so that the head could name the true charge. A client that allowed 25 s of silence timed out on a tool of 35 s, and was charged.

To begin the response after 15 s, as for models, would have cured that one case. But a server that pings every 2 s may have clients that allow 5. So the first keep-alive after one second now starts the response. Such a head names the price, as it already did after progress, and a call that then fails is cut, so that its wallet asks what it cost.

That second was first counted from the server's head, and the test still failed: under 2026-07-28 the official server sends its head together with its first keep-alive. It now counts from the call.

## MCP's methods

A paid task could not get its input, since `tasks/update` had no price. The list was checked against the official Python package's table of each revision, and against the tasks extension. `notifications/tasks/status` and the two methods of resource subscriptions were missing too. `tasks/list` stays out: behind a gateway all payers are one client, so it would show each the others' tasks.

A tool in `free_errors` that failed inside a task stayed charged, since a task is charged for its handle.

| Way | Outcome |
|---|---|
| Refund when `tasks/get` shows a failure | A confirmed charge is final, and its row lasts ten minutes. |
| Charge when the result is fetched | The payer could spend the credit first, and have the work for nothing. |
| The gateway follows the task | It holds the funds and a place for hours, and a restart gives every task away. |
| Such a tool runs as no task | Chosen. From 2026-07-28 on the server decides, and may not use a task unless the client declares the extension, so the gateway removes that. Under 2025-11-25 the client asks, and is refused as by a tool that forbids tasks. |

A server that answers with a task all the same is charged for it.

## A tool that its wallet gives up

The gateway reads a running tool's row once a second. `RunningCall::changed` would be quicker, but it begins with a read every 5 ms, and most calls are never given up. With no session, under 2026-07-28, closing the connection is the cancellation. An older server may ignore a close, so it gets the notification, and is read on.

## A request whose payer has left

A call counts as begun only once its request has a connection. If its payer leaves before that, the call is unfunded again, so a retry runs it. To close it as free would have failed a payer that had only lost its connection.
