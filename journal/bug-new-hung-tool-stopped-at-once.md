# A tool that is stopped within 5 s is charged even if it would have hung

State: open
Symptom: A paid tool that hangs is charged if its client stops it within 5 s of its start or last message.
Found by: an independent test of [a fix](bug-new-silent-tool-cannot-be-cancelled.md)

A hung tool and one that is about to have its effect send the same bytes until they are stopped. To hold the stop back tells them apart, but then no silent tool can be cancelled. To pass it on free gives away every effect.

Test, expected to fail: `test_a_hung_tool_whose_session_is_ended_at_once_is_free`.
