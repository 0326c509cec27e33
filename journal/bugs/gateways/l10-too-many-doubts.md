# After over 512 refusals in one failover, a gateway's refused payers were charged and got no credit

State: fixed
Found by: a trial of the reviews' leads
Cost: The provider's store has a new layout, so an older one cannot be opened.

**How it showed.** A proxy held a facilitator's connection to its hub, and 600 payers were refused for want of funds on a new one. They topped up, and the proxy let go. 88 of them were charged for nothing.

**The cause.** A stale copy could be accepted after its refusal, so the till kept each such attempt "in doubt", to turn a late charge into credit. It kept at most 512 for a hub, and dropped the rest.

**The fix.** The hub now [voids those copies](x1-refused-then-charged.md), so a refusal ends an attempt. The doubts, their bound, their record in the store and the metric `till_doubts` are deleted.

**The test.** `a_copy_that_lands_after_its_payment_was_refused_is_not_charged`. Nothing is kept for each refusal at the gateway any more, so their number no longer matters there. `one_providers_voids_do_not_push_out_anothers` passes the hub's own bound.
