# Input beyond its bound is not paid for

State: open
Symptom: If a model server counts more input than the gateway's bound, as when `template_tokens` is too low, the answer is released and the excess **goes unpaid.** The gateway logs it.
Found by: a search of the project's own records

In the test a server counts 2,000 tokens for a prompt whose bound is 611, and 611 are charged. No fix was built, for these reasons:

| Way | Why not |
|---|---|
| Charge the reported count | A wallet works out the same bound, and takes a higher count for a false bill. That is its only guard against one. |
| Withhold the answer | The work is done by then, so the provider would lose all of it and not a part. Without running counts a stream has already left. |
| Raise the bound by what was seen | It is part of the prices, which all instances must share. One payer's odd prompt would raise everyone's first payment. |

What is left is to ask the server's tokenizer before each call, which not every server offers.

Test, expected to fail: `test_all_input_that_a_server_reports_is_paid_for`.
