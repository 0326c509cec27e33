# A lying provider got twice the proxy's `--per-call` from each retry

State: fixed
Found by: an independent test of the proxy
Cost: If an honest provider ends a call just after its retry has paid, that retry fails, and the next one makes a new call.

The provider called the resumed call short, took the voucher, said `meterline_closed`, and took the ceiling again for the new call. Ten requests with `--per-call 1000` signed 19,000. The budget held.

**Cause.** A retry whose call has ended becomes a new call with a whole ceiling, whatever it had signed.

**Fix.** A retry that has been asked to pay makes no new call. An honest provider asks no money for a call that has ended. So each request signs one ceiling at most. A retry still has a ceiling of its own, and `payments` adds what it signs to its call.

Test: "A retry that has paid for its call does not make a new one", in `crates/edge/wallet/tests/books-cases.txt`.
