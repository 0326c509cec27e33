# A store with a route beyond ASCII could not move into a LATIN1 database

State: fixed
Found by: an independent test of the operator's tools
Cost: none

Instances percent-encode such names for a database that may lack their characters. `migrate-store --to` did not, and failed. Now it uses the same rule.

Test: `test_a_name_beyond_the_databases_encoding_is_moved_as_an_instance_would_save_it`.
