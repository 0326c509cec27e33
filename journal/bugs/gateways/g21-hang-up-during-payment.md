# A payer that hung up during its payment was charged if its body was large

State: fixed
Found by: the review of the gateway
Cost: A gateway may hold up to 256 MiB more, of uploads whose payments are being decided.

A payer gave up while its hub was paused. With a body of one byte the payment became credit. With 30,000 bytes the request went to the API and was charged.

A hang-up shows only behind all that was sent before it, and the gateway read no body until it had the receipt. It now reads up to 32 MiB of it meanwhile. Asking the socket for the hang-up would have covered only a body that fits in the kernel's buffer. A payer that hangs up behind more than that is treated as one that broke its upload.

The test is `test_a_payer_that_hangs_up_during_its_payment_has_credit` in `tests/attacks/gateway`.
