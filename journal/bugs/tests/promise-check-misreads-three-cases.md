# The check of the promises reported three sound runs as broken

State: fixed
Found by: the tester that ran the check of the promises
Cost: None.

None of these shows with the faults and settings that `./check` uses.

- With `retry_horizon = 16`, line B4 took a `meterline_superseded` with `"inconclusive": true` for a refusal. [The binding](../../../docs/x402.md) and both wallets count that answer as unknown, and now the check does too. `RefusedIsNotCharged` tests it, and also that a wallet which calls that answer a refusal breaks A3.
- With the fault `lease_ends`, a deposit that exited with 3 later opened an account that the story never emptied, which broke B8. The story now looks for such accounts.
- The same fault pauses the ledger for 95 s, and the check wanted nodes to be ready within 90 s, which broke B10. Those 90 s now begin when the ledger is back. Seed 2290717 showed both, and then held.

The check also let `claim` name a forgotten store in a run in which no folder had been lost. It no longer does.

The tester wrote these changes. A developer read them, and agrees that the old check was wrong and that the new one is as strict.
The fault `old_folder` still stops a run, since a gateway now rightly refuses an old copy of its folder. It is dealt only on request.
