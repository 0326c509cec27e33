# One dialler

Nodes had learnt to outlast a silent name server and a silent address. The store, the gateway, the proxy and the mirror each left that to a library, and five bugs followed:
[the database's lookups](../bugs/gateways/silent-name-server-cuts-off-the-database.md), [the API's](../bugs/gateways/silent-name-server-throttles-the-api.md), [a silent address](../bugs/gateways/silent-address-hides-the-next.md), [a dead one](../bugs/gateways/dead-first-address-stalls-calls.md) and [a NAT](../bugs/gateways/nat-drops-a-long-call.md).

| Option | Outcome |
|---|---|
| Raise the timeouts | `connect_timeout=10` cures the first bug and no other, and slows every failover. |
| Give each library our resolver | That cures the lookups. But hyper races only across address families, and tokio-postgres not at all. |
| Give each library an open socket | **Chosen.** `host::connect` looks up, races and sets the keepalive. hyper gets it through `http::Dialler`, and tokio-postgres through `connect_raw`. |

**An old answer is no longer harmless.** A node checks its peer's key and gives up within seconds, but a gateway waits 270 s for its API. With lookups of over 0.1 s, the first call after a change of address would have waited for the dead one. So any address that the slow lookup adds joins the race.
A plain HTTP request can still go to an old address at which something else now answers, if lookups are slow or fail. Use `https` where that matters.

**A lookup is waited for only in its first 0.1 s.** Before, every caller waited that long, however old the lookup was.

**The winner is not remembered.** That would save 250 ms for each connection while an address is dead, but it would end balancing by DNS.

**Probes begin after 30 s.** Common balancers forget a connection after 60 s, and NATs after 4 to 6 minutes. With an interval of 10 s and Linux's nine tries, a peer that has vanished is noticed in two minutes.

**S3 shares only the lookups.** Its library cannot be given a socket without losing its proxy and certificate settings. It has its own keepalive of 15 s, and divides 5 s among a name's addresses, so a dead one of two costs 2.5 s for each connection. That is read from its source, and was not run. A connector of our own was looked at again, for version 0.14.3. It would have to honour some twenty of the library's settings, follow redirects, and sort its errors as the library's retries expect, all on the path by which validators save their leaves, with no real S3 to test it on. That is too much risk for a loss of time alone.

**Lost:** tokio-postgres went on to a name's next address if the login failed at one. Now the first address that accepts the connection decides. List a primary and its standbys as separate hosts, as before.
