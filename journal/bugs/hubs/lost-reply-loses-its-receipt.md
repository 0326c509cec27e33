# A payer whose reply was lost never got that payment's receipt

State: fixed
Found by: the tests of lost messages, in which `on_payment` said `unknown` of a call that was answered
Cost: A call's later order asks the hub one question, if it carries the pair's newest voucher. An attempt's id has 48 random bits, where it had 64.

The retry got its answer and no second charge, but its voucher was paid already, so nothing went to the hub and no receipt came back. No money was lost.

| Option | Outcome |
|---|---|
| Keep the receipt in the call's row | Up to 440 more bytes in memory and in the log for each call, and a new format. |
| Keep recent receipts in the instance | The retry often reaches another one, and the first may have died. |
| Give every retry the pair's newest receipt | Parallel calls share vouchers, so wallets would report one payment twice. |
| **That, only if this call's attempt earned it** | Chosen. An attempt's id now ends in two bytes of its call's, and the hub's receipt repeats the id. |

A hub gives an older receipt only for its exact attempt id, which no row keeps. So if a later voucher has been paid before the retry, the payer gets only that one's receipt, whose total includes the lost step.
The lookup ends after a second, since a stored answer must not wait for a hub.

Test: `test_a_retry_at_any_instance_gets_the_lost_receipt_and_no_other_call_does`.
