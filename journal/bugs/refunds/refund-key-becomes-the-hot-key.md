# A gateway took its refund key as its next hot key

State: fixed
Found by: an independent reading of the operator's procedures
Cost: None.

A gateway refuses to pay refunds from its hot key, since they could use up the fees that present its receipts after a freeze. But it compared `refund_key_file` only with `key_file`. The same key passed as `next_key_file`, with which the gateway goes on after `replace-key`.

One check now covers both files, at a start and at a reload.

Test: `test_the_refund_key_cannot_become_the_hot_key`.
