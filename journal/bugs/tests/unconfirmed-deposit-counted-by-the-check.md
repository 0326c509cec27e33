# The check of the promises demanded that a hub know of a deposit that it had not been able to read

State: fixed
Found by: the end-to-end check of the promises, with seed 954017661
Cost: None in the system. After a fault that kept a hub from the ledger, the check allows it up to 10 s to read a deposit that it has not confirmed.

Line `H2` broke once. While the whole ledger was away, `meterline deposit` ended with 0 and said that the hub had not confirmed the money, and the hub then refused a payment for want of funds.

The check was wrong. It counted every deposit from when its command ended with 0. That was right while the command failed unless the hub had confirmed, but [that was a bug](../commands/m4-deposit-reported-as-failed.md), and 0 now means that the ledger has executed the deposit.
A hub learns of a deposit only from the ledger's blocks, must go on without the ledger (`H8`), and must refuse what its balance does not cover (`B4`). Its refusal named that balance truly, nothing was charged, and the payer had been told that the hub did not know yet.

A confirmed deposit still counts at once. So does an unconfirmed one, unless the whole ledger, the whole hub or its leader's links to the ledger were struck. Then it counts from the first of these: 10 s after that fault, a root whose sums hold it, and a later deposit that the hub confirmed.

`RefusalsAreTrue` in `tests/promises/samples.py` has a refusal just before and just after each of these moments. The old check fails the three cases with such a fault, and passes the other two.
