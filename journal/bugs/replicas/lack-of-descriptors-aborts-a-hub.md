# A short lack of descriptors aborts all of a hub's replicas

State: fixed
Found by: an independent test of the core
Cost: none

**How it showed.** The replicas had no free descriptor for a few seconds, while a validator changed its address. All three aborted. Nothing was lost.

**The cause.** The change starts a thread, whose event loop needs descriptors, and panicked without them.

**The fix.** Any new thread logs the shortage and waits it out, for up to ten minutes. A replica that needs a new file meanwhile still exits, as it does for a full disk.

**The test.** `test_a_hub_that_starts_a_thread_without_descriptors_outlasts_the_shortage`.
