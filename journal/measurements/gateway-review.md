# What a hostile review of the gateway and the wallets changed

**Redirects renewed the ceiling.** Python's clients follow redirects above the transport, and `requests` does so by default. Each hop looked like a new call.
A site that answered every payment with a 307 to itself took 4,800,000 of a budget of 5,100,000 in one GET, through each of the four Python transports.
The TypeScript wallet never follows a paid redirect. We could have done the same, but a paid redirect to a signed download is an honest answer. So the hops now share
one list of what was signed, which travels in the one object that each client copies from a request to its redirect.

**One payer could take every place for a call.** An answer that waits for its money holds a place for a minute, and needs no connection. With 64 places, a payer that left 64 answers
unpaid shut all model routes to everyone. Connections already had a fair share for each signer, so calls now use the same rule. The place is taken after the receipt, because before it
the signer has proved nothing. A call that gets no place is therefore paid, and that payment is credit.

**An answer that was too long to hold was free.** One request for 60,000 embeddings kept llama.cpp busy for 24 s, passed the gateway's 64 MiB, and was refunded in full, so it could be repeated for ever.
It is now charged an estimate of about its first payment, which is what any other unreleased work costs. Its status is 413, because stock clients retry a 5xx.

**A payment that was undecided at a freeze was lost,** although the frozen root paid the provider for it. The options were:

| Option | Verdict |
|---|---|
| Ask the hub again | A frozen hub refuses even a repeat, and it is usually dead. |
| Give credit if the pair's leaf holds the voucher | Unsafe. While a hub hangs, a payer can resend an old voucher with its whole total as the step, and would get back all that it ever paid. |
| Also require that the root pays more than was taken on receipts, and give credit only out of that | Chosen. The provider never gives more than it was paid. It needs a count over all instances, so a member of a shared count, or one of several that count alone, gives none. |
| Put attempt ids in the root | It would be exact everywhere, but every pair's leaf would grow for a rare case. Not built. |

**The Vercel AI SDK ended quietly when a stream failed before any output.** Its providers read ahead to the first output, and report an earlier failure only to `onError`.
No error event can change that. But an event that fails validation ends the read-ahead in OpenAI's formats, and an empty `message_start` does in Anthropic's. Other clients would trip on those,
so our `fetch` sends one only if the `User-Agent` names that SDK. At first the failed read then overtook the error event inside the SDK's streams, so the `fetch` now waits one turn of the event loop between them.

**A restarted wallet's first call could be refused once,** if the hub's total was below its guess. The wallet now remembers its guesses. A total that it did not guess must be an earlier run's, so that part does not count.
A total that equals a guess looks exactly like a provider that keeps the voucher and asks again, so it still counts. That refusal costs nothing.

**A lost member's allowance stays reserved.** We did not add an expiry. Nobody can know how much of it the member used, so any automatic release lets a hub take more than one cap. Keeping it loses room but no money.
