# An idle relay whose link had fallen silent said that it served

State: fixed
Found by: an independent test of relays
Cost: None.

With no vouchers to send, a relay whose packets to its hub were dropped answered `/readyz` with 200 for good, and so did the gateways behind it.

**The cause.** A link watches its replica only while it awaits answers, and the relay counted open links.

**The fix.** A relay asks each hub for rates twice a second anyway. If such a query gets no answer, and no voucher is decided meanwhile, its links count for nothing. After a failover's 10 s it tells its providers, as it does when links are closed.

Test: `test_an_idle_relay_whose_link_is_silent_does_not_say_that_it_serves`.
