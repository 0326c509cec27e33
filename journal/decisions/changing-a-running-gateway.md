# Changing prices and keys while gateways serve

Only the chosen options were built. The others were reasoned.

## Prices

A price changed only by a restart. While one or two of three gateways had another price, 58 to 78 of 300 calls failed at `2e0b9e42`, because a retry could reach another gateway than the one that named its terms.

| Option | Verdict |
|---|---|
| More retries in the wallets | They have six now. That makes a failure rare behind a random balancer, and does nothing for a stock x402 client. |
| Prices in the shared store | It would cover restarts too, but changes the store's format, and one gateway's bad file would reach all. |
| Offer new prices only after a delay | No gap is left, but a provider who reloads sees no change. |
| **Keep taking the replaced prices for a while** | Chosen. Every gateway knows those, so one retry is enough. |

Our first sketch named the new price at once. After a fall, a stock client would then approve less than a gateway that has not been reloaded demands. So a 402 names the higher fixed price, and the lower is charged.
A model's bill is checked against the table that its payment accepted, so the same does not work there.

A file in which a setting that needs a restart has changed is refused whole. To take its prices alone could sell a new model through the old upstream.

## The hot key

`replace-key` stopped all gateways for 11 s, and none could start with the new key beforehand.

| Option | Verdict |
|---|---|
| Both keys are good on the ledger for a while | It changes the ledger, hubs, relays and validators, and a stolen key would stay good. |
| Start new gateways that wait for the ledger | A store in a folder has one process, and streams at the old gateways could not pay. |
| **The gateway holds the next key, and changes over in place** | Chosen. All its links share one identity, and reconnect and resend as after any lost connection. |
