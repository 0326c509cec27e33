# A program that read a long stream slowly lost the rest of it

State: fixed
Found by: an independent test of the clients
Cost: A program that is 10 s behind can pay for up to 16 MiB of events that it has not read yet.

An SDK read only what its program asked for. So a `need` waited behind over a minute of paid output, and the gateway gave the stream up.

To read ahead always would pay for streams that a program has left. The wallets now do so only while the program goes on reading, and has been behind for 10 s.

The test is `test_a_slow_reader_does_not_keep_its_wallet_from_paying`.
