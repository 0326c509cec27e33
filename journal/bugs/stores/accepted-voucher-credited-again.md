# A gateway credited a payment that `accept` had taken

State: fixed
Found by: an independent test of the gateway
Cost: A pair's first bare voucher waits for one more sync of the store. If a pair may have paid both ways, an order's forgotten payment waits for the next root.

A payer paid `accept` 500,000, and showed the same voucher to a gateway on that store while the hub restarted. The gateway credited it, and refunded it as cash. The books still reconciled.

**Cause.** If a hub cannot say whose attempt raised a total, the rules of orders presume that it was theirs, for the whole gap since the last total that they saw. Bare vouchers never reach a signer's rows, so their steps lay in that gap. A frozen root was read in the same way. An honest payer's lost answer was credited with all its earlier bare vouchers too.

**Fix.** Before a bare voucher is sent, the store notes its pair (`recovery/bare_pairs.rs`). For such a pair nothing is presumed until a round of recovery has tallied it, as bare vouchers already did for orders. The round's fence stops a bare receipt that is still on its way. The attempts together get no more than the pair has paid and had nothing for. A store of an earlier release finds its pairs when it first sells.

Each command also checks that its change to the balance equals what it received, less what it charged and refunded, and that the holds equal its running calls' funds (`rules/books.rs`). Otherwise the process stops before the commit. That check would not have caught this bug, whose entries balanced.

| Option | Why not |
|---|---|
| A bare voucher's commit raises the pair's row | `accept` is another process than the one that has a file store's rows in memory, and does not know the signer. |
| Subtract the steps that the store remembers | They last a day, `Keeper::accept` saves none, and a receipt can be saved after the presumption. |
| Tally every pair | Each failover would hold ordinary payers until the next root. |
| One note for each pair | A note comes before the voucher is checked, so strangers could fill the disk. A hub's pairs share 16,384 bits, and a collision costs only time. |

**The first fix was incomplete,** as a second test showed. A presumed credit was saved as lying anywhere from 0, so the next tally counted all that the pair had paid an earlier store as untaken. Revenue now says where it starts.
It also let a pair's later vouchers overtake those that waited for its note, which `a_keepers_first_payments_keep_their_order` caught. They now wait in line.

[Some cases are left.](tally-counts-another-stores-takings.md)

**Tests.** The first five cases of `test_bare_beside_orders.py` gave 500,000 too much before. `a_tally_bounds_what_is_presumed_unless_an_attempt_was_decided_since` has the rule, and the story `bare-vouchers` takes both kinds, with a stand-in for the keeper's tally. It began as some of the seeds of `orders`, which eased that story's check for lost payments.

[One door](../../decisions/one-door.md) has since replaced some of the code and tests that this entry names.
