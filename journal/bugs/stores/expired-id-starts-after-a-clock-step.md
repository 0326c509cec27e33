# A named call ran and was charged twice if the store's clock was put back between its tries

State: fixed
Found by: an independent test of the gateway under load, with a step of 5 s
Cost: An order whose id is too old is now a write, unless a later id has expired before. At a new pair it first waits for the hub, like any order.

A wallet goes on to a name's next id once the first is refused as too old. That verdict went by the clock, and saved nothing. After the step, the retry's first id could start, although the second had the answer.

The verdict now raises the signer's floor to the refused id. Raising it to the clock's own limit was rejected: a clock that is a day ahead would then refuse that signer's named calls for a day. Nothing is saved for a signer with neither credit nor a pair, or strangers could fill the store.

Test: `an_id_that_was_too_old_starts_nothing_after_the_clock_is_put_back`.
