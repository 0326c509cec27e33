# A priced route whose path had an invisible character gave its work away

State: fixed
Found by: an independent test of the operator's files
Cost: Marks, symbols and punctuation beyond ASCII must be percent-encoded in a path.

`/search` was pasted with a no-break space, a soft hyphen or a byte order mark, above a free `/*`. The gateway took the character literally, so real requests missed the route and fell to the free one. Typographic hyphens and decomposed accents did the same.

Beyond ASCII, a path may now hold only letters and digits. The error names the character and its escape. A tool's or a model's name needs no such rule, since an unlisted name is refused. A misspelt path, or a letter of another alphabet, cannot be told from one that is meant.

Test: `a_path_that_only_looks_like_another_is_refused`.
