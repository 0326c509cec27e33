# Trying to lose money with orders

## The problem

The gateway, the facilitator, both stores and both wallets had been rewritten, and tested only by their authors. Someone who wrote none of it followed the user documents on real processes, with one ordinary fault at a time.

## Method

One `meterline dev` cluster, a stand-in model at 3 a token in and 15 out, Debian's nginx and PostgreSQL, and the official `openai` clients in Python and Node.
Each kind of call had its own account. After each run, what the hub said was paid, less the credit that an inquiry showed, was compared with the price of what the clients had read.
All figures are single runs of a debug build on a busy machine. All finds but 8 and 10 were first guessed from the code.

## What was found

Nearly all that failed lay where the design meets a proxy, a clock or an outage.

| | Trigger | What happened | Cure, and the same run afterwards |
|---|---|---|---|
| 1 | A new payer's clock is 2 min ahead, or 20 min behind | It could never pay. Its refusal had `now` but no standing, and wallets read only both together. | Wallets read `now` alone. All calls pass. |
| 2 | 70 calls fail in a restart, behind nginx with its default buffers | That wallet got 502 for ever: 64 ids in `ended` passed 4 KB of headers, so its list never shrank. | A reply has at most eight. All calls pass. |
| 3 | A model is silent for 65 s behind a proxy that waits 60 | The stream was cut, and charged 15,060 to 16,560 for no words. | A comment every 15 s. That left a server which delays its head, at 15,159, so the gateway now begins the response itself. A scenario holds that. |
| 4 | The database is down for 40 s during five funded streams | They released 225,045, and were charged 25,110. | A stream pauses when its checkpoint is 5 s late. They release 72,045, and are charged 25,410. |
| 5 | A rolling deploy of two gateways behind nginx | 6 of 1,108 calls failed, since five tries each reached the one that was stopping. | Wallets try for a minute. None of 1,086 fails. |
| 6 | The proxy is away for 3 s, or times out with Cloudflare's 524 | The wallet gave up on a stored answer, and the client's retries were new calls: 12,018 for one answer worth 6,009, and 18,027 for none. | The same, and 520 to 527 count as lost. One answer, for 6,009. |
| 7 | A gateway's clock is 2 min ahead of its database's. Or a store's clock is hours ahead, and is then corrected | Every order expired, in the second case for those hours, restart or not. | `now` is the store's time, and never below the signer's floor. All calls pass. |
| 8 | Two gateways differ in a model's setting, behind a balancer that takes turns | 51 of 306 model calls failed, since each instance's terms went to the other. | A wallet repeats terms that are offered again. 2 of 265 fail, by chance and uncharged. |
| 9 | A proxy checks `Authorization` | Later payments lacked it. Calls hung for a minute, and a stream was charged and cut. | They carry the caller's headers. All calls pass. |
| 10 | A stream with no running counts has ten tokens in each event, and a ceiling just below its price | Text worth 6,609 was charged 14,169, since each withheld event counted as one token. | The tokens beyond one for each event are divided by bytes. A unit test holds the exact price. Timing kept the repeated run from this case. |

For 7, lowering the floor would have been simpler, but would let used orders run again.
For 3, not charging a stream that is left before its first event would let a payer have prompts read for nothing. The early response has a cost too: a refusal that takes over 15 s loses its status, so clients do not retry it.

## What held

- Under streams, whole answers and fixed prices from both wallets, nobody was charged for more than it had read. The faults were kills and stops with either store, a pause of one gateway or of one in two, a database restart, a lost standby, a promotion, and a hub that was paused for 35 s.
- A facilitator behind Express, with three kills and a database crash: 1,187 answers, and 1,187 charges.
- 40 calls on a deposit or a budget for four, with one wallet or four; 300 calls at once; 60 wallets on one account; a forked wallet; one key with accounts at two hubs; a cap below the traffic.
- Calls of 9.5 and 11 minutes, which outlast other calls' rows, on both stores.
- A full disk under the embedded store; databases whose defaults are `serializable`, another `search_path`, or an idle time-out of half a second.
- A store of `2e0b9e42` that was killed under load and then converted. Moving a store into PostgreSQL, also while its gateway ran, and restoring a dump. `accept --request` beside a gateway, twice at once and after 100 later payments.
- The 34 cases from other products' bug reports. Their script first failed one, because it knew later payments by their old path and so misread the bill.
- The examples of `2e0b9e42`, unchanged, but that its `api.py` needs the upgrade step `allow_unframed`.

## What is left

- With several wallets on one account, each with parallel calls, a ceiling of exactly the price fails 5% of calls, uncharged. Probably one call pays for another wallet's place from the room of its sibling. Budgets that are exactly enough fail 1 or 2 calls of 80. [That was the cause](../decisions/wallet-orders.md#paying-for-the-calls-ahead) for the ceiling.
- Wallets on one account take turns slowly: 40 of them made two calls a second through a facilitator.
- Twenty streams on a deposit for four were all cut short or refused, and 60,612 was charged for the parts. The server [now queues them](../decisions/short-deposit.md).
- In a long outage of the database, an answer of 3 MB at a fixed price left but for its last 20 to 50 KB, uncharged. This and the next have [since been cured](../decisions/undelivered-answers.md).
- An answer of over 1 MiB whose head comes after the proxy's time-out is charged, and cannot be fetched again.
- `meterline pay --origin` needs a clock that is at most a minute ahead.

Not tried then: a frozen hub, a ledger outage, power cuts, TLS to the database, a pooler, and merging members' stores.

## A second tester

Someone else completed the hour, on `43f77a01`. Python and Node wallets each kept seven calls going: fixed prices of 64 bytes and 1.3 MB, a slow chunked answer, whole model answers, and streams with one token to an event. They checked every byte.
After each run the hub's totals had to equal the store's takings and the payee's balance, and each route's charges the worth of what was read. A wrong path left Node out of the first runs, so the rows marked * had only Python on the new code.

| Trigger | What happened | Cure |
|---|---|---|
| A chunked answer of 12 MB breaks at the payer's end only | The gateway noticed after 60 s, stored the answer and charged 250. The wallet had stopped asking a second earlier. | All three wallets ask for as long as the call is running. |
| `accept` on the file of a busy gateway | Nearly all of 596 runs called the sound store damaged, and advised moving it away. The mark of synced commits was read after the database. `2e0b9e42` read it before. | It is read first again. |
| The database is silent for 35 s | In four runs of six, one wallet repeated a 410 for 50 s, since it expected a cancellation. Nothing was charged. | A charge of 0 ends the call. |
| Sixteen answers of 15 MB at once, with the folder on 200 MB | Stored answers filled the disk within 4 s, and the gateway stopped. | They take a quarter of the room at most. All 64 calls pass. An answer that is dropped for room stays charged, as beyond 1 GiB. |
| The same on PostgreSQL | Another payer's small calls took 2.7 s. They took 0.14 s in a release build that stored no such answers. | Small commits pass the large answers that wait: 1.1 s. Each still shares its commit with one. |
| Through the paying proxy, about every second copy of an answer breaks | One call of 288 was charged and not completed. Wallets resumed an answer only four times, which is the likely cause. | They go on for a minute, with a pause between copies. |

| What held | Calls |
|---|---|
| A freeze of a live hub*, of a dead one with receipts in no root, and of a dead one at a shared cap* | 2,893 |
| The ledger paused for 140 s* | 2,604, none failed |
| Eight power cuts under a folder. Its 32 broken streams had 33 free tokens on average | 1,146 |
| Four power cuts under PostgreSQL | 257, none failed |
| `verify-full` with a private authority, through a crash, ended connections and a promotion | 2,952, none failed |
| PgBouncer in session mode, restarted, and with its server crashed, paused or replaced* | 3,364 |
| PgBouncer in transaction mode*, which the manual rules out. Calls took up to 22 s, and the log speaks only of prepared statements | 171, none failed |
| A holder and two members of `2e0b9e42`, killed or stopped under load, and merged into a file or PostgreSQL* | 3,898 |
| A proxy that breaks one piece in forty | 3,264, none failed |
| A deposit that keeps running out, with top-ups and a killed instance. Some streams were cut short, and paid only for their text | 836 |
| Three `accept` commands racing for one voucher under two request ids, with signals, a low cap and killed replicas | 70 s on each store |
