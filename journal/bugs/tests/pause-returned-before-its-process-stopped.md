# A scenario went on before the process that it had paused was still

State: fixed
Found by: the whole check, in `test_no_request_goes_to_an_instance_that_cannot_sell`
Cost: None.

The test paused an instance, and its next request through nginx never ended. nginx had logged no failed check, which it does in a passing run. So the instance had answered its check after the signal, and had then stopped with the request.

Linux gives SIGSTOP to one thread, and the others work on until that one has had a turn. With a gateway's first thread starved of CPU, the gateway answered a check after the signal in 30 of 30 tries.

The test is about an instance that is paused already, and a pause in the middle of a call has its own tests. `Fleet.kill` now waits until the process has stopped. No limit or assertion changed.
