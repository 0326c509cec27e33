# A cancellation at another gateway was dropped if the database was away

State: fixed
Found by: an independent test of paid tools
Cost: None

Instances pass a cancellation on by a note in the database. One that could not be saved was still acknowledged, so the tool ran to its end.

No client repeats a notification, so an error would not help. The note is now tried again each second, 30 times, within the same bound on notes that wait.

The test is `test_a_cancellation_at_another_gateway_outlasts_a_restart_of_the_database`.
