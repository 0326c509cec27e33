# Python gave up a lost answer after 5 s, so the caller's retry paid again

State: fixed
Found by: a review of the three wallets
Cost: A call whose answer was lost can take a minute to fail, whatever its timeouts.

The wallet asked again only for as long as the client's timeout for one read, which is 5 s by httpx's default. One timeout of a connection ended it at once, even with `paying_client`. The other wallets ask for a minute.

A call that may have been charged now asks for a minute. A timeout while it waits for an answer still ends it, since that is the caller's limit.

Test: `test_a_lost_answer_is_asked_for_during_a_minute_whatever_the_time_for_one_read`.
