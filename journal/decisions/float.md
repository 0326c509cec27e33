# Credit waits in a float on the ledger

## The problem

A claim paid everything to the cold payee, credit included. So by default nothing online could refund a payer, and a refund key was money that a provider had to keep topping up. Whatever key orders refunds, its thief can too. The question was how little that key can be trusted with.

## The choice

Payouts fill a float up to a target, and the rest goes to the payee. The hot key orders refunds from the float, under two bounds: an account gets back no more than it has paid, and a day's refunds stay under the payee's ceiling. [The protocol](../../docs/protocol-ledger.md#floats-and-refunds) has the rules. Hubs, validators and roots did not change.

| Option | Outcome |
|---|---|
| A refund in the hub, as a second total for each pair | Not built. It changes leaves, trees, validators, exits and the hot path, and claims would still need a holdback. |
| A float with only the first bound | Tried, in 116 lines. A thief got back only what it had paid. But it could give away the float and all unclaimed earnings, and a payer in league with it bought for nothing. |
| That, and a daily ceiling | Chosen. |
| A ceiling as a share of recent earnings | Not built. A thief raises it by paying the provider, and then takes that payment back. |
| A bucket that refills, in place of days | Not built. It too lets two ceilings through in one day, and gives no block to wait for. |

The default is $100 a day, which is what a watcher leaves unclaimed before it claims at once. A provider that outgrows it loses only time.

## What the trial had wrong

- **It read the presented total.** On Solana a pair's account is swept after the window, and mirrors never hear of that. A later refund would have failed in the program and succeeded in each mirror. So a presented receipt now also writes a lasting row, in the payer's account. It holds what was really paid, and not the receipt's total, which a lying hub can inflate.
- **That row cannot be written for everyone.** Old blocks would then replay to a state that old checkpoints and accounts lack. It is written only for a provider that has a float, which only the new actions make. The price: a receipt that was presented before then does not count, and its credit can go back only by the old `Repay`.
- **It summed the stores' counts.** Beyond 128 accounts of one signer those share a row, which would have blocked them all. And a new store that takes in the ledger's count would have had it counted twice. So each account has one count of its own, which starts from the stores' rows.
- **Each payout passed the float's excess on.** Then the next claim would have emptied a float that somebody had just funded. Only `SetFloat` does that now.

## How we know

The model has the float, in two new scenarios of 14,626 and 9,072 states, and in random runs that are replayed on the real rules. Removing any of its six clauses breaks a promise. The pinned bytes of all older transactions and checkpoints are unchanged. The Solana program agrees with the mock on random refunds, and goes on from the accounts of 0.2.0 and of `8765dfb2`.

## What is left

- Anyone may claim. A claim that comes before the target is raised pays the credit to the payee, and refunds then wait for new earnings or for `FundFloat`.
- A thief can also set the target to 0, which delays refunds, or very high, which delays the payee. The payee undoes both.
- It could [inflate an account's count of refunds](../bugs/refunds/thief-inflates-a-count.md), until the counts were locked.
- On Solana a thief that carries its own refunds earns their fees, out of the float. Those count under both bounds.
- Nobody pays a carrier for the rent of a float's row, about $0.06 once for each provider.
