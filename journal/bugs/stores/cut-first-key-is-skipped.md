# `accounts open` left out a signer whose key was cut short, and exited with 0

State: fixed
Found by: an independent test of the commands
Cost: A title with a long run of hex digits must begin with `#`.

Any line before the first key passed for a title if it had no word of 48 characters. So did a first key that was cut short, or split by a space.

Such a line is now refused if it has eight hex digits in a row that cannot be a date. The command also names each line that it takes for a title.

Test: `a_list_is_read_whole_or_refused`.
