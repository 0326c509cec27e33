# Converting providers' stores

## The problem

Selling by orders changed the provider's store from format 10 to 11, and put one store in the place of a holder and its members. Until then a store of another format was refused.
Credit and unrooted receipts exist nowhere else, so that would have cost payers and providers money at the upgrade. Nothing tested that any stored data opens in a later program.

## The samples

Before any format changed, `2e0b9e42` wrote [two samples](../../tests/scenarios/samples/README.md), of about 0.4 MB each. Four things stood in the way of a test that passes anywhere and at any date.

| Obstacle | Rejected | Chosen |
|---|---|---|
| Leases end, so a fresh sample would take other paths than an old one | Faking the date in the test | Writing the sample with the clock 800 days back. The ledger counts blocks, so no hub becomes silent meanwhile |
| A store has no snapshot before 4 MiB of log, and signatures do not compress | About 10,000 payments for each store | 135 sales of a route whose name has 16,000 letters |
| Addresses are on the ledger, and the machine's records go by the data's own ids, so a second run finds an old copy | Network and mount namespaces, which not every machine allows | One sample's tests take turns, and remove its records |
| A live hub hides a store that has lost its receipts | | Two of three hubs are dead, so only the stores' receipts and attempts get that money paid |

Wrong guess: we waited for the validators to be ready before asking for proofs. With no hub running they did not become so in 90 s, although they served proofs.

## Undecided payments

A store of format 10 has attempts with a price. The rules of orders have none: they credit the rise of a pair's total.

- **Ask the hubs during the conversion.** This was the first design. A hub that is dead and not yet frozen would hold up the upgrade for a day, and the watcher with it. Not built.
- **Keep the old recovery for old attempts.** That leaves old rules running beside new ones on the same pairs. Not built.
- **Make them new attempts, with the pair's newest total just below the lowest.** That total is not proven, since the voucher may have been early. The payer's next payment would be credited short. Not built.
- **Make them new attempts, with the highest receipt as the newest total.** At a frozen hub, a new store's first attempt of 7 on a total of 907 would get 907.

We chose the last, and gave an attempt a lower bound on what can be presumed paid. The conversion sets it by the old rule: the lesser of the price and what no store has taken. A receipt for the attempt still gets its whole step.
Old stores drop rooted receipts, so the pair has no signature, and its row goes with its last attempt. The hub is then asked for the total.

## In place, and at the same position

Writing a new file needs a rename that the database, its log and its mark cannot make together. One SQLite transaction on the file has no such state between.
A lone store keeps its name, generation and end of log, so the witness, the ledger's position, `adopt-store` and backups needed no code. A merge adds one to the end of the log, which makes the holder's earlier files an old copy.

The members' files are only read. Marking them would have needed a commit across files, and a member's store takes no payment without a holder.

## Into PostgreSQL

An import straight from format 10 would serve one upgrade. We convert the file first and then copy any embedded store, which is also how a provider grows from one instance.

Copying first and telling the ledger afterwards has a gap: after a crash in between, the file can sell on, and the stale copy would later win by its higher generation. So the copy is written as refused, and is released only once the ledger has its generation.

## What is not carried over

- The keys of settlements and of charges in doubt. Only a payload or a wallet of the earlier release can name them, and the new gateway takes neither. Those charges stand.
- The allowance that a lost member had in hand. Its last report stays in the count. To count the allowance as taken would report it as unpaid at every freeze.
- In a move into PostgreSQL, the stored answers.

The time and memory for a large store were not measured. The conversion reads what a start and a compaction read, and all past days' sales besides.
