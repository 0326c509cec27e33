# A typing mistake in gate.toml printed the database's password

State: fixed
Found by: an independent test with files as people type them
Cost: An error names a wrong value's place, and no longer shows it.

The TOML parser's message quotes the line, and often the value again. The same held for every other file of settings, for a key file that was given in place of one, and for a URL in the wrong argument. A URL in `folder` became the name of a folder.

No list of forms can recognize every password, so the first defence needs none: an error in a file or on the command line never repeats what it did not understand. All files of settings have one reader for that.
A value that is understood can still be misplaced. So a path that has the form of a key or a URL is refused, as is a password in a setting that takes none. Last, the log and every command's error are masked where they are written.
The first forms were too wide, and refused a route `/sk-company-register` and a model `llama3:8b@v1.2`.
A bare word that is given as a path cannot be told from a file's name, and is shown as one.

The tests are in `tests/scenarios/test_secrets.py`.
