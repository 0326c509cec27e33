# A call stays charged if its server's machine goes down during the charge's sync, or its last bytes are lost

State: open
Found by: the end-to-end check of the promises

This is what is left of [the kill between a charge and its answer](bug-new-killed-between-charge-and-answer.md). A payer loses the price of one call, whose work the API has done, if the gateway loses power while that charge is being synced, or is killed between taking the charge off its list and the write to the socket. The same holds for a service that dies after a facilitator's `success`, or before it has cancelled a lost one.

No rule at the server is right for both parties. Take the last thing that it saves before it sends an answer's end, and two runs: in one the power fails just before that send, and in the other just after it. The disk is the same in both, so the next process decides both alike. If it keeps the charge, the first payer has paid for nothing. If it gives credit, the second has the answer and its money.

Asking the payer does not help. The second payer can say all that the first can, so a retry that is served again at no charge gives it two pieces of work for one payment. To repeat the stored answer would give nothing away, but every answer would have to be synced to the disk, and a payer that does not come back after the restart would still have paid for nothing. So that narrows the case and does not close it, and it was not built.

The payer bears this doubt, as it does when the network loses an answer. Its loss is bounded by the calls that it had in their last sync.

The case `reboot` of `test_a_call_whose_gateway_ends_while_it_saves_the_charge_is_credit` in `tests/scenarios/test_gateway.py` shows it. Line `G2 G5` of `tests/promises/run` can show it too. Line `G2` makes the same check, but allows the price of a call that its gateway's end broke off, and must hold.
