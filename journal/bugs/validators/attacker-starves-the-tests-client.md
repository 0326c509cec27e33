# On a starved machine, the test of a validator that spends another's time failed with a voucher that timed out

State: fixed
Found by: a run of the attacks on a busy machine
Cost: None. Only the test changed.

The attacker made its TLS key updates on the same two threads as the test's honest providers. Short of CPU, it kept both busy, and the providers' links waited behind its connections until their 15 s ran out. The hub was not at fault.

The attacker now has two threads of its own. On one core, `a_validator_that_spends_anothers_time_does_not_stop_roots` failed in that way before the change and passed after it, in one run each.
