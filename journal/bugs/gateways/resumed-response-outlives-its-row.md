# A tool's response left unpaid if it was resumed after ten minutes

State: fixed
Found by: a second reading of [the gateway's endings](../../decisions/one-ending.md)
Cost: The row of a tool's call that was cut off uncharged is written once more, and kept for a day.

A resumed response is charged if its call's row shows no charge, and passes for paid if there is no row. Only an interrupted call's row was kept for a day. A tool whose poll failed after its progress ends with a pledge, so its row went after ten minutes, and the response that its server still had was then free.

The first plan was to have the ending say that it can be resumed. But each ending would have to remember that, and this one had not. So the sweep, which alone drops rows, now keeps every tool's call that was interrupted or taken back and costs nothing. A refused call is not kept, since it costs its payer nothing to make many.

After a day the pledge has ended too, so a server that keeps responses for longer gives them within [the bound on unpaid work](unpaid-work.md).

The test is `test_a_tool_whose_poll_failed_after_its_progress_is_charged_for_a_response_an_hour_later`.
