# Opening a store whose main file was empty deleted its write-ahead log

State: fixed
Found by: a tester of the operator's procedures
Cost: None.

The error said that the store was left as it was. For a small provider that log holds everything, and even `statement` deleted it.

SQLite removes the log of an empty database when it first reads it. The store now looks at the two sizes before it connects, and reports the damage.

Test: `a_store_whose_main_file_is_empty_or_missing_keeps_its_write_ahead_log`.
