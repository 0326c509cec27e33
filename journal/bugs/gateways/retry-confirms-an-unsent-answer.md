# A call was charged though neither of two requests sent its answer

State: fixed
Found by: the simulation, in the story `bare-vouchers`
Cost: A retry that comes while another request is sending the stored answer takes two more commands at the store, and with SQLite up to 50 ms more.

A request paid for a due answer, and its store was slow to reply. The payer's retry reached another instance. The store then failed both requests, the payer gave the call up, and the charge of 18 stood.

**Cause.** If two requests send one answer, the failure of one shows nothing. So the retry's commit marked the answer as sent. That was before the retry had heard of its own commit, or fetched the answer, and it could fail at either.

**Fix.** That commit now leaves the delivery alone, with the verdict `Resend`. The retry fetches the answer, then confirms the charge, and repeats that through a failover of the store. It sends the answer only if the charge still stands. [A gateway that ends just then](gateway-ends-before-it-resends.md) can still leave the charge.

**Rejected.** If the retry confirmed only as its answer left, the payer could disown the charge in between, once the first request had failed. If it waited for the first request, a dead connection or gateway would hold it up.

Test: `an_answer_that_two_requests_both_failed_to_send_is_not_charged`.
