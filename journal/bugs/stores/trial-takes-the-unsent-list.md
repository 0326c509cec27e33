# A trial of a member's backup destroyed that member's list of unsent answers

State: fixed
Found by: a tester of the operator's procedures
Cost: None.

A member's backup was tried on the member's machine. The member was killed, before or after that, while a charge was being synced. That call had no answer, and stayed charged.

The list's file was named after the store, and a member's backup keeps that name. So the trial emptied the list, and removed it when it stopped. The file's name now includes the store's generation.

Test: the scenario `test_a_trial_leaves_its_members_unsent_answers_alone`.
