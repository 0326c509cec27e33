# While the ledger was away, a payer was served as another account

State: fixed
Found by: an independent test of the gateway
Cost: While the ledger is away, an account that has never paid this provider cannot spend its key's credit unless it pays something. It gets `meterline_busy`.

The API was told `Meterline-Payer: 0/777`, which did not exist, and the sale was booked to it.

**Cause.** Credit belongs to a key, and an order can name any account. Without the ledger the processor relied on the hub's verdict on the voucher. But a total of 0 is never sent, and a call whose voucher was refused still starts from credit. At a frozen hub the result of the check was dropped.

**Fix.** The rules start or settle a call only if the pair has a receipt under that key, or the ledger has named the key. Otherwise their verdict is `AskSigner`. Refusing in the processor's first look at a new pair would not do: a parallel order finds the row of an open attempt, and skips that look.

**Tests.** `test_credit_buys_nothing_in_anothers_name_while_the_ledger_is_away` was served four times of four before. `credit_starts_no_call_for_an_account_until_the_key_is_proven` has each kind of payment.
