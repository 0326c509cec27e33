# `books` can print an old copy's figures as current

State: open
Symptom: `books` gives the old figures of a restored database that nothing has refused yet, or of a former primary that still has a standby.
Found by: an independent test of [the marks](marks.md)

Witnesses answer only the hot key, and `books` has none. It refuses a server with no standby, but with `ANY 1 (a, b)` the standby that was not promoted attaches again.
To answer anyone would show when a provider sells. Letting `books` take the key has not been tried.

Test, expected to fail: `test_the_books_of_an_old_copy_are_not_given_as_current`.
