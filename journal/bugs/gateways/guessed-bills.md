# Some bills rested on a guess

State: fixed
Found by: a search of the project's own records
Cost: A stream with no running counts that fails, or whose gateway ends, earns less: only a token for each word or event. A decimal cost that has two readings needs `cost_unit`.

- A model server that failed with no report was billed at four bytes a token, so one token of 14 bytes cost three. The prompt's JSON counted too. The bill is now a lower bound: tokenizers split at blanks and between letters and digits or punctuation, and an event with text has a token. To ask the server's tokenizer is no cure, since that server has just failed. A proxy that splits tokens into several events, or a tokenizer that joins words, would break the bound, so the bill still says `estimated`.
- Text that came faster than `tokens_per_s` left unpaid. The same count now raises its cover.
- Anthropic's two prices for writing to the cache were charged as the higher. `written_5m` is the other. It is no higher than `written`, so wallets bound a call and check its bill unchanged.
- A cost of `2.0` was read as dollars if that fitted within `most`, and `0.5` even if it did not. A decimal is now believed only if just one reading lies between a unit and `most`. Otherwise the answer is not sold. We first refused every decimal that could be dollars, which broke the documented and common `0.00215`, and two tests with it.

The tests are `test_a_stream_that_fails_after_one_token_is_billed_for_one`, `a_stream_with_no_report_is_billed_only_for_the_words_of_its_prompt_and_its_text`, `text_that_comes_faster_than_the_models_speed_waits_for_its_money`, `each_write_to_the_cache_has_the_price_of_its_lifetime` and `no_cost_is_read_a_million_times_too_low_or_too_high`.
