# The default cap refused a steady provider's payers with a code that tells agents to stop

State: fixed
Found by: a search of the journal and the documents
Cost: None. Payments above the cap still wait for the next root.

At 40.00 a second and a hub that was new to the provider, payments got 402 `meterline_refused` from the 25th second of an epoch, although the next root ended that.

The gateway gave every reason that it had no code for as `meterline_refused`. A payment that is within the cap, but does not fit just now, now gets 503 `meterline_busy`, and the gateway logs a warning that names `cap`. Only a payment that is larger than the whole cap is still refused. The floor itself must stay, since a large first minute at a new hub looks just like a theft. The guide states its rate.

The test is `test_the_default_cap_does_not_tell_a_steady_providers_agents_to_stop` in `tests/scenarios/test_gateway.py`.
