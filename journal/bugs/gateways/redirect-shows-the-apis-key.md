# A redirect showed payers the key in `upstream`'s query

State: fixed
Found by: a reading of the gateway's code
Cost: None.

Frameworks repeat a request's query when they redirect it or link to its next page, and the gateway had added the provider's own parameters to that query.

Those parameters are now removed from `Location`, `Link`, `Refresh` and their kin on every route, and so is a parameter that holds one of them. Such a redirect also loses its body, which repeats the URL. Other bodies are not read.
The first fix left that body, and broke a signed link to another host by removing `api-version` from it. Those links now lose only what may be a secret.

The tests are `no_url_in_an_answer_repeats_the_providers_query` and `test_a_customers_answer_is_private_and_does_not_show_the_providers_key`.
