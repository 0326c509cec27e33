# Empty tools got a prompt far past its bound

State: fixed
Found by: the review of the gateway
Cost: The formula of the quote changed, in the gateway and both wallets: each tool adds 256 tokens to the bound on input.

With the real llama.cpp, a payer that sent 25 tools `{}` paid 203 and left 5,978 unpaid, where nine times its payment is allowed.

The bound counted a tool's own bytes, and nothing for the fields that a server fills in and its template then writes out. It now allows 256 bytes for each tool, about twice what llama.cpp adds.

The test is `test_empty_tools_do_not_get_a_prompt_past_its_bound` in `tests/attacks/gateway`. The example with a tool in `crates/gate/tests/quotes.json` rose by those 256 tokens.
