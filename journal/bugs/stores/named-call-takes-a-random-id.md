# After thousands of refused calls, a named call's retry was charged again

State: fixed
Found by: an independent test of [a fix](refused-calls-lock-a-payer-out.md)
Cost: A key that is over ten minutes old costs up to 31 more requests, and not seven. A named call fails uncharged while the provider takes none of its ids, which lasts up to a minute if it came while all 4,096 places were taken.

**Cause.** With many refused calls a store drops their rows early, and every unused id up to their time expires. So it does after a restore or a repair. A name had an id for each five minutes, and the next one still lay in the future. The SDKs then took a random id, which no retry could find.

**Fix.** A name has an id for each minute. A server starts an id that is up to a minute ahead, so one is left although all up to the present have expired. If that is refused too, the call fails, and never takes a random id.

Only failing was passed over, since a key would then be useless for five minutes.

Tests: `test_a_key_names_one_call_after_thousands_were_refused` and `test_a_name_whose_ids_have_all_expired_takes_no_random_one`.
