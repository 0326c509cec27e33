# A voucher that a full hub refused was accepted after its limit was raised

State: fixed
Found by: an independent test of the core
Cost: a new format of the folder and of the protocol between replicas, so a group restarts whole for this upgrade. A gateway takes one more round trip to refuse a payment at a full hub.

**How it showed.** A voucher's first copy waited on a stalled link to a follower. Its repeat was refused as `HubFull`. The owner raised the limit on pairs, the link came back, and the first copy was charged.

**The cause.** `Refusal::is_final` dated from when the limit could not be raised. So the escrow recorded no void, and a gateway sent none.

**The fix.** `HubFull` may pass. Voids decide later verdicts, so a stored log must replay by the old rule: the old tag of a batch keeps that rule, and new batches have a new tag.

**The other final refusals.** `Superseded` and `Underpaid` rest on a total that never falls, `WrongHub` and `BadSignature` on ids and keys that never change, and nothing undoes `Frozen` or `Retired`. The ledger's final rejections rest on a transaction's bytes, or on a height that has passed. A provider's own `UnknownHub` may pass, but no copy has been sent by then.

**The tests.** `a_copy_that_a_full_hub_refused_is_not_accepted_once_it_has_room` and `a_log_of_format_14_replays_without_a_void_for_a_full_hubs_refusal`.
