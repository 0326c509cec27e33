# The proxy listed a call as charged in full before its answer was whole

State: fixed
Found by: an independent test of clients' records
Cost: None.

A bill in an answer's head was final at once, although the answer could still break off and be free. And an answer that its client left kept its price as a known charge, although only a share is charged.

A charge is now known only once the last bytes are passed on, or the provider has said that the call was free.

Test: `test_a_bill_in_the_head_is_not_final_until_the_answer_is_whole`.
