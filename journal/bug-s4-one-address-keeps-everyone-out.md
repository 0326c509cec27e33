# One address kept every newcomer out of any public port, and stopped the ledger's clients

State: fixed
Found by: the review of everything that listens on the network
Cost: Honest callers behind one address share one part of the anonymous class while it is busy.

One core replayed a ClientHello 12,000 times a second. Almost no new caller was served within 10 s, and no client of the ledger was.

All anonymous connections were one caller, so each turn of an honest handshake waited behind thousands of dead ones. Each source address, or IPv6 prefix of 64 bits, is now a caller, for places, bytes and [turns](bug-s5-many-connections.md).

That alone would have let two young connections from one address hold up a full listener, which waits until its victim is 0.4 s old. So it waits only for an address that has half of the anonymous places.
A flood from very many addresses is left to a firewall.

The four tests whose names begin with `one_address_cannot_keep`, in `tests/attacks/listener/callers`, show it.
