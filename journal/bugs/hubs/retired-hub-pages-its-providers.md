# A hub that was retired as documented paged its providers

State: fixed
Found by: an independent test of the operator's tools
Cost: While a hub that it has used cannot be reached and is not frozen, an idle provider asks the ledger about it every 3 s, as one with open receipts does.

A hub was closed, drained, frozen and switched off. A gateway that had no open receipts there looked it up only at its next sweep, an hour or a day later. Until then `till_blocked` was 1 and `till_hub_ended` was 0, so `HubBlocked` paged.

**The fix.** A hub that cannot be reached takes its turn for a lookup, whether or not a payment waits, until the ledger says that it is frozen.

Test: `an_idle_hub_that_cannot_be_reached_is_looked_up_until_it_is_known_to_be_frozen`.
