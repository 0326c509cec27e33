# A rival carrier can use up a sender's credit at a mirror

State: open
Symptom: On Solana, whoever carries 64 of a sender's transactions just ahead of its mirror can keep that mirror from carrying the sender's next one for up to an hour.
Found by: a review of the documented limits

The mirror's copy then aborts, and costs it a fee. It cannot tell a rival from a second key of the sender, so it holds the loss against the sender. Without that, any sender could drain it.
The outrun transactions are executed, and other mirrors still carry new ones. No cure was tried.

Test, expected to fail: `a_rival_carrier_cannot_use_up_a_senders_credit`.
