# One request header gave a stranger any priced route for nothing, if the API ran under Gunicorn

State: fixed
Found by: the review of the gateway
Cost: An API no longer gets a client's headers whose names have an underscore or a dot, such as `api_key`, nor the five that override a method or a path.

`GET /static/api/search`, on a free wildcard route, got the priced answer of `/api/search` if it had the header `SCRIPT_NAME: /static`. Gunicorn trusts that header from a proxy on 127.0.0.1. In the same way `Meterline_Payer` named a payer to any CGI or WSGI server.

The gateway passed on every header but a few, although servers map many spellings to one variable.

It now passes on only names of letters, digits and hyphens, as nginx does. It also drops the headers by which frameworks replace a request's method or path.

The tests are `test_a_header_that_moves_the_path_does_not_reach_the_api`, `test_a_stranger_cannot_name_the_payer_with_an_underscore` and `test_a_header_that_replaces_the_method_or_the_path_does_not_reach_the_api` in `tests/attacks/gateway`. The first imitates Gunicorn. The case was also run by hand against Django under the real Gunicorn, before and after the fix.
