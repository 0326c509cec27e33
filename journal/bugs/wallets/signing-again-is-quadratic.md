# After one lost voucher, a wallet with thousands of calls took quadratic time to sign them again

State: fixed
Found by: a tester of the gateway
Cost: None.

With 1,000 payments behind one lost voucher, the Python wallet took 6 s of CPU to sign them again, where it had taken 0.13 s.

Since [an earlier fix](due-fails-among-other-calls.md), each new step worked out anew the totals of every unpaid one. Both wallets now keep the lowest and highest total of each, and pass over those that a step cannot touch. It now takes 0.3 s, which is still one comparison for every two steps. On 4,800 random histories the Python wallet signed exactly as it did before.

The test is `test_to_sign_many_early_steps_again_does_not_recount_each_for_every_other`. TypeScript has the same change, and no such test.
