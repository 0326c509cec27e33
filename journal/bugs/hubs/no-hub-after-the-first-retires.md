# New payers find no hub once hub 0 is retired and a validator replaced

State: open
Symptom: Once hub 0 is retired and every open hub has had a validator replaced, `deposit` and `accounts open` fail for a new payer unless it names `--hub`.
Found by: an independent test of the operator's tools

Both commands place a first account only at a hub with the validators of hub 0. A frozen hub's never change, so after one replacement elsewhere no hub matches, for good. They then say that hub 0 is frozen, and to name another.

**Tried, and undone.** The successors that hub 0's owner had named counted too, on the argument that this owner could replace hub 0's validators anyway. Two independent readers broke that: a replacement needs a quorum and twice `silence`. The owner's key alone could have sent default deposits at once to any admitted hub's validators, which is worse than a refusal.

To take the first open hub has the same fault. A safe cure needs the ledger to tell a hub's earlier validators, which no query does.

Test, expected to fail: `a_successor_takes_accounts_although_one_of_its_validators_was_replaced`.
