# The check of the promises overlooked the room from a step that was in a root before it was taken

State: fixed
Found by: the end-to-end check of the promises, with seed 8812270
Cost: None in the system. The check now subtracts such a step exactly, by its receipt.

Line `K1` broke once: 21,762 had been taken on receipts newer than the root of epoch 9, with a cap of 20,000.

A member was cut off from the holder of its count and had used its allowance. Six of its payments, for 1,765 in all, were receipted in epoch 9 and answered `settlement_pending`. The root of that epoch paid for them, and the holder used that room.
The member did not take them when the cut ended, because the cap was full. It took them after the next root.

The check was wrong. [The cap](../../../docs/claiming.md#the-cap) bounds all that was taken less what the newest root pays, as it did when the promises were frozen. That came to 19,997, and a hub that had stopped there would have cost the provider no more.
The check allowed for a step that is in a root before it is taken, but only if no answer ever said that it was paid. These six were answered later, so it left them out.

It now also subtracts a step that had been offered, was not yet taken, and has a receipt of the root's epoch or an earlier one. Each such step counts once. Nothing else in the rule changed, and the same record passes.

`CapHolds` in `tests/promises/samples.py` has takings at the limit and one unit over it, with and without such a step. The old check fails the case with that step, and passes the other two.
