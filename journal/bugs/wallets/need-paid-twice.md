# One lost reply ended a stream that was within its ceiling, and it was charged in full

State: fixed
Found by: a tester of the gateway
Cost: A call's payments are decided one at a time.

A stream was worth 4,000 under a ceiling of 5,000. A proxy lost the reply to its first `need`. The voucher was sent again and refused as a replay, so the wallet tried to sign that amount again. That passed the ceiling, so it declined, and the stream ended without its last text.

A gateway now remembers a stream's last payment, and gives a copy of it the same successful settlement. The copy adds nothing to the funds.

The test is the scenario `test_a_stream_within_its_ceiling_outlasts_one_lost_reply`.

A stream that has ended repeats nothing. So if the reply to its last `need` is lost, a wallet whose limits allow it still pays that again, and the second payment is credit. The answer is whole either way.
