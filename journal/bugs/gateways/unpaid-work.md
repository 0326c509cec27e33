# A provider can do work that nobody pays for

State: open
Symptom: A gateway's death gives away each stream's last second, up to 100 tokens, and without running counts also the tokens that its text does not prove. It also gives away what had left of each other answer under way. In a day, a payer can have ten times as much unreleased work done as it has credit and charges, and its calls under way.
Found by: a search of the project's own records

Two parts are fixed:

- A stream's checkpoint waited for 80 tokens, however long those took. One is now also saved each second, at the cost of that write. `test_no_released_token_waits_much_over_a_second_for_its_checkpoint` and `test_a_gateways_death_gives_away_only_its_last_moments_tokens` hold that bound, and `test_a_stream_stops_100_tokens_ahead_of_its_store_so_that_a_kill_loses_no_more` the other.
- An API that sent no length worked unpaid for every request. After three such answers a route now takes one request a minute from that signer. To close it for all would let one payer shut the others out. The test is `test_an_api_whose_answers_cannot_be_sold_is_not_asked_on_and_on`.

The rest can only be moved to honest payers:

- **The last tokens.** A write to the store and one to the socket are never one step. If the checkpoint comes first, a death between them charges for tokens that never left. If it comes second, it gives them away. A provider's fault must not cost its payer, so it comes second. A note in `/dev/shm` for each event would shorten the time for kills alone, at a system call for each token. This is **bound A**: whether the socket was written or not, the disk is the same, so the payer loses nothing, and the provider at most 100 tokens and one event of a stream, or one price for another answer under way. Without running counts those are the tokens that the text proves, one for each word or event. Long words, hidden tokens and the prompt beyond its cached price are then lost besides, since only the report that the death has prevented could show them. That loss is at most the funds of the call. `test_a_kill_costs_a_payer_nothing_and_its_provider_100_tokens_and_an_event_or_one_price` holds it.
- **Work ahead of the money.** A new payer that will default looks like an honest one until it does. To demand full prepayment after a default stops nobody, since a new key has no record. `prepay_percent = 100` ends this case for all payers, which then hold more credit.
- **Calls that are left on purpose.** A payer that hangs up looks like one whose network failed. Either both pay for work that they did not get, or neither does. The store has the same rows and the gateway the same bytes in both histories, so no rule can charge the one alone. The rule is neither: [a tenth is pledged for a day](../../decisions/pledges-end.md), and a signer that cannot cover that starts no call. Each unit of credit or charge so answers for ten of unpaid work in a day, and only the calls under way can pass that. `a_days_unpaid_work_is_at_most_ten_times_the_credit_and_one_call`, `test_lost_answers_are_free_and_the_same_money_starts_only_eleven` and `test_a_payer_that_stops_paying_llama_cpp_gets_only_what_it_paid_for` hold those bounds.
- **A request that makes the API fail partway** looks like a crash. An answer of known length to a request with a body is now held back. One of unknown length cannot be, since it may be a feed. So a failed answer that had begun to leave pledges a tenth of its price, and falls under the last bound: `test_one_price_buys_the_first_parts_of_ten_failed_answers_and_of_one_more`. `test_one_price_buys_the_progress_of_eleven_tools_whose_polls_fail` holds that for a tool that can still be charged later.
- **An answer that had begun when its instance was taken for dead** [goes on only if it is charged](paused-gateway-finishes-unpaid.md).

**Why this is not a limit yet.** Without running counts, bound A is the call's funds, and the design promised 100 tokens. No rule can narrow it without charging some payer too much: two streams with the same text and times can have had any number of hidden tokens, and only the report tells. To hold the output back until a checkpoint has the highest possible cost would only move the doubt to the payer. A provider gets the narrow bound from a server that sends running counts.

Test, expected to fail: `test_a_gateways_death_gives_no_tokens_away`.
