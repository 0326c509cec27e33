# A stranger's chain of empty certificates made any node keep 1 MiB for each connection

State: fixed
Found by: the review of everything that listens on the network
Cost: A chain of certificates, or a certificate of over 4 KiB, is now refused by both sides.

With 4,000 connections a hub grew by 3.4 GiB, outside every budget. The ledger, validators and relays did the same.

The verifier looked only at the first certificate, and rustls keeps the whole parsed chain for as long as the connection lives. The verifier now refuses any further certificate, and a large first one, from a client or from a server.

`a_long_chain_of_certificates_takes_no_memory` in `tests/attacks/listener/callers` shows it.
