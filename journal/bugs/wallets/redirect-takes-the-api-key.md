# A provider's redirect could take the proxy's API key to another origin

State: fixed
Found by: a review of the proxy
Cost: A client whose key is not in `Authorization` must follow such a redirect by hand.

The proxy passed on any `Location` but one spelling of the provider's own. Clients drop `Authorization` when they change origin, but send `x-api-key` and the like along. Whoever could also reach the proxy could then spend.

The provider's own is now resolved as a URL. If the key came in such a header, any other `Location` that names a scheme or a host is now renamed `Meterline-Location`. Refusing all such redirects would have lost paid downloads from another host.

Test: `test_no_redirect_takes_an_api_key_to_another_origin`.
