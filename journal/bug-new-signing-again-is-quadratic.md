# After one lost voucher, a wallet with thousands of calls was too slow to pay for their answers

State: fixed
Found by: a tester of the gateway
Cost: None.

With 2,500 payments behind one lost voucher, the Python wallet took 93 s of CPU to sign them again. By then 1,771 answers had expired, and their calls were charged.

Since [an earlier fix](bug-new-due-fails-among-other-calls.md), each new step worked out anew the totals of every unpaid one. Both wallets now keep the lowest and highest total of each, and pass over those that a step cannot touch. That is still one comparison for every two steps. On 4,800 random histories the Python wallet signed exactly as it did before.

The test is `test_to_sign_many_early_steps_again_does_not_recount_each_for_every_other`. TypeScript has the same change, and no such test.
