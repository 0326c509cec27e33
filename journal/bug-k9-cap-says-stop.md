# The default cap refuses a steady provider at a new hub, with a code that tells agents to stop

State: open
Found by: a search of the journal and the documents

It was shown on the real programs, and takes plain use. No fix has been tried yet.

`test_the_default_cap_does_not_tell_a_steady_providers_agents_to_stop` in `tests/scenarios/test_gateway.py` shows it.
