# An MCP call was charged although its server gave no response

State: fixed
Found by: an independent test with the official MCP server, and a search of the project's own records
Cost: A call with no response can end 0.5 s later, after a `ping`. A payer whose arguments make a tool crash or time out keeps its progress for nothing, as on any other route.

A server that gets SIGTERM ends its streams in good order. The payer saw "SSE stream ended without a response", and was charged 1,000. So was one whose server hung, answered 500, or broke off after some progress.

The gateway decided by the first message alone, and charged every ending that a payer could have caused. It now follows the whole answer, and notes whether this payer did cancel the call or end its session. One function decides from those.

Two cases need the server's word, which a `ping` in the call's session gives. A stream that can be resumed may have been ended on purpose, and its response is then still to be had. And a session may have been ended at another gateway.
To make both free would have given tools away. To record sessions in the store would have let anyone write to it for nothing.
The first fix asked only before the `ping` whether the payer had left, so one that fetched its response and ended its session in that half second paid nothing.

What is left: with a shared database, a server that loses a session and is up again at once, or is one of several behind a balancer, looks as if the payer had ended it. A client that gives up on a hung tool before the gateway does looks like one that cancels a sound tool.

The tests are in `tests/scenarios/test_tool_charges.py`.
