# A database's own certificate passed for any name, and for ever

State: fixed
Found by: an independent check of the promises
Cost: a URL whose host is not in that certificate now needs `sslmode=verify-ca`, and an expired certificate must be renewed

With the server's own certificate as `sslrootcert`, `verify-full` connected to a host that the certificate does not name, and after its expiry. `psql` refuses both.

rustls takes no certificate that is its own authority, so such a one skipped all checks. Now it skips only that of the chain.
rustls's check of the name alone would not do: the certificate that PostgreSQL's manual makes has only a common name, which rustls ignores. That name counts by libpq's rule.

Test: `tls_checks_what_libpq_would`, whose last line had demanded the wrong answer.
