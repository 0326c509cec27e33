# The ledger keeps every deposit's event for ever

State: open
Symptom: The ledger's memory and checkpoints grow with every account, deposit and withdrawal request, and never shrink. Only their fees bound that.
Found by: a search of the project's own records

**How it shows.** A hundred top-ups of one account are still a hundred events in its hub's feed, after the root that first held them has itself been forgotten. An idle ledger does not grow, and neither do payments or roots make it.

**The cause.** A validator checks deposits against the ledger, and not against a root, so each start reads its hub's whole feed. Two of the ledger's queries are also answered from old events.

**What is left to try.** Merging an account's old events in place is not safe: a reader whose cursor lies among them would count a deposit twice or miss it, and then refuse a true root.
The feed needs a horizon, and a query for the accounts as of that block, from which hubs and validators could begin. That changes the ledger's protocol and the mirror, and was not built.
Accounts and providers must stay in any case, since an id is never used again and a provider's row says what it has been paid.

**The tests.** `top_ups_that_every_kept_root_holds_leave_the_feed` is expected to fail. `a_feed_grows_by_one_event_for_each_fee_and_not_with_time` bounds the growth.
