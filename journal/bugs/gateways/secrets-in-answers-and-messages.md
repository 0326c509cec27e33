# An API's answer, and five typing mistakes, could still show a secret

State: fixed
Found by: an independent test of the gateway
Cost: With a key in `upstream`'s query, each answer is scanned, and the API is asked not to compress.

A key in `upstream`'s query was removed from links in headers. But APIs repeat a request's URL in the bodies of redirects, error pages and lists too. The gateway now writes stars over that parameter's value in every header and body. It does not find a key that the API repeats without its name.

Errors showed `user:password@db` given as a path, a key given as an address, an option's name or a setting's name, and a secret with a dot in `upstream_headers`. Each was a text that the program repeated unless it looked secret. Names and addresses are now repeated only if they look like one, and a setting for secrets never is.

The tests are `test_no_answer_repeats_the_providers_key`, `test_a_mistake_in_a_gateways_file_shows_no_secret` and `test_a_secret_in_the_wrong_argument_is_not_repeated`.
