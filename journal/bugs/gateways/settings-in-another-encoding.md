# A `gate.toml` in Windows-1252 lost a route's price

State: fixed
Found by: an independent test of the operator's tools
Cost: none.

The file priced `/api/météo` before a free `/api/*`. The gateway started, and served that path unpaid.

**Cause.** When settings began to be read in UTF-16 too, bad bytes became U+FFFD, where they had been an error.

**The fix.** A name or a string with such a byte is refused with its line, in every file of settings. Files of keys take only ASCII keys already.

Test: `another_encoding_is_refused_unless_only_a_comment_shows_it`.
