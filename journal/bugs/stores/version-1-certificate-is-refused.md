# A PostgreSQL server with a certificate of X.509 version 1 could not be used with TLS

State: fixed
Found by: an independent test of the connectors
Cost: None.

With OpenSSL 3.0, the recipe in PostgreSQL's manual makes a certificate of version 1. rustls reads only version 3, even just to find the key that signed the handshake. So every mode but `disable` failed with `UnsupportedCertVersion`, and for a client's certificate the error blamed its key's file.

**The fix.** For version 1, the handshake's signature is checked against the key that `x509-cert` reads. So `prefer` and `require` work, and so does the server's own certificate as `sslrootcert`, with its dates and common name checked.

rustls cannot check a chain for such a certificate, and we write no check of our own. So with an authority it is still refused, as a client's is, and the message now names the version and what to do. A certificate from an authority still needs a `subjectAltName` for `verify-full`.

Test: `a_certificate_of_version_1_is_used_wherever_no_authority_must_vouch_for_it`.
