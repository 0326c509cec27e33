# A payer whose deposit is wholly spent cannot use its credit, and three smaller faults of wallets and gateways

State: open
Found by: a search of the journal and the documents

A payer with credit for a whole request and nothing left of its deposit gets `insufficient_funds`. Every payment needs a step of at least one unit, since a fresh step is the proof of who is asking. The credit is not lost: a top-up of one unit for each request spends it. A fix needs another proof that cannot be replayed, such as a signed challenge, in the protocol, the gateway and both wallets. That was not tried.

The same search listed three more, and none was changed. A restarted wallet's first call above half of its ceiling can fail once. An answer that is open when a gateway stops is credit, so its payer has that part for nothing. The members of a shared count stop taking payments while its holder is away.

`test_a_payer_whose_deposit_is_spent_can_use_its_credit` in `tests/attacks/gateway` shows the first. The other three have no expected failure of their own.
