# A step of the database's clock closed live instances' calls

State: fixed
Found by: an independent test under faults
Cost: None

PostgreSQL's date stepped forward by 10 s. Two sound instances closed each other's calls, and two streams were cut and charged for their part.

Leases end by the database's clock, but an instance measured its own lateness, which it grants to the others, only by its monotonic clock. It now takes the greater of both, and between renewals it reckons the database's time by its own clock.

Test: `a_step_of_the_databases_clock_ends_no_lease_before_it_could_be_renewed`.
