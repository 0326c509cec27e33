# Input beyond its bound is not paid for

State: limit
Symptom: If a model server counts more input than the gateway's bound, as when `template_tokens` is too low, that call's work **goes unpaid,** or its excess if its text had left. A signer has three such calls for each model and instance, and then one a minute.
Found by: a search of the project's own records

In the test a server counts 2,000 tokens for a prompt whose bound is 611. The answer used to be released for 611. These were the choices:

| Way | Against it |
|---|---|
| Charge the reported count | A wallet works out the same bound, and takes a higher count for a false bill. That is its only guard against one. |
| Withhold the answer | The work is done by then, so the provider would lose all of it and not a part. Without running counts a stream has already left. |
| Raise the bound by what was seen | It is part of the prices, which all instances must share. One payer's odd prompt would raise everyone's first payment. |

**What changed.** The answer is withheld, since that stops a payer from gaining by it, and its error names `template_tokens`. A stream fails in the same way if the count comes before any text has left. Otherwise it is finished and sold at the bound, since an error would then only spoil what its payer has paid for. Either way the call counts in the brake of `unsold.rs`. A route's brake is released by any sale, but a model's call can cost almost nothing, so here a sale forgives only one call for each minute. Input that has no price is not counted.

**What remains, and why.** A long template and a false count give the same report, so no wallet can accept it, and the gateway learns the count only after the work. To ask the server's tokenizer first would do, but not every server offers one.

**The bound.** Three calls for each signer, model and instance, besides those under way, and then one a minute.

`test_all_input_that_a_server_reports_is_paid_for` now passes, and `test_a_signer_has_three_calls_with_input_beyond_its_bound_and_then_waits` holds the bound.

A second reader [could not break this argument](../../measurements/second-readings-of-the-losses.md).
