# A redirect took the proxy's API key from some clients

State: fixed
Found by: an independent test of [an earlier fix](redirect-takes-the-api-key.md)
Cost: Every client must follow a redirect to another origin by hand.

The proxy hid such a redirect only if the key came in another header than `Authorization`. Python's `urllib` sends that one to other origins too.

It now hides them all, and removes `URI`, which `urllib` follows in place of `Location`. To fetch the target itself would let a provider reach the proxy's own network. To go by `User-Agent` would trust a header that programs often change.

Test: `test_a_redirect_takes_no_key_from_a_client_that_keeps_authorization`. While it was expected to fail it demanded that the redirect be followed, which only a proxy that follows redirects could do.
