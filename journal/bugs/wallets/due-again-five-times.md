# A wallet gave up on an answer after five rounds that had paid nothing

State: fixed
Found by: a tester of the gateway
Cost: A site that keeps saying that an answer is due can hold the call for 60 s longer. It gets no more money by that.

A proxy turned away every second try of a `due`, while the wallet's other calls took its totals. The call was charged its first payment, and ended with a bare `payment_due` after 25 s.

After a lost reply and a refusal, a wallet answers the challenge, in case it has paid. If it has not, the answer is due again, and the wallets allowed only five such rounds. A round that pays nothing now counts only after 60 s. The limit of five vouchers that the provider could keep now spans those rounds.

The test is "an answer that is due again is paid for until five vouchers could be kept" in both wallets' tests.
