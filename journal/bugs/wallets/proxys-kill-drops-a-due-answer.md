# After a kill of the proxy, any other call dropped a named call's due answer

State: fixed
Found by: an independent test of the proxy
Cost: If a named call was lost with both the proxy and its gateway, and no retry comes, its charge becomes credit ten minutes later than before.

The retry ran the model again. Its payer was charged once, and the provider had worked twice.

**Cause.** A starting proxy listed every open call as unanswered at once, and a gateway then drops its due answer.

**Fix.** A named call from the last twenty minutes is listed only after ten minutes, as a model's is while the proxy runs. The books do not say whether it was a model's.

Test: "After a kill, a named call is listed only once its retry has had ten minutes to come", in `crates/edge/wallet/tests/books-cases.txt`.
