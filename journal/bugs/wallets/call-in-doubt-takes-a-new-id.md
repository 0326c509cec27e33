# After a step of the store's clock, a wallet paid twice for a call whose answer was lost

State: fixed
Found by: an independent check of clients' records
Cost: A wallet whose clock is far off fails a call if its very first order is lost.

The store's date stepped forward by eleven minutes, so it forgot a charged call, and its retry got `meterline_expired`. By its own clock the wallet judged that the call could not have been forgotten, and took a new id.

A call that is in doubt now never takes a new id. It fails with `settlement_pending`. No wallet guesses any more what the server remembers.

Test: the case on a clock that has stepped forward, in `sdk/wallet-cases.txt`.
