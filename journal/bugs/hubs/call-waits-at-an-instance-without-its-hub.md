# A call waited 25 s at an instance that had lost its hub or its store

State: fixed
Found by: a review of the waits on a call's way
Cost: nginx's check carries the payment, which the gateway decodes. While no instance reaches a hub, that hub's requests are checked at every instance. A failover of over 4 s costs each call a retry, and a wallet gives up on a dead hub after one minute where it took two. None of that was measured

An instance is ready while any hub pays it, so nginx kept giving it the payers of a hub that it could not reach. Each waited out the 25 s that are meant for a failover. Finished work waited as long for the store.

The wrong rule was that an instance waits for as long as a fault of everyone's may last. It cannot tell such a fault from its own. So now the wallet has the patience, since it can try elsewhere:

- All of an order's waits for the hub and the ledger share **one limit of 4 s**. The reply then says `outage`, which all our wallets, also those of 0.2.0, retry for a minute.
- That instance declines the hub's payers at nginx's check for 10 s, and for as long as it has no connection there. So the retry goes elsewhere, and is not left to chance. `/readyz` is unchanged, or a failover would take all instances out.
- Work whose answer is to be kept releases its payer once it has waited 4 s and the store has failed. Its commit is still tried for 25 s, so a failover of the database loses no more work than before.

A voucher that waits at a hub which is answering keeps its place, since repeats would feed an overload.

## Every wait on a call's way

| The one fault | The waits, in order | Their sum |
|---|---|---|
| An instance loses a hub | Its connection, a pair's query, a voucher's answer and earlier attempts' outcomes, 4 s together. The wallet's pause, at most 1.3 s | 5.3 s |
| An instance loses the ledger, or that and its hubs | Those, a hub's first lookup, the store's name, a signer and a deposit, in the same 4 s. A move, 3 s. The pause | 8.3 s |
| An instance loses its store | 2 s until a probe, and 4 s for that. Meanwhile the lease ends, and within 7 s a sweep closes its calls. The pause | 8.3 s |
| An instance dies | The same lease and sweep, and the pause | 8.3 s |
| An instance is silent at nginx's check | 1 s, and it is then passed over | 1 s |
| The ledger is away | A signer, 1 s. A receipt's epoch, 1 s. A deposit and a move, 3 s each | 8 s |
| A hub fails over | The failover, and one pause if it ends during that | The failover and 1.3 s |

These are sums of the constants, and leave out the API's own work.

Tests: `test_an_instance_that_has_lost_one_hub_keeps_no_call_for_10_s` and `test_finished_work_does_not_keep_its_payer_at_an_instance_with_no_store`.
