# Two tests left without a receipt, which failed the audit of payouts

State: fixed
Found by: a whole check
Cost: None.

`test_what_each_provider_is_finally_paid_equals_its_receipts` ends every cluster of tests/interop, and needs the receipt of every payment that the tests before it made. It was short by 250, and did not say whose that was.

In one test a payer leaves before its reply. In the other, Hono's middleware puts a bare 402 in the place of a body that fails. Each had paid, and neither asked again. The product had lost nothing: the sum was the payer's credit, and the call's next order gets the receipt.

**A wrong guess.** By reading alone we blamed only the first test, and made it pay ahead. That changed its workload, and the audit still failed.

Both tests now pay as they first did, and then send a later order and require its receipt. The audit also compares each account with its own receipts, and names the test that a difference belongs to.
