# An unfinished handshake held more memory than the documents said

State: fixed
Found by: a review
Cost: A node closes a caller that sends more than 8 KiB in its TLS handshake.

TLS allows a hello of 64 KiB, and keeps more than one copy of it until the handshake ends. One of 60 KB held 133 to 154 KiB, where the documents said 120. The budget of bytes does not see inside TLS, and counts on the number of places to bound that memory.

No honest caller needs such a handshake, so it is now refused. That gives a real bound, where a charge to the budget could only have been a guess at what TLS allocates. A hello that nearly fills the limit holds 24 KiB, and an ordinary connection 13.

The test is `a_long_hello_takes_little_memory` in `tests/attacks/listener`.
