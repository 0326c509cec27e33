# After a power cut a payment was served twice, spent credit came back, and a step was taken for nothing

State: fixed
Found by: a trial of the other reviews' leads
Cost: Three syncs for each paid request, two of them before its first token. In turn on an overloaded machine, with debug builds and an `fdatasync` of 0.4 ms, the median request went from 12.0 to 18.4 ms and from 8.3 to 14.1 ms. Throughput was not measured.

A facilitator said `success`, lost power, and said it again for the same payment. A gateway likewise gave two answers. Credit that had been spent came back. A gateway that was cut while its API worked had charged the payer at the hub, and knew nothing of it.

The till waited until its records were written, which survives a kill, and not until they were synced.

It now syncs an attempt before its voucher leaves, a receipt before it buys any work, and a charge before an answer's last byte or a `success`. There is no setting to turn that off. If a middleware hangs up while its charge is being synced, the facilitator takes the charge back.

The tests are the four in `tests/scenarios/test_power_cuts.py` on a gateway and a facilitator.
