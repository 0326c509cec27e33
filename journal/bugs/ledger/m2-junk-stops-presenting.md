# Junk transactions for 0.12 a second kept a provider from presenting its receipts

State: fixed
Found by: the review of the ledger, settlement and validators
Cost: The ledger's listener now decodes and screens each transaction itself, which was not measured, and its protocol has one more reply, `Waiting`.

A stranger sent admissions of 256 relays from 1,500 connections. A provider presented nothing in 120 s. From one validator, the same junk made every root late.

Intake served in the order of arrival, and its batches were counted in transactions. One admission cost 521 tests of keys for the usual fee, so the wait passed
the 8 s after which a client takes a replica for hung. The client left, lost its place, and began again at the back.

Intake now shares its threads between connections by cost, as fair queueing does, and ends a batch at a cost. So a transaction's wait follows its own cost and
the number of connections, and no longer what those send. A replica says every 3 s that a transaction is still waiting while the queue moves, and the client then
stays, so that no flood can make it start again. An admission's keys are tested once and not twice. Serving the cheapest first would not have done, since
cheap junk could then starve a provider's large transactions.

Tests: `a_flood_of_admissions_does_not_stop_presenting` and `a_validator_that_sends_admissions_does_not_delay_roots` in `tests/attacks/settlement`,
the tests of `intake::queue`, and `a_client_stays_while_its_transaction_is_waiting` in the ledger's tests.
