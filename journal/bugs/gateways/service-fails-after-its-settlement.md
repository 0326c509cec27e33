# A call that failed behind a facilitator stayed charged

State: fixed
Found by: a search of the project's own records
Cost: A second request to the facilitator and a second commit for each call. Its answer waits for them, and is withheld uncharged after a minute.

The middleware settled before the work, and nothing told the facilitator how the work went.

The plug-ins now cancel the settlement when a handler throws or answers with a status from 400. The `upfront` flow has a hook for that, but none for success, so a service that died looked like one that had answered.
They therefore use x402's `escrow` flow, and confirm after the work. A charge that is not confirmed within the service's own `maxTimeoutSeconds` is taken back at its payer's word.

| Rule | Why not |
|---|---|
| Take the payer's word at once | It could start work that has an effect, and disown it. |
| Take every unconfirmed charge back | An outage of the facilitator would make answered calls free. |
| Confirm only by a timer, while the service lives | It confirms long calls too early, and short ones too late. |

A confirmation that comes late charges the call again, as far as the payer's credit reaches.

An independent test broke the first version in three ways, each of which gave work away.

- A payer padded a field, which reports leave out, so that no confirmation named its call. The plug-ins now settle only what a report can name.
- A payer held back its upload until it could disown the call. A handler that is still running now [renews its time](service-dies-late.md).
- A payer cancelled an MCP tool, which then threw. A tool's error is now charged, as at a gateway.

The first version also let an answer go after a second with no confirmation. It now leaves only once its whole price is confirmed.

Tests: `test_failed_services.py`, `test_a_call_that_fails_behind_a_facilitator_is_not_charged` and `a_payer_takes_back_only_what_its_service_has_not_confirmed_in_time`.
