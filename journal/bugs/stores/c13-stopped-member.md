# A lost answer was never decided while a member that had been stopped in order stayed away

State: fixed
Found by: the review of the provider's side
Cost: The store's format and the messages between instances changed.

A payer tried one voucher at the holder and at a member, and both answers were lost. The member was stopped. After 100 s the payer still had no credit, although the documents say that nothing waits for such a member.

The member's last tally listed its open attempt, and recovery waited for that, since the hub might still repeat its receipt.

That tally now lists no open attempts. In their place the holder keeps a fence for the member, which it hears of with its next allowance. A receipt behind the fence is not credited, and its attempt goes to recovery like any other.
So this holds at a live hub as well as at a frozen one.

Tests: `nothing_waits_for_a_stopped_members_attempt_and_its_step_is_still_given_once` and `test_a_lost_answer_does_not_wait_for_a_member_that_was_stopped`.
