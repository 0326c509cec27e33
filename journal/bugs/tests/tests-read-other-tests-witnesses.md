# Tests that remove a node's witness could fail on the witnesses of other tests

State: fixed
Found by: a search for tests that fail now and then
Cost: None.

All the nodes of one user keep their witnesses in one directory, each beside a link to the folder that it describes. Five helpers of the Python tests search those links. They had two faults, and the system had none.

`test_a_node_says_why_it_is_not_ready_and_counts_what_it_answers` failed when it was run twice in a row. pytest deletes the folder of a run that passes, and gives its name to the next run.
Witnesses outlast their folders, so the test found two where it demands exactly one. It now leaves out the links that were there before its cluster started, and still demands exactly one.

Each helper also called `Path.resolve` on every link, which raises an error if the link's owner replaces it at that moment. Beside a process that replaced one link without a pause, each of the three helpers of the scenarios failed in 1 of 5,000 calls.
They now pass over a link that has gone, which is never one of their own, since their node is not starting then.

The tests are the one above, run twice in a row, and the scenarios that use `records_of`.
