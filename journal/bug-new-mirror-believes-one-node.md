# A mirror believes any one of its RPC nodes

State: open
Symptom: One false RPC node can make a mirror show money that nobody paid in, although its other nodes are honest.
Found by: a reading of the documents

**The cause.** The mirror follows one node at a time, and uses the others only to notice that it lags.

**No fix was tried.** Two nodes would have to agree on each transaction's bytes, since the head holds no hash of the state. A mirror with two nodes would then stop when one fails.
