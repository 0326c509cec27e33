# In an overload, one party can still slow others inside the fair queue

State: open
Found by: a search of the project's own records

No answer is wrong and nothing is lost. These five ways were read from the code and the documents, and none was shown on real processes.

1. A provider has its allowance once at each replica and relay.
2. Covered vouchers on one link from a relay are first in, first out.
3. A provider's library sends an early voucher again up to once a millisecond, with 8 copies on their way.
4. Forgeries in a customer's name slow that customer, at the provider that forwards them.
5. One overloaded relay stops all of its hub's rates from changing, so nobody new becomes established.

No fix has been tried. What is left to try: divide an allowance by the number of places that use it, back the early resends off, and keep only the rates of the overloaded relay's providers still.

`a_provider_that_uses_several_places_has_its_allowance_only_once` in the listener's unit tests shows the first. The other four have no test yet.
