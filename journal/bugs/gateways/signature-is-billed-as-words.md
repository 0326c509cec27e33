# A failed stream was billed for its thinking's signature

State: fixed
Found by: an independent test of model calls
Cost: In a stream with no report, output in a field that we do not know costs one token for each event.

A stream with no report costs a token for each word. Every string of a delta but four labels was taken for words, so 600 characters of base64 cost 91 tokens. Tool calls' ids counted too, and reasoning that came under two names counted twice.

Words now count only in fields that are known to be the model's, and reasoning counts once. The test is `only_what_the_model_wrote_proves_tokens`.
