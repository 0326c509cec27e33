# Slow syncs add up over a call's orders

State: open
Symptom: While syncs take over a second at a gateway, or at a replica that its hub's majority needs, a call that needs several orders can wait over 10 s, as on a shared account. So can one that meets a failover too, or, with syncs of 1.5 s, one whose voucher a parallel call's overtakes.
Found by: the check of the promises, with the faults of slow syncs and power cuts

Seed 910231 for 420 s had 24 such waits in four bursts, and the longest was 13.7 s. Other work shared that machine. Every other promise held. Three of the bursts were read:

- In two, a gateway's syncs took 1.1 s. One call's first order was overtaken by another wallet's, and took 6 s to be called short. Its second took 6 s more.
- In one, a replica was killed while another's syncs took 1.1 s, and the hub's payers waited up to 13 s at three gateways.

[A call of one order](slow-syncs-at-a-gateway.md) now feels five syncs in place of six, which was not enough here. A refusal could skip its mark's sync too, but it tells a payer of its credit, and that would save only one sync of the ten.

**One order can be enough.** With syncs of 1.5 s, one call in twenty took 10.1 to 10.8 s in 5 of 108 runs on a loaded machine, and in 3 of 60 with `e3173b92`. Where its replies were seen, it had one order, and got its answer with no receipt. So a parallel call's voucher had overtaken its own, and by reading it then waits for the store once more. Sending a pair's vouchers in order after a shared round should cure that. It has not been tried.

Tests, expected to fail: `test_a_call_that_needs_a_second_order_outlasts_no_10_s_of_slow_syncs`, and now and then `test_a_gateway_whose_syncs_are_slow_answers_within_10_s` with 1.5 s. The latter had to pass until this was found.

**Later.** A round that overlaps no other now [takes one sync's time](../../decisions/a-rounds-syncs-at-once.md), and both tests passed in a whole run of the check. The test of 1.5 s still failed in one of three runs on a loaded machine. Overlapping rounds take two syncs as before, so the entry stays open.
