# A holder vouched for a member that had reported after a freeze, and that then took one more receipt

State: fixed
Found by: a tester of the operator's procedures
Cost: At a frozen hub, a member needs its holder to take a receipt that was under way. The allowance that a restored member forfeited counts as not reported until three hours after `forget-store`. The store's format is 5, and the version between instances is 3.

A member had taken 11, and the holder's store said that 10 was unpaid and that nothing was unreported.

[The first fix](holder-vouches-for-its-members.md) trusted a member for good after one report, although it kept its allowance and was granted more.

That flag is gone. Whatever allowance a member has counts as not reported, and a member gives all of it back once it knows of the freeze. A holder that knows of it grants room only to a member that knows too, and only for a receipt that has arrived.

Tests: `a_holder_does_not_vouch_for_a_member_that_can_still_take_a_receipt` and `after_a_freeze_only_a_member_that_knows_of_it_gets_room_and_no_more_than_it_needs`.
