# A restart made the proxy pay a provider that had sent a false bill

State: fixed
Found by: a review of the documents' limits
Cost: To pay that provider again takes `--forgive`.

The list of such providers was in memory, so a supervisor's restart undid it. It is now in the log. `--forgive` names one call, so it forgives no later bill if it is left in a script.

Test: `test_a_false_bill_outlasts_a_restart_until_its_own_call_is_forgiven`.
