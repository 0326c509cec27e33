# After a killed member's store was adopted, the holder's `exit` said that not all might be paid

State: fixed
Found by: a tester of the operator's procedures
Cost: The holder relies on the provider's word. If the files that stayed behind are still selling and cannot reach it, its commands do not count what they had in hand. The store's format is 9, and the version between instances is 5.

A member was killed with an allowance in hand and a payment undecided. Its store was adopted on another machine, and everything was paid. After a freeze the holder's `exit` still exited with 1, and said to run `exit` with each store. It would have done so at that hub for as long as the count lasted.

The holder could not tell an adopted store from a backup. For a backup the doubt is right, since the lost store may have spent its allowance. An adopted store has every sale that its old files had.

A report now names the copy from which its store was adopted. If that is the copy that had the allowance, and the store is not behind any report, what it had in hand no longer counts as not reported. It still stays reserved, so the cap does not rest on that word. The doubt returns if the old files ever report.

Tests: the scenario `test_the_holder_vouches_for_a_killed_member_whose_store_was_adopted`, and `only_the_newest_files_of_an_adopted_member_end_the_doubt_about_its_allowance`.
