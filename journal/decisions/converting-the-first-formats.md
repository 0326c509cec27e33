# Converting the first release's data

## The problem

The bug fixes after `73de72d` raised a folder's format from 8 to 13, and a store's from 1 to 10, and refused the older ones. We found what differs by reading the whole diff of the rules and the stores. A validator's objects and the genesis had not changed.

## A replica's log

A voucher gained a stamp and a transaction gained a field, and nothing in a command's bytes says which release wrote it.

- **Replay the tail with the old rules, and save a checkpoint.** One replica cannot know which of its entries are committed. Not built.
- **Leave the log, and remember where the old entries end.** A leader sends those entries to followers that have no such note. Not built.
- **Rewrite each command,** which we chose. Every replica gets the same bytes for the same entry. The layers of pairs and statements stay as they are, so only the log and the accounts are copied.

An old hub's commands have exact successors. The ledger's blocks do not, in three ways. The notice for replacing a validator was half as long, a removed store's name was forgotten, and the digest hashed an outcome that has since gained a field.
Replicas hold checkpoints of different blocks, so by today's rules one withdrawal in a tail would have given them different digests. A converted log therefore has a command of its own for an old block. No other folder has that command.
In the sample, one replica of each group has no checkpoint at all, and must replay its way from genesis to the digest that the old program saved in the others.

## Traps

| Trap | What we did |
|---|---|
| The old witness has today's file name, and lacks one field. Read as today's, it could prove that every disk of a group was old | A record of exactly that layout is ignored, so the first start takes the restart barrier |
| The ledger and the hub number each account's withdrawals, and neither did then. The ledger's feed has them all, but a hub's checkpoint does not | A hub that counted from zero would tell a payer another request's part. So it keeps no record for an account from an old checkpoint, and clients go on as if it had not answered |
| The old gateway holds no lock of ours, so a conversion could run under it | We ask SQLite for an exclusive lock, which any open connection prevents |
| The old store has no witness, so it would have needed `adopt-store` | The conversion makes one |
| The old `accept` did not remember a first attempt. We had not foreseen this: the sample's test repeated each one, and the store counted 8,400 for 4,200 | The conversion remembers the steps that are still in the log |

A voucher *in doubt* had been refused while a copy might still land. Today's rules have no such state. To drop it could lose a payer's money, so it becomes an open attempt, which at worst turns deposit into credit. No sample has one.

The time to convert a large folder or store was not measured.
