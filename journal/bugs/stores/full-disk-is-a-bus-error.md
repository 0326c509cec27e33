# On a full disk with small blocks, `books` and a starting gateway die of SIGBUS

State: fixed
Found by: an independent test of the promises
Cost: one system call for each 32 KiB of a store's index, and some unsafe code.

**How it showed.** On ext4 with blocks of 1 KiB, which is the default for a small disk, both ended without a word. Nothing was lost.

**The cause.** SQLite extends the index of its write-ahead log by one byte in 4,096, and maps it. Three blocks in four were then holes, for which the disk had no room.

**The fix.** SQLite lets a program replace its `mmap`. Ours allocates the range first, so a full disk is an ordinary error.
To allocate the file before opening it would not do, since the first connection truncates it.

**The test.** `test_a_store_on_a_full_disk_with_small_blocks_ends_no_process_by_a_signal`.
