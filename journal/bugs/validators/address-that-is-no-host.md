# `hub set-addresses` and `validator register` accepted `0.0.0.0`, `*` and mistyped hosts

State: fixed
Found by: a tester of the commands
Cost: A fleet file can no longer give `0.0.0.0` as an address that is dialled, which worked on one machine. Its `listen` setting is for that. Short forms of IPv4 addresses, such as `127.1`, are refused too.

The [check of addresses](address-without-a-port.md) took any host without a forbidden character for a name, and any IP address for one that can be dialled. So it let `0.0.0.0:7000`, `[::]:7000`, `*:7000`, `10.0.0.256:80` and `a..b:80` through to the ledger.

It now refuses the unspecified addresses. A name must consist of labels of letters, digits, `-` and `_`, and its last label must not be a number.

`only_an_address_that_can_be_dialled_is_accepted` has all five.
