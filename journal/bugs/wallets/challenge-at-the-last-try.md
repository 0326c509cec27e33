# A wallet that had used its five tries left an answer that it had paid for

State: fixed
Found by: a tester of the gateway
Cost: A site that keeps refusing challenges can hold a call for 60 s, as it already could by calling a payment early.

A `due` met the provider's cap four times. The fifth try was paid, and its reply was lost. The copy was refused with a challenge, but that refusal used up the last try. The wallet gave up, and the call was charged in full for no answer.

During the time to pay, a refusal now uses no try if the wallet will answer its challenge. That signs no new total.

The test is "a challenge that comes at the last try is answered" in both wallets' tests.
