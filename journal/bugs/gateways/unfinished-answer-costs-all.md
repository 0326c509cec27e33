# A payer that got only a part of an answer was charged for all of it

State: fixed
Found by: a search of the project's own records
Cost: A provider gives credit for work that a payer left, up to ten times what that payer has used. An answer is read for up to a minute after a hang-up, where it was 10 s. An answer of known length to a request with a body is read whole before its first byte leaves.

A payer paid in full if it left a stream with no running counts, gave up on an API that hung in an answer of unknown length, or lost a model's answer that was not kept. So did one whose answer was over 64 MiB, or whose API reset the connection after a request with a body. The pages disagreed on several of these.

Routes, whole answers, streams and tools each decided their charge, and knew only "all" and "nothing". Wherever a payer could have caused the ending, they chose "all".

Each now only says why its call ended and what had left, and `billing/charges.rs` decides. It has a third outcome, which the store already had for lost answers: the payer is charged its share, and a tenth of the rest is pledged. That is [a tenth of the work](left-stream-pledges-everything.md), since a tenth of a first payment that is itself a tenth would allow a hundred times as much unpaid work.

- To stop the server at a hang-up would save its work, but loses the report. A payer could then read all the text and never pay for hidden reasoning. So the gateway still reads on.
- A share by bytes alone gives most hidden reasoning away to a payer that leaves early. The unsent text is now worth at most a token for each byte. An independent test beat that with padding, so reasoning that the server reports counts in full. At a server that reports none, [time decides](padding-hides-reasoning.md).
- A reset needs no blame if nothing has left, so such an answer is held back where its length is known.

The eleventh such ending on the same money is still charged in full. [That is the bound on unpaid work](unpaid-work.md).

The tests are `each_ending_has_its_charge`, `test_a_payer_that_leaves_a_stream_without_counts_pays_for_what_it_got`, `test_an_answer_of_unknown_length_is_charged_only_if_its_api_lives_on`, `test_a_models_answer_that_is_not_kept_costs_its_share_and_nothing_if_it_is_cut_off`, `test_an_answer_that_is_too_long_to_hold_uses_up_its_first_payment` and `test_a_body_that_a_sound_api_leaves_unread_gets_no_part_of_its_answer_free`.
