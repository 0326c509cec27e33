# `books` printed an old copy's figures as current

State: fixed
Found by: an independent test of [the marks](../../decisions/marks.md)
Cost: eight more bytes in a mark, and `books` waits 2 s for a silent hub

It gave the figures of a restored database that nothing had refused yet, or of a former primary that still had a standby. Witnesses answered only the hot key, and `books` has none.

| Option | Why not, or why |
|---|---|
| Answer anyone | That shows strangers when a provider sells. |
| Let `books` take the key | The documented command would stay wrong, and a bookkeeper would hold the hot key. |
| A random token in the store, which each mark repeats | Chosen. Whoever can read any copy may ask, and learns only what the store would tell. |

The marks are still checked against the hot key that the ledger names. If no witness answers, or the copy is from before the token, `books` says that it does not know.

Test: `test_the_books_of_an_old_copy_are_not_given_as_current`.
