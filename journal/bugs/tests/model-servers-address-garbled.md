# The tests could read a garbled address of the model server

State: fixed
Found by: a whole check on a saturated machine
Cost: None.

Ten attacks on the gateway failed in one run, because their recorder had been given the address `http://127.0.0.1:37879I`, and exited.

With unbuffered output, Python's `print` writes the text and the line's end separately. A thread of llama.cpp wrote a line of its log between them. The line is now one write.

This was a fault of the harness, and no test's limits or assertions changed. It has no test of its own, since nothing can make that thread log at that moment. A trace of the system calls shows the two writes before the fix, and one after.
