# A lost answer hid a stopped member's receipt, and the holder's `exit` said that nothing was unpaid

State: fixed
Found by: a tester of the operator's procedures
Cost: At a frozen hub, the holder fetches a proof for each pair of a member that has open receipts. If a member was killed between a report and its next tally, those sales count as not reported there.

A member sold 250 to one payer, lost the answer to another's step, and was stopped. That second payer paid its next step at the holder, and the hub was frozen. With the holder's store every command exited with 0, so nobody presented the member's receipt.

The holder compared only sums for its members. The presented receipt also paid for the lost step, which nobody had taken, and that surplus cancelled the member's 250.

The holder now compares each pair in its members' tallies with the pair's leaf and with what was presented. Sales that a member has reported and not yet tallied cannot be compared, so the commands say that they are not known.

Test: the scenario `test_a_lost_answer_does_not_hide_a_stopped_members_receipt`.
