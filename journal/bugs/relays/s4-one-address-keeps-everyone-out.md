# One address kept every newcomer out of any public port, and stopped the ledger's clients

State: fixed
Found by: the review of everything that listens on the network
Cost: Honest callers behind one address share one part of the anonymous class while it is busy, and a full port closes their new connections once 128 wait.

One core replayed a ClientHello 12,000 times a second. Almost no new caller was served within 10 s, and no client of the ledger was.

All anonymous connections were one caller, so each turn of an honest handshake waited behind thousands of dead ones. Each source address, or IPv6 prefix of 64 bits, is now a caller, for places, bytes and [turns](s5-many-connections.md).

That was not enough. A full listener waited until its victim was 0.4 s old, and the first fix still waited for an address that had half of the anonymous places.
A tester of the fix filled a private port with young connections from one address. Everyone else then waited in the kernel's queue, and no root landed in 20 s.
The listener now sets such an address's newcomers aside, and takes a young connection from it for anyone else (`young_connections_from_a_few_addresses_hold_up_no_newcomer`).
Closing those newcomers at once was tried first, and failed the existing test in which a burst from one address is welcomed.
A flood from very many addresses is left to a firewall.

The four tests whose names begin with `one_address_cannot_keep`, in `tests/attacks/listener/callers`, show it.
