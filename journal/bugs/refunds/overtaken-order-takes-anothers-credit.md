# A call that had paid could be told that it was short, beside an overtaken one

State: fixed
Found by: `two_gates_serve_each_payment_once`, once in a whole check
Cost: An order whose voucher was overtaken now asks its hub one more question even when it has credit.

Twenty parallel calls at two gateways signed 10 more than they used. Nothing was lost, since the rest stayed credit. We found a cause by reading, and did not catch the race itself.

Three orders sign 10, 20 and 30. The hub takes the first and the third, and refuses the second as overtaken. Only the first receipt has reached the store, by another request's question. The second order then spent that 10. The first found no credit, and no open attempt at or below the newest known total, so it was short, although 20 more were on their way.

An overtaken order now learns the hub's newest total before it spends anything, as it already did before it was called short. So the money of every such order that has spent lies below the newest known total, where any other can fetch it. We did not make the test's agent cleverer instead, since a stock client would have paid again in the same way.

`an_overtaken_order_does_not_leave_a_paid_one_short` plays that order, and failed before.

## An order whose voucher is refused or delayed

Such an order can also spend a payment that has reached the balance before its own call has. We looked for a loss in that, and there is none. The hub has then paid for fewer calls than were sent, so one must wait or fail, and the race decides only which.
`an_unpaid_order_that_gets_anothers_credit_only_changes_places_with_it` plays three orders in every order of steps, with every verdict of the hub. Whenever a paid call is left short, its money has served another call of that signer, and it is asked for no total that was not signed already.

To forbid it would protect nothing. The same order with a total of 0 may spend the same credit, as must any order whose deposit is empty. To reserve the money would put each call into the queue's row before its voucher leaves, and a burst of n would log n² places.
Wallets that share an account do have such places, since they ask before they sign, and a wallet guesses only if its ceiling can bear the waste.
