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

## Several providers

Each provider saw only its own streams, so 20 streams of one wallet at two of them, on a deposit for ten, were cut short again. Only the wallet sees them all.

| Option | Outcome |
|---|---|
| A stream prepays its whole limit while another runs elsewhere | It is the only cure for several wallets too. But a limit is often a hundred times the cost, and not every provider gives refunds. |
| The payload says what the wallet needs elsewhere | It needs no more requests, but changes the order's format. |
| **The wallet asks for the balance, and uses it as one more budget** | Chosen. It costs one inquiry a minute at each provider, and only for a wallet whose streams overlap its payments elsewhere. |

The balance lags by a root, so the wallet takes off what it has signed elsewhere in this minute and the last. Some of that is counted twice, which only makes the last streams of a deposit run one at a time.
`test_streams_at_two_providers_on_a_deposit_for_10_are_whole_or_not_started` now gets ten whole streams and ten uncharged refusals.

## What is left

- A stream with none beside it starts even if the deposit could not pay its whole limit, as under a ceiling or a budget. To refuse it would refuse nearly every framework's default call on a small deposit. So one stream can be cut short.
- Two wallets at two providers share nothing but the hub, so their streams can still cut each other short. So can a withdrawal, or a call elsewhere that is no stream. Only prepaying, or a reservation at the hub, could cure the first two. Such a stream pays only for its text, which a test holds.
- Streams queue by the most that they can cost, so a small deposit runs fewer at once than it could, and one that has waited a minute is refused.
