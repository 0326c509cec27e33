# One first payment could leave any number of answers due

State: fixed
Found by: an independent reading of the bound on unpaid work
Cost: None.

Once a payer's deposit is spent, any of its calls may take the funds of those that are due. A payer could send a voucher beyond its deposit to a route that answers 404. That call took the funds, and gave them back as credit that was neither due nor pledged. The same money then started another model's call, for as long as the first answer waited to be paid.

**Fix.** What a call takes of due calls' funds counts as pledged credit, and so comes back pledged.

Tests: `a_due_calls_funds_start_no_other_although_a_free_call_has_passed_through_them` and `test_one_first_payment_leaves_at_most_ten_times_itself_and_one_call_due`.
