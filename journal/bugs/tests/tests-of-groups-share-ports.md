# Tests of replication that ran in two processes could take each other's ports

State: fixed
Found by: a whole run of the checks
Cost: None.

The search for planted bugs stopped because a test failed with no bug planted, and its output was not kept. With 24 copies of that test at once, 6 of 72 failed, all with `Address already in use`.

The harness chose its ports from one of 97 ranges, by the process's id. Each process now has a loopback address of its own. The search also prints the output of such a test.

The test is `a_transfer_that_breaks_in_the_middle_of_a_layer_resumes_there`, run as above.
