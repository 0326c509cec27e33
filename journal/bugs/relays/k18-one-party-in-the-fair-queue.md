# In an overload, one party can still slow others inside the fair queue

State: open
Symptom: At an overloaded hub, one party can slow others, such as a provider that sends through every replica and relay.
Found by: a search of the project's own records

No answer is wrong and nothing is lost. These five ways were read from the code and the documents, and none was shown on real processes.

1. A provider has its allowance once at each replica and relay.
2. Covered vouchers on one link from a relay were first in, first out. This one is [fixed](few-links-share-a-thread.md).
3. A payer could have its provider send an early voucher again every few milliseconds. This one is [fixed](../tests/slow-gap-is-resent-too-often.md).
4. Forgeries in a customer's name slow that customer, at the provider that forwards them.
5. One overloaded relay stops all of its hub's rates from changing, so nobody new becomes established.

For the other three, each cure that we considered needs more than a local change:

- To divide an allowance, each place must know where else the provider sends. The log does not tell it, since forgeries never reach the log. A fixed third would starve a provider that uses one place.
- A forgery is known only once its signature is checked, which is the cost that the queue divides. A provider avoids this by checking signatures first, as the gateway does.
- To keep only some rates still, the relay's report and the log's record of an overload must name providers, which changes the protocol and the folders' format.

`a_provider_that_uses_several_places_has_its_allowance_only_once` shows the first. The other two have no test yet.
