# A hop that waits for a whole answer cuts a paid stream

State: open
Symptom: Behind a proxy that waits for a whole answer, or buffers over 64 KiB, a stream's request for more money never reaches its wallet in time. The stream is cut, and its payer is **charged for what had left the gateway,** although it may have given up before that arrived.
Found by: a review of [the cure for hops that compress or buffer](../../decisions/held-back-streams.md)

`no-transform` and padding cure the hops that obey the first, or that the second fills. This kind does neither. To the gateway it is a payer that reads and does not pay, so the gateway alone cannot cure it.

A wallet could: while a stream is silent, it would ask the gateway by a request of its own whether that call needs money. It already sends such probes for silent requests. That is not built.
