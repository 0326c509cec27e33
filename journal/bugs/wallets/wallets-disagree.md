# The three wallets read some replies differently, and copied the gateway's deadlines

State: fixed
Found by: a review of rules that are written twice
Cost: About 20 more bytes in the head of each answer.

| Reply | Was |
|---|---|
| A response to a paid request, with no settlement | Free to the SDKs, which then never listed the call as unanswered. It is now in doubt. |
| A bill whose charge cannot be read | A charge of 0 to the SDKs. It is now no bill. |
| An empty `due` or `bill` | An error or a charge of 0 in TypeScript. |
| A `due` that cannot be read | Passed on as the answer by the proxy. |
| A long event | Allowed 16 Mi characters in TypeScript, and 4 MiB in the proxy. All now allow 16 MiB. |

All three also assumed the gateway's default timeouts. They gave up on a call that was still running, and on a stream that was still waiting for its money. The gateway now states both.

Tests: the last cases of `sdk/wallet-cases.txt`, which now time their pauses and can hold any JSON, and "an event's length is counted in bytes".
