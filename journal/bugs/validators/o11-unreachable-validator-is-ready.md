# A validator that no hub could reach said that it was ready, so a rolling change stopped roots

State: fixed
Found by: a trial of the operator's procedures
Cost: None.

A validator was registered with a wrong address. It kept up by refilling from its peers, signed nothing, and said 200. The next one was then stopped, and no root landed.

Its health looked only at which root it held.

It is now unready once a root has landed since its start with no call from the hub, or five have since the hub's last call. Until that first root it is unready
anyway, as it may have lost a signature. A frozen hub and a read-only copy are exempt.

Test: the scenario `test_a_validator_that_no_hub_reaches_is_not_ready`.
