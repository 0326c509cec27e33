# One door into a provider's store

Four bugs had one cause, which was that a provider had several ways to take a payment, and they could be mixed:
[`accept` with no id](../bugs/stores/accept-killed-as-it-prints.md), [`accept` beside a gateway](../bugs/stores/paused-accept-stops-a-gateway.md), [bare vouchers in a repair](../bugs/stores/lost-rows-of-bare-payers.md) and [a bare `Provider` beside a store](../bugs/stores/bare-provider-beside-a-later-store.md).
Earlier fixes had taught each way about the others: a bitmap of pairs that might have paid both ways, a tally that bounded each presumption, and a record of which run owed which verdict.

| Option | Outcome |
|---|---|
| Go on teaching them | Each of those fixes had been followed by another bug. |
| Delete bare vouchers | It is the simplest, but many scenarios pay through them, and a provider with no HTTP API would have no command. |
| Keep both, and never mix them | **Chosen.** The bitmap, the tally and the owed verdicts are deleted. |

## A store's kind

It is a memo, and no field of the format. If it is lost, the store's contents decide again, and that is also how a store of an earlier release gets its kind. A gateway chooses at its start, and a library's `Keeper` at its first payment, so a program that opens a store to sell and takes only bare vouchers still works.

## The conversion

A row knew nothing of bare steps, so its total could be too low, and its gaps could hold them. A gateway's first start raises each row to what the store has taken. The attempts below that total get what the pair has paid and had nothing for. Bare attempts with no answer become attempts of the row, so their payments become credit.

- **The store may no longer have the voucher** for that total, since receipts go once a root holds them. Dropping the row would have lost where its credit is refunded to. So the row stays with no signature, and the next order asks the hub for one.
- **Instances may convert at once.** A finding holds only if the pair's row and the balance are as they were when it was worked out. The first draft stopped after one pass, which would have skipped a signer's second account. Passes now go on until one changes nothing. That never came while each pass gave an open attempt a new date, which a scenario found.
- **It does not wait for a root,** as the tally did, because it credits nothing above a total that the store has seen.

## The repair

The plan was a column for the account in the table `received`. That cannot be filled in for the past, and for the future `pair` has the same sums. So one record has what the books lacked when they were first found sound. It is empty for a new store.

That record also ends the need for a trace of a lost row. One old test deleted a sale, its call and its row, and demanded no credit. That database is the same as one in which a payer that bought nothing has lost its row, and the payer gets the doubt.

## A bare `Provider`

It names a reserved store. That needs no change to the ledger. Its commands and its watcher treat the name as none, so they work as before. `pay --provider-key` takes no name: it is for trying a fleet out, and each use would make the next gateway ask for `forget-store`.

## Tests that changed

The simulation's story `bare-vouchers` played the mixed mode, and is gone. The scenarios that mixed the two ways keep their assertions, and now make a mixed store and convert it.
