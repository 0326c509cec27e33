# Streams that a deposit could pay for wait for each other

State: open
Symptom: Streams queue by the most that they can cost, so on a small deposit one can be refused uncharged after a minute, although its real cost was covered. Lower `max_tokens`.
Found by: a search of the project's own records

A stream's cost is known only at its end, and is often a hundredth of its limit. To start two whose limits pass the deposit can [cut both short](../../decisions/short-deposit.md), each charged for its part. To wait for longer would break the promise of an answer or a refusal within a minute. So no rule serves every such call.

`test_streams_at_two_providers_on_a_deposit_for_10_are_whole_or_not_started` holds that the refused ones cost nothing. Test, expected to fail: `test_a_short_stream_starts_beside_another_whose_limit_is_high`.
