# One silent name server limited a gateway to about 100 new connections a second to its API

State: fixed
Found by: a test of restarts and shortages
Cost: While lookups are slow, a connection may first go to the name's old address.

`upstream` had a host name, each lookup took 5 s, and 250 paid POSTs a second each opened a connection. Of 5,190 calls, 3,825 took over 10 s.

Each connection made its own lookup, on one of Tokio's 512 blocking threads. Gateways and proxies now use [the one dialler](../../decisions/one-dialler.md), which has one lookup under way for each name, and uses the last answer meanwhile.

Test: `test_a_silent_name_server_does_not_throttle_calls_to_the_api`.
