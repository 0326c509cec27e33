# An API's dead first address stalled calls for 133 s, and their payers were charged

State: fixed
Found by: a test against others' deployments
Cost: None beyond [that of the same fault at a database](silent-address-hides-the-next.md).

The API's name had two addresses, and the first was dead from the start. `/readyz` said `serving`. A payer gave up after 30 s, the API was called 104 s later, and that payer was charged.

The addresses were tried in turn, with 270 s for all. [The one dialler](../../decisions/one-dialler.md) races them.

Test: `test_an_apis_silent_first_address_does_not_hide_its_second`.
