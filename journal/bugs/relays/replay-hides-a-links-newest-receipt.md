# A replay hid a link's newest receipt from a restored hub

State: fixed
Found by: an independent test of [the check of restored hubs](../replicas/hub-restored-with-its-machines.md), and a review
Cost: A link may show two receipts on a new connection.

An old voucher was sent again through a relay. The relay took its old receipt for its newest, and so had nothing to show a hub that had lost a later one.

**The fix.** A link keeps its newest answer to a first try apart from its last answer to a retry or a replay. Of several such answers in a row it still keeps only the last, since it cannot order them.

Test: `test_a_replay_does_not_hide_a_lost_receipt`.
