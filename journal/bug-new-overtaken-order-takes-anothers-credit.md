# A call that had paid could be told that it was short, beside an overtaken one

State: fixed
Found by: `two_gates_serve_each_payment_once`, once in a whole check
Cost: An order whose voucher was overtaken now asks its hub one more question even when it has credit.

Twenty parallel calls at two gateways signed 10 more than they used. Nothing was lost, since the rest stayed credit. We found a cause by reading, and did not catch the race itself.

Three orders sign 10, 20 and 30. The hub takes the first and the third, and refuses the second as overtaken. Only the first receipt has reached the store, by another request's question. The second order then spent that 10. The first found no credit, and no open attempt at or below the newest known total, so it was short, although 20 more were on their way.

An overtaken order now learns the hub's newest total before it spends anything, as it already did before it was called short. So the money of every such order that has spent lies below the newest known total, where any other can fetch it. We did not make the test's agent cleverer instead, since a stock client would have paid again in the same way.

`an_overtaken_order_does_not_leave_a_paid_one_short` plays that order, and failed before.
