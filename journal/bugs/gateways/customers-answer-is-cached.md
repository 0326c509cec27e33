# A shared cache gave a customer's answer to strangers

State: fixed
Found by: an independent test of the gateway
Cost: None.

The API sent `Cache-Control: max-age=60`, and nginx served the answer of a customer with an API key to a stranger with none. Only answers with a settlement were marked private.

A customer's answers are now marked too. So are an MCP session's streams, since a resumed one carries a paid result.

The test is `test_a_customers_answer_is_private_and_does_not_show_the_providers_key`.
