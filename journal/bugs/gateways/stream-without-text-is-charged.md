# A stream that failed or was left before any text was charged for its hidden reasoning

State: fixed
Found by: an independent test of model calls
Cost: The provider is not paid for that reasoning.

Hidden reasoning leaves with the first text. Two endings overlooked that:

- A failed stream cost its last report, and `response.failed` has one. It is now free if no text has left.
- A stream that was left cost a share by its bytes of text, and all if the answer had none. Without running counts it now costs only its prompt until text has left, as it did if text came later.

An independent test showed that the first version gave away output that comes with no delta, such as a whole tool call in `response.output_item.done`. If no text has come before, such an event now counts as the first.

The tests are `test_hidden_reasoning_is_free_if_its_stream_fails_or_is_left_before_any_text` and `output_that_comes_with_no_delta_is_paid_for_by_a_payer_that_then_leaves`.
