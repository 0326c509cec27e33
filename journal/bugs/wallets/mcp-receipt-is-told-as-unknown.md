# A wallet called a payment unknown although its receipt came

State: fixed
Found by: a review of the documents' limits
Cost: The wallet searches such a result as it passes.

`@x402/mcp` puts the settlement into a tool's result. The wallets read only an answer's first message, up to 256 KiB, and then told `on_payment` "unknown". They now wait for the receipt, or for the end of the body.

Test: `test_a_receipt_is_told_although_it_follows_progress_or_a_long_result`.
