# A tool that was stopped within 5 s was charged even if it hung

State: fixed
Found by: an independent test of [a fix](silent-tool-cannot-be-cancelled.md)
Cost: A stopped tool that says no more is not paid, even if it had its effect. A tenth of its price is pledged, so a payer can have ten of those for the price of one.

A hung tool and one that is about to have its effect send the same bytes until they are stopped. To hold the stop back tells them apart, but then no silent tool can be cancelled. Two thresholds of silence only moved the wrong charge.

That is what the rule for doubt is for. Every stop now passes at once. The call is charged if a result or progress follows, and is otherwise free with a tenth pledged. The thresholds are gone, and so is all that held stops back within and between instances.

The test is `test_a_hung_tool_that_is_stopped_at_once_at_any_gateway_is_free`. Like the first test of this bug it stops the tool at each gateway, and it adds cancellations and tools that hang after progress. It demands that all credit stays, and that exactly a tenth is pledged, where the marked test allowed no pledge.

Three tests demanded the charge that was this bug, for a silent tool that is stopped at once. They now demand the pledge or no charge: `test_a_hung_call_that_is_cancelled_is_free`, `test_no_flood_of_cancellations_hides_the_end_of_a_session` and `test_a_stopped_tool_is_charged_if_it_works_on_and_else_pledged_and_a_lost_session_is_free`.
