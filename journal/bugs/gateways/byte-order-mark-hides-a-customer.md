# A byte order mark hid the first customer in `api_key_file`

State: fixed
Found by: an independent test with files as people save them
Cost: None.

The mark was read as a part of the key, so that customer got 402. Quotes and invisible characters did the same.

The file is now decoded as other files of keys are, and the gateway and the proxy split it into lines and words with one function. A key with a character that no client would send is refused, with its line's number.

The test is `a_listed_key_is_found_however_its_file_was_saved_or_else_the_file_is_refused`.
