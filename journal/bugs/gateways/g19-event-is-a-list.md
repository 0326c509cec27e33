# One odd event from the model server aborted the gateway

State: fixed
Found by: the review of the gateway
Cost: None.

The event `data: [null,null,null,0,0,null,null,null]` ended the process.

Serde reads a list as a struct's fields in their order. The code that removes `usage` from an event then looked for that member's key, and panicked. Only an object is now read as an event. Anything else is treated like all data that cannot be read: as output.

The test is `test_an_event_that_is_a_list_does_not_end_a_gateway` in `tests/attacks/gateway`.
