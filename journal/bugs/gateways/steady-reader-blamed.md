# A payer that read steadily at 3 or 8 MiB/s paid for an answer that the API broke off

State: fixed
Found by: a tester of the gateway and the SDKs
Cost: The kernel holds less for each slow reader, so the server wakes more often for it. Not measured.

An API died after 60 of 100 MiB, and a payer that took 64 KiB every 8 or 21 ms was charged. For the same reason, a gateway that was short of memory cut off whole answers that were being read at 400 KB/s.

Linux makes a full socket writable only when a third of its buffer of up to 4 MiB is free. So a steady reader looked like one that paused for over 100 ms. The server now sets `TCP_NOTSENT_LOWAT`, and learns of each 128 KiB or so that leave. We did not let reading earn an allowance for later pauses, since a payer could spend that on making an API give up.

The test is `a_full_socket_takes_more_as_soon_as_its_peer_has_read_a_little`.
