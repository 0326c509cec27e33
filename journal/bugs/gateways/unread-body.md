# A payer that added a body to its request got most of a sound API's answer, and its price back

State: fixed
Found by: a tester of the clients
Cost: An honest payer whose request has a body pays for an answer that ends in a reset, unless `upstream_drains_bodies` is set.

`GET /rows` with 300 KB of junk got up to 98% of an answer of 5 MB from FastAPI, Express or `http.server`, and its price as credit.

A request with a body goes with `Connection: close`. An API that closes with that body unread resets the connection, which drops the end of its answer, and the gateway took that for a crash. On such a connection only an orderly close now counts as the API's own failure, since that is how a process ends that has read its input.

The test is `test_a_body_that_a_sound_api_leaves_unread_does_not_make_its_answer_free` in `tests/attacks/gateway`.
