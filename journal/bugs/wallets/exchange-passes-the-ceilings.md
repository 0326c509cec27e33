# A hostile site could get a quarter more from parallel calls than the sum of their ceilings

State: fixed
Found by: a tester of the gateway
Cost: None.

Two calls with a ceiling of 1,200 signed 3,000. In [an exchange of totals](due-fails-among-other-calls.md), a call could be given totals that it counted already, and so came to count fewer.

That was the second leak in those rules, so the bound no longer rests on them. Each call adds its ceiling to a balance at the provider that it first pays, and every new total that it signs is taken from that balance. So the calls that began at one provider cannot sign more than the sum of their ceilings.

The exchange itself is unchanged. A provider can still use it to move room from one of its calls to another, including room that earlier calls left unused. It could have asked those calls for that money.

The test is the case "Nor by having a call take on, in an exchange, totals that it counts already" in `sdk/wallet-cases.txt`.
