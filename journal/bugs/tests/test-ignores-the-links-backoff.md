# A test of early vouchers failed in one run of twelve, because it left out the link's backoff

State: fixed
Found by: CI
Cost: None in the system.

`an_early_voucher_is_answered_within_ten_seconds_of_its_call_whatever_held_it_up` failed in CI, and then in 44 runs of 500. Its clock is paused, so the speed of the machine played no part.

The test was wrong. It allowed 8.3 s in each of its cases, to show that no voucher is held after its last try at 8 s. In the third case the hub is down for those 8 s.
The link then reconnects after a random backoff of 200 to 400 ms, and more than 300 ms of it are left in one run of twelve. The answer came by 8.4 s, and the promise is 10 s.
A shorter backoff would also have passed the test. It was not tried, since no promise needs it and it would add handshakes to every outage.

The test now bounds the two waits separately. The first copy must reach the hub within 400 ms of the outage's end. The answer must come by 8 s, or at once if the first copy came later than that.

The new form passed 600 runs of 600. It fails ten runs of ten with a last try at 8.1 s, and also with the [first, faulty fix](../gateways/held-behind-a-gap.md) of the bug that it guards.
