# An attacker can become established by paying itself

State: open
Symptom: A provider earns its share of an overloaded hub by traffic that can cost it nothing. Floods from many addresses, or from many payers of one provider, also slow newcomers and that provider's other payers.
Found by: a review of the documented limits

A hub counts the vouchers that it has served, and cannot tell a provider's own accounts from its customers'. Before a handshake it knows only an address.
To weigh rates by fees would need a fee for each voucher, which there is not. Nothing was tried. An operator can [weight or refuse a party](../../../docs/overload.md#what-an-operator-can-do).

Test, expected to fail, of the first part only: `a_patient_flood_earns_no_more_than_an_honest_provider_has`.
