# The time to pay ran out while the gateway itself held the payment

State: fixed
Found by: a tester of the clients
Cost: A payer that sends early payments on purpose can keep its call's place for up to 14 s longer.

A payer paid at once, but its payment waited for a paused holder of the count, or behind a lost voucher. With a short time to pay, as at a full gateway, the answer was dropped meanwhile and the first payment was kept.

A call heard of a payment only once it was decided. It now hears when its payer's payment comes, and its time is extended for as long as that is undecided. A payer can leave a gap on purpose, so no further payment extends it once it has had 7 s. A server that is still working is stopped after `payment_timeout_s` as before.

The tests are `test_the_time_to_pay_does_not_run_while_the_gateway_holds_the_payment`, which fails without the fix, and `test_a_payer_cannot_hold_its_place_with_payments_that_are_always_early`, in `tests/attacks/gateway`.
