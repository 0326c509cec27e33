# A name's silent first address hid its second, for the database and the API

State: fixed
Found by: a test of restarts and shortages
Cost: While a name's first address is silent, each new connection takes 250 ms longer.

A name had two working addresses, and the first fell silent. If it was the database's, no instance sold while that lasted, since the first address used up the attempt's 4 s. If it was the API's, a call hung for over 100 s.

Both libraries tried addresses in turn. [The one dialler](../../decisions/one-dialler.md) tries them side by side, 250 ms apart.

Tests: `test_a_databases_silent_first_address_does_not_hide_its_second` and `test_an_apis_silent_first_address_does_not_hide_its_second`.
