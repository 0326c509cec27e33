# New payers found no hub once hub 0 was retired and a validator replaced

State: fixed
Found by: an independent test of the operator's tools
Cost: None. If hub 0 was frozen with no successor, and no open hub has its validators, a payer must still name `--hub`.

`deposit` and `accounts open` place a first account only at a hub with the validators of hub 0. A frozen hub's never change, so after one replacement elsewhere no hub matched, for good. Both commands then said that hub 0 is frozen.

The successors that hub 0's owner has named, in turn, now count too. That trusts nobody new, since that owner could replace hub 0's validators anyway. To take the first open hub instead would put deposits under validators for whom nobody has vouched.

The test is `a_successor_takes_accounts_although_its_validators_have_changed`.
