# Parallel streams on a short deposit

## The problem

A stream is paid as it goes, and is charged for what it released. Wallets kept their streams within their budgets, but nobody knew the deposit until the hub refused a voucher.
These are from `tests/interop/test_scarce_money.py`, in one run each:

| | Before | After |
|---|---|---|
| 20 streams at once on a deposit for 10, with each of three clients | streams cut short, and charged | 10 whole, 10 refused uncharged |
| 24 streams of eight processes at two gateways, on the same | the same | 10 whole, 14 refused uncharged |

## Who can know the deposit

Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| The wallet asks the hub | An agent speaks only HTTP, to providers. |
| The wallet signs a total that is too high, to be refused | If it is not too high it is paid, and if it is it stays spendable. |
| The provider asks the hub | It changes the hub's protocol and the relays, and shows a provider a payer's spending as it happens. |
| The ledger's `deposited` alone | It is far too high for an account that has paid other providers. |
| **That, less what the newest root shows as gone elsewhere** | Chosen. Account leaves are public already, so nothing new is shown. |

The gateway works out the highest total that the pair can reach, and not what is left. Its own takings do not change that figure, so it can be cached.

## What to do with it

Our first thought was to have a stream prepay its whole limit once the deposit is near its end. But "near" must allow for any number of parallel streams, and a limit is often a hundred times the cost.
Small deposits would so become credit at one provider, which cannot be withdrawn. Telling the wallet the figure, to use as one more budget, fails with two wallets.

So the store, which sees all of a signer's wallets, keeps the sum of what their running streams can still need, and queues any call that would take some of it. No money moves early.
The deposit is looked up only for a call that overlaps a stream, so a lone call costs nothing more.
The wallet states the reserve, since only it knows its ceiling. It leaves the field out to pass a stream that its own program has stopped reading, which would otherwise be a deadlock.

The wallets' rule for budgets had two holes of the same kind. It counted only the streams at one provider, and a stream that had waited a minute started regardless. Both are closed.

## What is left

- A stream with none beside it starts even if the deposit could not pay its whole limit, as under a ceiling or a budget. To refuse it would refuse nearly every framework's default call on a small deposit. So one stream can be cut short.
- Two providers cannot see each other's streams, and each learns of the other's takings only from roots. Only a reservation at the hub could cure that, at a cost to every voucher.
- Streams queue by the most that they can cost, so a small deposit runs fewer at once than it could, and one that has waited a minute is refused.
