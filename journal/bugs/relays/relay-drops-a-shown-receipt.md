# A relay dropped the one receipt that would have stopped a restored hub

State: fixed
Found by: an independent test of restored hubs
Cost: Each of a relay's links can hold 1,024 receipts, and can have its hub check 50 a second.

A relay passed on only 64 of its providers' receipts over one connection. If it had restarted too, 500 providers with older receipts used those up, and the hub receipted a spent deposit again.

The rest now wait, and go one every 20 ms. They cannot all go at once: the hub reads nothing else on that connection during a check, so a relay that takes over thousands of providers would stall their vouchers.

The hub serves until the receipt arrives, and a full queue still drops it. Both belong to [the open bug](../replicas/hub-restored-with-its-machines.md), whose symptom now says so.

Test: `many_providers_receipts_are_all_shown_but_not_at_once`.
