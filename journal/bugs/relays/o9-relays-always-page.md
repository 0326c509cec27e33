# `GroupNotServing` paged for ever in a healthy fleet with relays

State: fixed
Found by: a trial of the operator's procedures
Cost: None.

Prometheus fired the alert for the group of relays while every node was ready. The rule knew the health metrics of replicas and validators, and relays have a third. The rule now has it too.

The test of metrics in `tests/interop/test_monitoring.py` requires that every kind of node, when healthy, exports one of the rule's metrics with the value 1.
