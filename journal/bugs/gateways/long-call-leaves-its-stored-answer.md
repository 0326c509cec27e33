# A call that had taken nine minutes did not fetch its stored answer

State: fixed
Found by: an independent check of clients' records
Cost: None.

Wallets asked again only for nine minutes from a call's start, by the date. The store keeps an answer for ten minutes from the call's end. So one broken connection lost a long call's answer, which stayed charged.

To repeat an id is always safe, so they now ask whatever the call's age. The nine minutes only bound the wait for work that is still running, from the break and by a steady clock.

Tests: `test_the_answer_of_a_call_that_took_ten_minutes_is_fetched_again`, and the cases on such a call in `sdk/wallet-cases.txt` and `books-cases.txt`.
