# One provider that the hub had not heard of stopped all providers that shared its connection

State: fixed
Found by: random fault workloads on the main job
Cost: None.

**How it showed.** A server took on a new provider as a sibling while the hub was cut off from the ledger. The old provider's payments were then unknown after 20 s, with over 70 reconnections.

**The cause.** The hub answered the delegation with `UnknownParty`, which names nobody. So the client barred nobody, and sent the same delegation first on every new connection.

**The fix.** Once a read has confirmed that the hub does not know the provider, it says `NotYours` and names it.

**The test.** `a_sibling_that_the_hub_does_not_know_holds_up_no_other`.
