# A changed password file was never read again

State: fixed
Found by: an independent test of the operator's tools
Cost: Each new connection to PostgreSQL reads the password file.

The file was read when the URL was parsed. After the database's password and the file had both been changed, sales went on over the open connections. At the server's next restart or failover every instance was refused, and stayed unready until it was restarted.

**The fix.** Each connection reads the file, as it does the certificates. If the file has no password for that server just then, as while it is replaced, the last one is used. A named pipe is read only once: the first form of this fix read it again, which would block.

Tests: `test_a_new_password_in_the_file_is_used_at_the_next_login` and `a_password_file_is_read_for_each_connection_and_may_be_away`.
