# A NAT dropped a long call, and the provider lost its price

State: fixed
Found by: a test against others' deployments
Cost: Every connection that has been quiet for 30 s sends a probe. One whose peer is cut off for two minutes is closed.

A NAT before the model server forgot connections after 75 s of silence, and the answer took 85 s. The model did the work, and the payer got 504 at no charge.

The connection had no TCP keepalive. Neither had those of proxies, those that a gateway accepts, or those that nodes dial, and the database's first probe came after two hours. [All now have one](../../decisions/one-dialler.md).

Test: `test_a_nat_does_not_forget_a_call_that_waits_for_its_answer`.
