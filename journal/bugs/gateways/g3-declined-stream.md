# A stream whose hold passed a wallet's limit was charged in full and delivered nothing

State: fixed
Found by: the review of the gateway
Cost: After a decline such a stream pauses until its report, and the gateway keeps up to 32 MiB of it. Wallets now consider one smaller `need` after they have declined.

With a ceiling of 10,000, a call that cost 559 was served if it did not stream. As a stream it paid over 2,000, declined a `need` for its worst case, got no text, and was charged 559. With the default settings the same happened to every stream with an image.

Without running counts the gateway asks for the most that the call can have cost. At a decline it threw the events away, and then charged the report.

It now keeps them until the report, under the budget for unpaid answers. It releases what the funds then cover, and asks once more for the true price if that is less than was declined. Both wallets pay that if their limits allow. If they do not, the payer still gets the text that its funds cover. A declined stream that is longer than 32 MiB, or whose signer holds the most when that budget is full, ends as before.

The tests are `test_a_stream_whose_hold_passes_the_ceiling_is_served_at_its_price` and `test_a_stream_with_an_image_is_not_charged_for_nothing_at_the_defaults` in `tests/attacks/gateway`. `a_stream_without_running_counts_is_covered_ahead_and_charged_its_report` asserted the loss, and now asserts the new endings. So did the test in `tests/interop` that a reader is told at once after a decline: it is now `test_a_stream_that_passes_the_ceiling_gives_what_was_paid_for_and_then_raises`, and the note `stopped` is tested after a timeout instead.

OpenAI's Responses helper now gets llama.cpp's first events, and fails at them whether or not the stream is paid for, since they lack fields that it needs. So `test_a_stream_from_llama_cpp_that_runs_out_of_money_raises` expects the helper's own error in that one case.
