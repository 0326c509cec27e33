# A call whose later payment got `meterline_busy` was charged, and had no answer

State: fixed
Found by: a tester of the clients, by reading
Cost: The provider earns nothing for a call whose payment it shed, unless some text was released. Each open call may have one undecided payment beyond the bounds.

A gateway's link to its hub was overloaded, and shed a `due` payment. The wallet gave up after five tries, and was charged its first payment of 1,000. A payment could also be turned away by the bounds on undecided payments.

[The earlier fix](payment-turned-away.md) made such a call free for the cap, a freeze or a drained hub, and left `meterline_busy` out. It now covers that too, except in the two cases that a payer can bring about at will, which would have the model work for nothing.

- An inquiry that fails does not count.
- The bounds on undecided payments no longer stop a call's payment, since each open call has one place of its own. A second payment at the same time can still meet them, and does not make the call free.

The tests are the scenario `test_a_call_whose_payment_is_shed_in_an_overload_is_free`, and `test_a_call_can_be_paid_at_the_bound_on_undecided_payments` in `tests/attacks/gateway`.
