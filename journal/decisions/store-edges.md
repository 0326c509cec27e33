# A store's first root, a hub's last payments, and smuggled requests

Two reviews left four ways to lose money. Each was first reproduced by the test that now guards it.

## A new store could lose more than its cap

It took payments before it had read any root, and then assumed that the first root paid for them. A thief repeated one old receipt, and took 110 under a cap of 100.
The excess is whatever the provider had earned before, up to a second cap.

| Option | Verdict |
|---|---|
| Forgive what the first root's pair leaves prove was paid | Unsound. The leaf proves that the old receipt was paid once, but that may have been for work that an earlier store served. |
| Forgive nothing | Sound, but honest takings from before the first root would use up the cap for ever. |
| **Take nothing until one root was read** | Chosen. It needs one validator, once for each hub in a store's life. That is the only time that a validator is on a voucher's path. |

The first payment used to wait 1 s for the leaf. It now waits up to 20 s when it cannot do without, so that one slow validator causes no refusal.

## Credit after a freeze was on by default

A gateway with no `instance` setting took itself for the only one. With two such gateways, a payer bought work at one, replayed the voucher at the other while the hub was silent, and got its price back after the freeze.

We looked for a rule that a store could check alone, such as "my own last receipt left this pair at exactly `total - price`". The test is built to defeat that: the payer takes the step before at the gateway that it will cheat.
That gateway then sees exactly what it would see if the payment were new. So no local rule can be both safe and fair, and the provider must say `counts_all_payments = true`.
Holding a shared count no longer implies it, because one forgotten `count_address` would open the same hole.

The price is that by default an honest payer loses the step of a payment that was in flight at a freeze, if the provider is paid for it. Only attempt ids in the root, or a count that every instance must join, would remove that.

Such credit now joins the store's takings. Before, the same surplus also stayed as room under the cap, which the next change would have let a hub use.

## A receipt that came just after the news of a freeze bought nothing

It was dropped, although the frozen root might pay for it. We considered keeping it aside until the ledger had paid it. That needs a new durable state, and a crash between presenting and crediting would still charge the payer for nothing.
It also protects nobody: the voucher was sent before the news, so a dishonest hub could have sent the same receipt a moment earlier. So such a receipt is now taken like any other, under the cap, and the watcher presents it.

## Request smuggling was real

Python's `http.server`, with keep-alive, ran a paid request that was the body of a free one. It worked with POST too, and through a paid route whose request the API refuses, which is refunded.
So refusing bodies on GET, or on free routes, would not have closed it. By default, every body that passes through unread is now sent with `Connection: close`, and its connection is never reused.
That costs one connection to the API for each such request, which we have not measured. A provider whose server discards unread bodies can set `upstream_drains_bodies` to have reuse back. Model calls still share connections, because the gateway writes their bodies.

## Attacks on the review's other fixes

- The ceiling over redirects held in all four Python transports: across origins, with 303, with a free hop between paid ones, and with no settlement header.
- One payer cannot take every place for a call, but several signers can. Five took all 64, for 8 first payments each beyond the first payer's. By arithmetic, the default of 8,192 takes 513.
- An answer that is too long is charged, and the stock OpenAI client does not retry it. But answers count against no memory budget while they are being read: 16 such calls at once took the gateway to 680 MB. Large answers are now read four at a time.
