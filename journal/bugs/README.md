# The fixed bugs, and what their fixes cost

Each bug has an entry in the journal, which says how it showed, what caused it, how it was fixed and which test shows it.
The table below is made from the first lines of those entries. [docs/limitations.md](../../docs/limitations.md) lists those that are not fixed.

## What the fixes cost together

`meterline bench steady.toml --seed 7` ran on `73de72d` and on `a738149` in turn, three times each, on 32 cores without AVX-512. The host took 2.6 to 3.8 cores away.
Every run served 500,000 vouchers a second, with none unserved and no violation.

| | Before the fixes | After |
|---|---|---|
| CPU for a receipt | 27.2, 27.8 and 27.0 µs | 27.9, 27.5 and 28.6 µs |
| Median wait | 18.5, 15.3 and 18.8 ms | 24.3, 22.1 and 20.1 ms |
| p99 | 87, 90 and 89 ms | 102, 109 and 90 ms |
| p99.9 | 116, 124 and 125 ms | 132, 174 and 134 ms |
| Bytes written for a receipt | 196, 203 and 169 | 210, 199 and 205 |

So a receipt takes about 3% more CPU, and waits are a few milliseconds longer. An earlier comparison on a calmer host, with `4af159b`, gave 4% more CPU, and a p99 of 36 to 50 ms against 29 to 48.

A last comparison, with `5c3a117`, gave 23.2, 27.7 and 27.6 µs of CPU for a receipt, against 21.7, 29.6 and 26.8 before the fixes, and no violation. Its waits were not recorded.
In the first pair of runs the host took about 10 cores away, and the newer commit then receipted 0.25% less money than in the other five runs.

The examples `gate_load` and `provider_load` ran on `73de72d` and on `e8eac92` in the same way, with the gateway on one core. Each figure is the median of three runs, with their range.

| | Before the fixes | After |
|---|---|---|
| 200 streams: a first token, p50 | 5.4 ms (4.5 to 5.8) | 6.4 ms (6.4 to 7.1) |
| 200 streams: any token, p50 | 0.37 ms (0.31 to 0.39) | 0.37 ms (0.34 to 0.43) |
| 200 streams: any token, p99 | 1.3 ms (1.2 to 1.7) | 3.6 ms (3.1 to 7.2) |
| 1,000 streams: a first token, p50 | 8.5 ms (8.3 to 9.4) | 17 ms (14 to 17) |
| 1,000 streams: any token, p99 | 73 ms (67 to 106) | 222 ms (107 to 250) |
| 1,000 streams: the gateway's memory | 246 MB (246 to 248) | 292 MB (292 to 296) |
| A provider at 300,000 payments a second, p50 | 16 ms (15 to 19) | 21 ms (21 to 22) |
| The same, p99 | 291 ms (272 to 787) | 762 ms (439 to 883) |

With 1,000 streams that core is saturated, before the fixes and after. The gateway's CPU for a token did not change there, and the provider kept its rate in every run. The [sync of the witness](stores/old-copy-on-another-machine.md) came after these runs.

If the leader dies while a follower is a minute behind at the full rate, [vouchers wait up to 8 s](replicas/x2-leader-dies-while-a-follower-is-behind.md).

## The bugs

<!-- tests/known/run --write begins: fixed -->

| Bug | What the fix cost |
|---|---|
| [Two retries that a command advised exited with 0 while the job was not done](commands/advised-retry-leaves-the-job-undone.md) | `withdraw --collect` reads the hub's feed since its newest root, and waits for a root if a request is open. |
| [A Rust `Payer` that had run dry went on refusing after its owner had topped up](commands/c19-dry-payer.md) | A payment that the deposit does not cover now costs one query of the hub, and waits up to 15 s if the hub is down. |
| [After a move there and back, commands acted on the empty account](commands/commands-stay-with-the-empty-account.md) | None known. |
| [A `move` that had been cut short exited with 0 if the target account had any deposit](commands/cut-move-passes-for-finished.md) | The ledger's record of an account has one more field. |
| [After a move by 0.2.0, a withdrawal from the old account cut nobody off](commands/cut-off-misses-an-old-move.md) | If the signer has several other accounts, such a withdrawal exits with 3, and its owner must name the right one. |
| [`meterline dev` did not carry on in a folder from another machine](commands/dev-waits-on-another-machine.md) | none |
| [A promoted standby was never used if it was far away and the old primary still ran](commands/distant-primary-is-never-used.md) | A command, or an instance that starts, waits up to `connect_timeout` for a host that is silent. |
| [With an empty deposit, most parallel calls failed as `meterline_early`, and not as `insufficient_funds`](commands/dry-payer-told-early.md) | After a top-up, the first parallel calls sign the same total, and all but one of them sign again. |
| [A stranger's deposit in an abandoned move's account started top-ups there](commands/dust-refills-a-cut-off-agent.md) | A command reads one page of the feed for each further funded account of a signer that has moved. |
| [A `move` that had nothing to move said that money was waiting to be deposited](commands/empty-move-loses-a-race.md) | None. |
| [A group of one that had been started on an old disk with the unsafe flag refused its next start](commands/flag-needed-twice.md) | A start with the flag syncs the folder once more. After it, the disk that it replaced counts as old too, since it lacks what was confirmed since. |
| [A second fleet that is founded from the same files is the same network to every signature](commands/fleet-founded-twice.md) | `fleet write` runs twice, with the ledger's start in between. A ledger with a fixed id that is first started over a day after its folders were written needs `member adopt`. |
| [The benchmark reported a broken failover in a run in which nothing failed](commands/h5-benchmark-replays-after-top-up.md) | None. |
| [An interrupted move left its user to work out what to deposit](commands/interrupted-move-leaves-money-on-the-key.md) | A move to a new account costs one more fee. One that overlaps an earlier withdrawal waits for one more root, and a partial withdrawal fails during a move. |
| [Folders that a move had left behind served again without asking](commands/left-machines-serve-unasked.md) | after a restart of all its replicas, a hub waits up to 1 s for a silent ledger or validator, and the ledger up to 1.5 s for a silent hub or validator. A false objection now holds a group back after such a restart, as after a reboot. |
| [A deposit was reported as failed after it had locked the money, so a retry locked twice as much](commands/m4-deposit-reported-as-failed.md) | `Payer::deposit` returns `None`, and the command's JSON has null for the hub's figures, if the hub has not confirmed the deposit. |
| [A mistyped `meterline.answers` let answers fill the disk](commands/mistyped-room-for-answers.md) | One more statement at a start, and at each look for room. |
| [A further `move` exited with 0 although an earlier one had left a move's money on the key](commands/move-forgets-skipped-money.md) | A move of an account that has been moved before exits with 3 if it had by then paid out for several moves, even if all of that was deposited. If the hub is frozen or does not answer, each earlier request and a refund count as such a payout. The move still deposits what it should. |
| [`move` exited with 0 although a later move's money was on the key](commands/move-passes-over-a-later-move.md) | A move also exits with 3 if it leaves money that was paid for a later withdrawal, which takes a top-up while the move runs. |
| [A move renewed the limit of `accounts top-up`, even for an agent that was cut off](commands/move-renews-the-top-up-limit.md) | A signer's accounts share one limit. Money that 0.2.0 has moved counts twice. |
| [`move` deposited the money that an overlapping `withdraw` had reported as withdrawn](commands/move-takes-a-withdrawal.md) | A move fetches one more proof, and reads the hub's feed since its newest root. |
| [A paused `move` was told that another move had deposited its money, which was still on the key](commands/move-told-it-was-deposited.md) | Of two moves that wait for one payout, the later exits with 3 and no longer with 1, even if the other has deposited everything. |
| [`move` did not finish if the hub's public port was out of reach and its epochs were long](commands/move-with-a-closed-port.md) | A repeated move that gets no answer from the hub fetches one more proof, and may read the hub's feed since the account opened, for up to 15 s. |
| [A provider could replay an account's move for ever](commands/moves-signature-never-expires.md) | A wallet whose settings still name the old account after 30 days no longer follows it. |
| [`move`, run twice, deposited the money twice](commands/o5-move-twice.md) | The ledger has one more action, `Redeposit`, and keeps one more row for each account that is moved. |
| [`move` emptied the payer's working account, and left the frozen deposit](commands/o13-move-takes-the-wrong-account.md) | A payer with several accounts must name one, unless exactly one is at a hub that is closed or frozen. |
| [The requests of a move by 0.2.0 passed for withdrawals](commands/old-moves-pass-for-withdrawals.md) | A move makes two more lookups. |
| [Commands passed over an owner's deposit in an abandoned move's account](commands/own-deposit-is-passed-over.md) | None. `accounts top-up` still leaves such an account out. |
| [`move` and `deposit` went to a hub that had paused new accounts](commands/paused-hub-chosen-for-an-account.md) | None known. |
| [After its deposit had run out, a payer that topped up could be refused for ten minutes](commands/pooled-funds-are-asked-for-again.md) | A due call whose funds were pooled can free some of a later due call's funds when it ends. |
| [A `move` that was run again after a top-up moved only the top-up, and reported success](commands/repeated-move-after-a-top-up.md) | `Redeposit` has one more field, and the ledger's record of an account shows `moved` (protocol version 6, format 12). A move that overlaps a withdrawal, or follows an interrupted move, needs an answer from the hub. Without one it leaves the money on the key, and exits with 3. |
| [A repeated `move` exited with 0 and left an earlier move's money on the key, if the old hub was frozen or unreachable](commands/repeated-move-without-the-hub.md) | If the old hub is frozen or unreachable, a move exits with 3 after an ordinary earlier withdrawal too, although it has deposited all that it should. It may first wait 15 s for the hub. |
| [Five reservations used up a payer's fees, so its whole deposit stayed in the pool](commands/reservations-use-up-fees.md) | The ledger has one more table, and carries one free transaction for each reserved pair. A refund settles its pairs in turn, one block each. |
| [The operator's `refuse` did not reach a provider's open connections](commands/s6-refuse-misses-open-connections.md) | Each turn of a provider reads its rate, in place of each frame of vouchers. |
| [After a move, a stream at a second provider waited a minute and failed](commands/stream-waits-for-a-moved-deposit.md) | None. |
| [A top-up refilled an agent that had been cut off](commands/top-up-refills-a-withdrawn-account.md) | A new action on the ledger. |
| [A wallet did not follow a move that carried no money](commands/wallet-stays-after-an-empty-move.md) | None known. |
| [After a move by 0.2.0, a withdrawal also emptied an unrelated account](commands/withdrawal-empties-an-unrelated-account.md) | The command exits with 3 while one of the accounts in doubt has not been cut off. |
| [A call was charged if its answer was dropped for want of memory while its payer was paying in time](gateways/answer-dropped-during-its-payment.md) | A call whose answer is dropped early keeps its place until its payer's time is over. A payer that has its own answers dropped and then pays gets no output, but its money is credit. |
| [During a hub's failover, honest payers' large answers were dropped, and they were charged for them](gateways/answers-dropped-in-a-failover.md) | The provider earns nothing for an answer that it drops before its payer could pay. |
| [A payer that gave up on an API which hung partway through its answer was charged](gateways/api-hangs-partway.md) | None. |
| [A byte order mark hid the first customer in `api_key_file`](gateways/byte-order-mark-hides-a-customer.md) | None. |
| [One payment could buy a whole answer and stay credit too](gateways/c8-work-and-credit.md) | The last piece of each answer waits for one sync. Not measured apart from the other syncs, which are in the entry on power cuts. |
| [A gateway that waited for the ledger at its start held the calls that a load balancer gave it](gateways/calls-queue-at-a-starting-gateway.md) | A client with no retries that calls a lone gateway during its start is now refused, where it waited. |
| [nginx kept giving a call to an instance that had no store, while two others were selling](gateways/calls-return-to-an-instance-that-cannot-sell.md) | nginx asks a gateway before each request, and opens a new connection for the request itself. Neither was measured. A gateway no longer passes on the path `/.meterline-ready`. |
| [A call was charged after its retry had been told a charge of 0](gateways/charge-rises-after-its-retry.md) | What an instance that was cut off had released goes unpaid, if the call's payer has retried meanwhile. |
| [After a step of the store's clock, a lost answer stayed charged and could not be fetched](gateways/clock-step-drops-a-lost-answer.md) | After a step forward, rows stay up to ten minutes longer, and so do the funds of a call that is due and never paid. |
| [A gateway cannot tell why a tool's stream was closed](gateways/closed-tool-stream-is-ambiguous.md) | One more request for each MCP call that its caller closes before the response. |
| [A compressed answer that broke off was charged, and not fetched again](gateways/compressed-answer-is-not-fetched-again.md) | The SDKs hash all of an answer, and not only its first 16 MiB. |
| [A compressed body was refused wherever another method cost more](gateways/compressed-body-is-refused.md) | Such a body is decompressed once at the gateway. |
| [A paid request could fail because the gateway had closed the connection of its 402 without saying so](gateways/connection-closed-unannounced.md) | A request whose body is not read before its answer, such as an unpaid `POST`, now always ends its connection. |
| [A gateway's crash pledged the price of an answer that it had not sent](gateways/crash-pledges-a-due-answer.md) | None. |
| [If an API leaves out chunked encoding when told to close, its crash can look like the end of its answer](gateways/crash-without-framing.md) | An API that sends neither a length nor chunks works unpaid, and its payers get 502, until it sends one or its route has `allow_unframed`. |
| [A shared cache gave a customer's answer to strangers](gateways/customers-answer-is-cached.md) | None. |
| [An API's dead first address stalled calls for 133 s, and their payers were charged](gateways/dead-first-address-stalls-calls.md) | None beyond [that of the same fault at a database](silent-address-hides-the-next.md). |
| [An answer that was dropped unpaid was then charged in full from its payer's credit](gateways/dropped-answer-paid-from-credit.md) | A provider gets no more than a call's funds for an answer that it drops. |
| [A wallet gave up on a `due` payment after 2.5 s, and the call was charged with no answer](gateways/due-given-up-in-seconds.md) | A call whose gateway dies while its answer is due fails after a minute, and not after 2.5 s. |
| [A call whose later payment got `meterline_busy` was charged, and had no answer](gateways/due-meets-a-busy-gateway.md) | The provider earns nothing for a call whose payment it shed, unless some text was released. Each open call may have one undecided payment beyond the bounds. |
| [Half of a paid answer was returned as a whole one](gateways/end-of-connection-ends-an-answer.md) | A paid answer with neither a length nor chunks is fetched again, and fails if it was not kept. The proxy holds back an answer of unknown length from a Node client whose connection may close. |
| [A stream that was cut off was charged ten times its whole price, if its prompt was cached](gateways/estimate-ignores-the-cache.md) | For a call that ends with no report, the provider earns only the cached price of its input. |
| [The FastAPI example charged twice for one answer if the URL ended in a slash](gateways/example-charges-without-a-handler.md) | None. |
| [Behind a facilitator, a duplicate of a running call runs too](gateways/facilitator-runs-a-duplicate.md) | A duplicate fails with 402, and gets no answer, since such a service keeps none. |
| [A facilitator served anyone who could reach it](gateways/facilitator-serves-anyone.md) | A facilitator that is not on loopback needs `--token-file`, and its service must send the token. |
| [A stranger could fill the gateway's memory by sending a prompt one byte at a time](gateways/g1-byte-at-a-time.md) | None. |
| [One request header gave a stranger any priced route for nothing, if the API ran under Gunicorn](gateways/g2-script-name-header.md) | An API no longer gets a client's headers whose names have an underscore or a dot, such as `api_key`, nor the five that override a method or a path. |
| [A stream whose hold passed a wallet's limit was charged in full and delivered nothing](gateways/g3-declined-stream.md) | After a decline such a stream pauses until its report, and the gateway keeps up to 32 MiB of it. Wallets now consider one smaller `need` after they have declined. |
| [A stream with an image that was cut off was charged 770 times its whole price](gateways/g4-image-estimate.md) | The provider earns nothing for the images and files of a call that ends with no report. |
| [A prompt that took over 3 s to upload could not be paid for beside other calls, and stalled them](gateways/g6-slow-prompt.md) | If a prompt that took over a second to arrive is refused, its step is credit, where it used to cost nothing. |
| [A gateway charged more than its own quote, and the wallet then refused that provider for good](gateways/g7-more-than-most.md) | The provider earns nothing for tokens beyond a call's bounds. They show in `gate_unpaid_total` and in the log. |
| [Answers that their payer did not read filled the gateway's memory](gateways/g8-unread-answers.md) | While 512 MiB of whole answers are being read, a new large one waits. An answer that has not been read for 2 s, or has taken a minute, is then cut off and charged. |
| [A payer that gave up on a hung API was charged, though the API then failed](gateways/g9-hung-api.md) | Each paid request has a task of its own, and an API no longer sees a hang-up until it has sent something more. Not measured. |
| [A method in lower case got a priced route for nothing](gateways/g11-lower-case-method.md) | None. |
| [`TRACE` showed a stranger the API's secret headers](gateways/g12-trace.md) | None. |
| [A payer that broke its own upload got the work and its money back](gateways/g13-broken-upload.md) | An honest payer whose upload breaks after the API has its request now pays too, since the two cannot be told apart. |
| [A cost with a fraction of a unit was charged as the route's `most`](gateways/g14-fraction-of-a-unit.md) | A request whose `cost_header` cannot be read earns nothing. |
| [Over HTTP/1.0, an answer that was broken off looked whole](gateways/g15-http-1-0.md) | None. |
| [At a busy gateway, a stream that waited for its server was ended with no time to pay](gateways/g16-no-time-to-pay.md) | None. |
| [Stalled uploads to a route with a `cost_header` cut every payer's time to pay to 2 s](gateways/g17-stalled-uploads.md) | None. |
| [Idle strangers could shut a gateway or a facilitator whose limit on open files was low](gateways/g18-few-descriptors.md) | With a hard `ulimit -n` below 16,896 a gateway takes fewer than its default 8,192 connections, and warns of it. |
| [One odd event from the model server aborted the gateway](gateways/g19-event-is-a-list.md) | None. |
| [If the reply to a `due` payment was lost, the call was charged and its answer was gone](gateways/g20-lost-answer-to-due.md) | Such answers stay in memory for `payment_timeout_s` more, up to 256 MiB in all. |
| [A payer that hung up during its payment was charged if its body was large](gateways/g21-hang-up-during-payment.md) | A gateway may hold up to 256 MiB more, of uploads whose payments are being decided. |
| [A full gateway cut off paid requests, and kept their price](gateways/g22-full-gateway.md) | A signer with more than eight paid requests open gets 503 and credit while half of `max_connections` are taken. Before, those requests ran unless the gateway was full. |
| [A payer could lose the server's report by making the last event longer than 4 MiB](gateways/g23-long-last-event.md) | None. |
| [A label on a message hid its images from the bound on a call's cost](gateways/g24-label-hides-images.md) | None. |
| [Empty tools got a prompt far past its bound](gateways/g25-empty-tools.md) | The formula of the quote changed, in the gateway and both wallets: each tool adds 256 tokens to the bound on input. |
| [Reading slowly kept a server with running counts working unpaid](gateways/g26-slow-reading.md) | A stream with running counts is ended if its reader keeps the gateway from the server for `payment_timeout_s`, on balance. It is charged to the next report. |
| [A hostile site could make closing a Python stream hang for ever](gateways/g28-closing-a-stream.md) | None. |
| [The chunked body of a `GET` was dropped, and the request was charged](gateways/g29-chunked-get.md) | None. |
| [A gateway that ends just before it resends an answer leaves the charge](gateways/gateway-ends-before-it-resends.md) | A retry that overtakes its first request gets 409 until that has ended, or its instance's lease has. |
| [A gateway that started just as PostgreSQL failed over could exit](gateways/gateway-exits-at-its-start.md) | None. |
| [Some bills rested on a guess](gateways/guessed-bills.md) | A stream with no running counts that fails, or whose gateway ends, earns less: only a token for each word or event. A decimal cost that has two readings needs `cost_unit`. |
| [Python paid, and then raised on a header that was not ASCII](gateways/header-beyond-ascii-loses-a-paid-answer.md) | None. |
| [A payment behind a lost voucher had no answer for 22 s while the payer's other calls filled the gap](gateways/held-behind-a-gap.md) | A voucher that is still early 8 s after it was submitted is refused, uncharged, and must be signed again. After a long outage it therefore hardly waits for its predecessors. |
| [A body that failed behind Hono's middleware was charged](gateways/hono-hides-a-broken-body.md) | The plug-in relies on a detail of Hono, which the test pins. |
| [A hop that waits for a whole answer cut a paid stream](gateways/hop-that-waits-for-a-whole-answer.md) | Behind such a hop a stream pauses once, for 20 s, or 36 s if the hop keeps its head too, and its wallet prepays all that it may cost. The blocking Python transport has one more thread for each stream. |
| [Over HTTP/1.0 with keep-alive, a connection was reset after a whole answer, which could drop that answer's end](gateways/http-1-0-keep-alive.md) | A connection of HTTP/1.0 carries one request. |
| [Calls that hung at a paused gateway made those at its sibling take up to 34 s, or fail after their first payment](gateways/hung-calls-block-a-sibling.md) | When a hung gateway comes back, the calls that waited there may have to sign again. |
| [A client that gave up on a hung or unreachable tool was charged](gateways/hung-tool-is-charged.md) | With PostgreSQL, the end of a session costs a write, and gets 503 while the database is away. |
| [A tool that was stopped within 5 s was charged even if it hung](gateways/hung-tool-stopped-at-once.md) | A stopped tool that says no more is not paid, even if it had its effect. A tenth of its price is pledged, so a payer can have ten of those for the price of one. |
| [A hung tool was charged if its session was ended at another gateway](gateways/hung-tools-session-ended-elsewhere.md) | With PostgreSQL, an instance that has paid calls of tools reads one record each second. Beyond about 200 stops a second, cancellations between instances are dropped, and beyond 400, ends of sessions get 503. |
| [A priced route whose path had an invisible character gave its work away](gateways/invisible-character-frees-a-route.md) | Marks, symbols and punctuation beyond ASCII must be percent-encoded in a path. |
| [Anyone could run a paid MCP tool for nothing behind Meterline's `ServerScheme`](gateways/k3-mcp-tool.md) | Meterline cannot be used with `x402.mcp.create_payment_wrapper` at all. No wallet could pay through it before either. |
| [An honest payer paid for a large answer that the API broke off](gateways/k4-large-broken-answer.md) | A gateway may hold up to 256 MiB more, and copies each answer's bytes once more. Not measured. |
| [A gateway that was killed or stopped while it synced a charge kept that charge, though the payer got no answer](gateways/killed-between-charge-and-answer.md) | Each call makes two small writes to a file in `/dev/shm`, and adds two records to the store's log. Not measured. |
| [After a power cut a payment was served twice, spent credit came back, and a step was taken for nothing](gateways/l1-power-cut-at-a-gateway.md) | Three syncs for each paid request, two of them before its first token. In turn on an overloaded machine, with debug builds and an `fdatasync` of 0.4 ms, the median request went from 12.0 to 18.4 ms and from 8.3 to 14.1 ms. Throughput was not measured. |
| [If a facilitator's `success` was lost, the payer was charged, and its retry got neither work nor credit](gateways/l4-lost-success.md) | A service must wrap its facilitator client in the plug-in's `Facilitator`, and talk to one facilitator. The store's format becomes 3, and a facilitator keeps up to 262,144 keys in memory and on disk. The effect on speed was not measured. |
| [After over 512 refusals in one failover, a gateway's refused payers were charged and got no credit](gateways/l10-too-many-doubts.md) | The provider's store has a new layout, so an older one cannot be opened. |
| [A step that `pay --provider-key` had sold could become credit at a gateway too](gateways/l12-sold-beside-a-gateway.md) | One more lookup, and `pay --provider-key` no longer works for a provider that has a store. |
| [A large answer on a narrow link cost a live instance its calls](gateways/large-answer-ends-a-lease.md) | One more connection, from the first time that a commit with an answer takes over a second. |
| [After a gateway's pause, a named call ran twice and was charged twice](gateways/late-charge-loses-its-answer.md) | Such an answer's end waits for two more commits, for at most a second. |
| [After one stream that its payer left, a lost answer cost its whole price](gateways/left-stream-pledges-everything.md) | None. |
| [An idle MCP client held a stopping gateway for all of `drain_s`](gateways/listening-stream-holds-a-stop.md) | None. |
| [A call that had taken nine minutes did not fetch its stored answer](gateways/long-call-leaves-its-stored-answer.md) | None. |
| [A dropped connection could cost a paid answer that its payer kept asking for](gateways/long-call-lost-to-a-dropped-connection.md) | A read of the store each minute, for a call whose connection is lost. |
| [A long error of a `free_errors` tool was charged](gateways/long-free-error-is-charged.md) | Each byte of a tool's answer is scanned, and a first message of up to 32 MiB is read before the head leaves. |
| [A lost `tools/list` cost an MCP client its paid result](gateways/lost-listing-drops-a-result.md) | None. |
| [The TypeScript MCP clients waited a minute for a call that was lost](gateways/mcp-client-outwaits-a-lost-call.md) | None. |
| [A request's body could buy one route's work at another's price](gateways/method-in-a-body.md) | Where another method of a path is dearer, bodies are scanned. With `upstream_drains_bodies`, a request waits up to a second for its body, and some no longer share connections. |
| [A handler that failed in a way that its middleware missed was charged](gateways/middleware-hides-a-failure.md) | The plug-ins rely on details of Starlette, of AnyIO and of the middleware for Express, which the tests pin. |
| [A payer paid for an answer that a migration had dropped](gateways/migration-drops-a-due-answer.md) | A migration also copies up to 1 GiB of answers. |
| [`migrate-store --to` left a killed gateway's unsent answer charged](gateways/migration-keeps-an-unsent-charge.md) | After such a kill, the gateway must run once before the move. |
| [A retried upload with an `Idempotency-Key` was charged each time](gateways/named-upload-is-charged-again.md) | The SDKs copy a named form once, to hash it. |
| [A NAT dropped a long call, and the provider lost its price](gateways/nat-drops-a-long-call.md) | Every connection that has been quiet for 30 s sends a probe. One whose peer is cut off for two minutes is closed. |
| [On a nearly full disk, each retry of a named call was charged again](gateways/nearly-full-disk-keeps-no-answers.md) | Small answers may take the last 1 MiB of a disk, so a gateway whose disk is filling up exits a little sooner. |
| [A change of the hot key made a cut-off tool's result free](gateways/new-hot-key-frees-results.md) | The payer of such a call gets an error, and must call again. |
| [The shipped nginx file dropped a tool's header with an underscore](gateways/nginx-drops-a-tools-header.md) | none |
| [The shipped nginx file dropped a charged answer with 8 kB of headers](gateways/nginx-drops-large-headers.md) | nginx may hold 136 KiB for each answer under way, where it held 8. |
| [Under load, a charged answer was not kept for its retry](gateways/no-room-to-keep-an-answer.md) | Beyond 256 MiB, copies are written to `/var/tmp`, and read back once. |
| [Node took a broken answer for a whole one, if the gateway was stopping or had not read the whole upload](gateways/node-takes-a-cut-answer-for-whole.md) | An answer of unknown length does not announce that its connection will close, so a client's next request on it may fail, uncharged. |
| [A running provider never learnt of added addresses, so one death stopped it for good](gateways/o4-added-addresses.md) | Each route has room for seven replicas, whatever its hub has. |
| [A gateway's `/readyz` was 200 while nobody could pay it](gateways/o10-gateway-ready-but-unpayable.md) | An instance whose hubs are all closed asks the ledger for the list of hubs every 5 s. |
| [`OPTIONS` got a priced answer through a free wildcard](gateways/options-takes-a-free-wildcard.md) | On a path that a route prices, other methods get 404 unless a route names them or that exact path. |
| [An outage of the database made a prepaid stream's credit unrefundable](gateways/outage-pledges-a-stream.md) | A stream now waits out an outage of any length, unless its reader leaves. |
| [One pause of the gateway lengthened all of a stream's later waits for money](gateways/pause-lengthens-later-waits.md) | None. |
| [A paused `exit` could stop a gateway's payments](gateways/paused-exit-stops-a-gateway.md) | beside a gateway, an `exit` that is run again fetches its proofs again |
| [A gateway that was paused dropped the answer of a payer that had paid at once, and kept its first payment](gateways/paused-gateway-drops-answers.md) | While the store is stalled, unpaid calls keep their places for longer than `payment_timeout_s`. |
| [A paused gateway finishes answers that nobody pays for](gateways/paused-gateway-finishes-unpaid.md) | A read of the store for each answer under way after a pause of 4 s. An answer whose call was closed is cut if it cannot be stored, or does not end within 10 s. |
| [A command that was paused while it shared a gateway's store made that gateway exit](gateways/paused-process-ends-the-gateway.md) | A gateway still takes no payment while a process that writes to its store is paused inside a commit. |
| [A gateway refused a willing payer's second payment for a reason of its own, dropped the answer, and kept the first payment](gateways/payment-turned-away.md) | The provider earns nothing for a call whose payment it could not take, unless some text was released. |
| [A polled tool is charged although its server then dies](gateways/polled-tool-is-charged-for-a-crash.md) | A polled tool holds its client's connection and a place at the gateway until its response, and a stopping gateway waits for it. |
| [A tool that ended its stream for polling could not be cancelled, and its free error was charged](gateways/polled-tool-is-out-of-reach.md) | A polled tool in `free_errors` keeps its client's request open, and must speak within `upstream_timeout_s`. |
| [One first payment could leave any number of answers due](gateways/pooled-funds-come-back-unpledged.md) | None. |
| [A wallet paid for a call whose answer a loss of power at the gateway had kept from it](gateways/power-cut-before-the-answer.md) | After a loss of power, a dishonest payer can take back the price of an answer that left during the last sync. Each payment grows by 60 bytes, and by up to 1.7 KB at an origin where calls have failed. |
| [The proxy counted charged calls as free, and free ones as charged](gateways/proxy-guesses-a-keys-charge.md) | A call that a balancer turns away after its order has left counts against its key, as does the first call of a route that has become free. |
| [The proxy listed a call as charged in full before its answer was whole](gateways/proxy-takes-a-head-for-the-charge.md) | None. |
| [After a move, a stream waited a minute and failed while another wallet's stream ran](gateways/queued-stream-misses-a-move.md) | A queued order looks its account up in the cache of moves, and on the ledger if it is not there. |
| [A gateway said that it was ready after a restart beside a dead hub, and after its relay had left a payment unanswered](gateways/ready-beside-a-silent-hub.md) | A gateway connects to each hub that has paid it when it starts, and not at the first payment. |
| [A redirect to a priced route was charged if the route was for `PUT`, or the path had a free `GET`](gateways/redirect-of-other-methods.md) | None. |
| [A redirect showed payers the key in `upstream`'s query](gateways/redirect-shows-the-apis-key.md) | None. |
| [An API worked without bound for answers that were refused for want of room](gateways/refusal-for-room-is-unbounded.md) | Such a refusal pledges a tenth of its price. |
| [A refused provider could not fetch a receipt that it had missed](gateways/refused-provider-gets-no-earlier-receipt.md) | a refused provider can now have vouchers with a price of 0 checked and logged, in the class of strangers. |
| [A payment that was refused at one instance could be charged later by another that had it in flight](gateways/refused-then-charged-by-another-instance.md) | A refusal that may pass takes one more round trip to the hub, and one void. A payment whose request has gone may now end uncharged where it became credit. Not measured. |
| [A gateway that was killed just after a refusal sent the refused voucher again, and the payer was charged](gateways/refused-voucher-sent-again.md) | A hub's refusal waits for one more sync before it is passed on. Not measured. |
| [A redirect to another priced route was charged if its `Location` was relative, so one answer cost twice its price](gateways/relative-redirect.md) | None. |
| [A reload accepted keys with which the gateway could not start](gateways/reload-drops-the-key-in-use.md) | A reload reads `key_file` again. |
| [After a reload, a charged call's retry got 404 or ran again](gateways/reload-hides-an-answer.md) | A payment header on a free route now has its signature checked, and a retry there reads the store. |
| [After a reload, a call that had accepted 250 was charged 9,000](gateways/reload-overcharges.md) | None. |
| [A restart ended the grace of all old prices if a model had been replaced](gateways/removed-model-ends-all-grace.md) | None. |
| [A gateway whose key was replaced cut off the calls that were under way](gateways/replaced-key-cuts-calls-off.md) | Such a gateway can take 10 s longer to end. |
| [The adapter for `requests` paid for an upload from a file or a generator, and sent no body](gateways/requests-adapter-empty-upload.md) | Such a body is read into memory first, as the other transports do. |
| [A restart ended the grace of old prices](gateways/restart-forgets-old-prices.md) | A file `replaced-prices` in the gateway's folder, or one record in the database. During the grace, an unpaid request to a model is parsed twice. |
| [A tool's response left unpaid if it was resumed after ten minutes](gateways/resumed-response-outlives-its-row.md) | The row of a tool's call that was cut off uncharged is written once more, and kept for a day. |
| [After a gateway's restart, a tool's result could be fetched for nothing](gateways/resumed-result-is-free.md) | A paid call's `id` at the server has about 170 characters. |
| [A call was charged though neither of two requests sent its answer](gateways/retry-confirms-an-unsent-answer.md) | A retry that comes while another request is sending the stored answer takes two more commands at the store, and with SQLite up to 50 ms more. |
| [A payer that retried a tool's call could then fetch its result unpaid](gateways/retry-frees-a-resumed-result.md) | Each event of a resumed stream is held until it is whole, and a response waits for the store. The row of a call that was cut off uncharged is kept for a day. |
| [An Express handler that threw after its answer ended its service, and was charged](gateways/second-answer-ends-a-service.md) | On a priced route, a header or an end that comes after the answer is ignored, where Node would report an error. |
| [One unpaid request could end a gateway](gateways/second-parse-ends-the-gateway.md) | None. |
| [An API's answer, and five typing mistakes, could still show a secret](gateways/secrets-in-answers-and-messages.md) | With a key in `upstream`'s query, each answer is scanned, and the API is asked not to compress. |
| [A call stayed charged if its service died after half of its time](gateways/service-dies-late.md) | A handler that runs for long causes a report after each quarter of its `maxTimeoutSeconds`. |
| [A call that failed behind a facilitator stayed charged](gateways/service-fails-after-its-settlement.md) | A second request to the facilitator and a second commit for each call. Its answer waits for them, and is withheld uncharged after a minute. |
| [A `gate.toml` in Windows-1252 lost a route's price](gateways/settings-in-another-encoding.md) | none. |
| [A shortage of threads ended a gateway](gateways/shortage-of-threads-ends-a-gateway.md) | One idle thread, which wakes every 2 s. |
| [A failed stream was billed for its thinking's signature](gateways/signature-is-billed-as-words.md) | In a stream with no report, output in a field that we do not know costs one token for each event. |
| [Calls to a dead gateway kept a payer from being served at its healthy sibling](gateways/signed-again-behind-a-dead-gateway.md) | If a server that gave no answer has just come back, two calls may sign the same total, and one of them must sign again. |
| [After a silence of 30 s, a stream was charged for output that never left](gateways/silence-charges-withheld-output.md) | None |
| [A name's silent first address hid its second, for the database and the API](gateways/silent-address-hides-the-next.md) | While a name's first address is silent, each new connection takes 250 ms longer. |
| [One silent name server cut gateways off from PostgreSQL](gateways/silent-name-server-cuts-off-the-database.md) | A process's first connection to a host name waits for its lookup, beyond `connect_timeout`. |
| [One silent name server limited a gateway to about 100 new connections a second to its API](gateways/silent-name-server-throttles-the-api.md) | While lookups are slow, a connection may first go to the name's old address. |
| [One silent name server stopped roots, failovers and new connections](gateways/silent-name-server.md) | While lookups are slow, a connection to a name waits 0.1 s, and may first go to the name's old address. |
| [A paid tool that sent no progress could not be cancelled](gateways/silent-tool-cannot-be-cancelled.md) | A stopped tool can have its effect for a tenth of its price in pledges. |
| [A program that read a long stream slowly lost the rest of it](gateways/slow-reader-loses-its-stream.md) | A program that is 10 s behind can pay for up to 16 MiB of events that it has not read yet. |
| [While each sync at a gateway took over a second, its answers could take longer than 10 s](gateways/slow-syncs-at-a-gateway.md) | Ten more descriptors, two more threads, and up to eight more once a sync has been slow |
| [A payer that stalled its upload got the work and its money back](gateways/stalled-upload-is-free.md) | An honest payer is charged if it is still uploading after `upstream_timeout_s`, or is a second behind 16 KiB/s when the API fails. |
| [A payer that read steadily at 3 or 8 MiB/s paid for an answer that the API broke off](gateways/steady-reader-blamed.md) | The kernel holds less for each slow reader, so the server wakes more often for it. Not measured. |
| [A gateway that was stopped charged a stream that had released nothing](gateways/stop-charges-a-silent-stream.md) | None. |
| [A stream whose first payment was under way when its gateway was stopped could not make its second](gateways/stop-during-a-first-payment.md) | None. |
| [A stream that its gateway's stop cut off was charged for far more than it had released](gateways/stopped-gateway-charges-a-cover.md) | None. |
| [A gateway that was told to stop ended every stream that pays as it goes, instead of giving it 10 s](gateways/stopping-gateway-takes-no-payments.md) | For up to 10 s a stopping gateway answers new requests with 503, where it used to refuse their connections. |
| [A stranger who knew the URL of a held answer could fetch it with its payer's credit](gateways/stranger-fetches-a-held-answer.md) | None. |
| [A stream that its hub's outage stopped was charged for its whole answer](gateways/stream-stopped-by-an-outage.md) | The provider writes off the part of such an answer that it did not release. |
| [A stream that another gateway had closed was charged, and had no bill](gateways/stream-without-a-bill.md) | None. |
| [A stream that failed or was left before any text was charged for its hidden reasoning](gateways/stream-without-text-is-charged.md) | The provider is not paid for that reasoning. |
| [The time to pay ran out while the gateway itself held the payment](gateways/time-runs-out-during-a-payment.md) | A payer that sends early payments on purpose can keep its call's place for up to 14 s longer. |
| [Behind `https`, an answer with no length was free if the API closed without `close_notify`](gateways/tls-close-delimited.md) | An API that crashes during such an answer earns its price, as it does over plain HTTP. |
| [A crash of the API looked like the end of its answer, because the gateway had told it to close](gateways/told-to-close-for-every-body.md) | A paid request with a body of up to 64 KiB waits for that body, for at most a second, before it is passed on. |
| [An MCP call was charged although its server gave no response](gateways/tool-is-charged-with-no-response.md) | A call with no response can end 0.5 s later, after a `ping`. A payer whose arguments make a tool crash or time out keeps its progress for nothing, as on any other route. |
| [An MCP tool whose header had an underscore could not be called](gateways/tools-header-is-dropped.md) | None. |
| [At the proxy, a retry with a new tracing header was charged again](gateways/tracing-header-makes-a-new-call.md) | Two users of one API key cannot share an `Idempotency-Key` for the same request, and a retry cannot change its cookies. Either is refused. The hashes differ from those of unreleased builds, so a retry across an upgrade from one is a new call. 0.2.0 has none. |
| [A payer could have a sound answer for nothing, by leaving its JSON unbalanced](gateways/unbalanced-json-is-free.md) | A crash amid JSON that has no framing is charged again, as part of an open bug. |
| [The books counted a call whose charge was undone](gateways/undone-charge-stays-counted.md) | None. The count has the same bytes, and is now signed. Counts that were saved too high stay so. |
| [A payer that got only a part of an answer was charged for all of it](gateways/unfinished-answer-costs-all.md) | A provider gives credit for work that a payer left, up to ten times what that payer has used. An answer is read for up to a minute after a hang-up, where it was 10 s. An answer of known length to a request with a body is read whole before its first byte leaves. |
| [With `upstream_drains_bodies`, a junk body still got much of an answer and its price back](gateways/unread-body-with-draining.md) | An API that resets its connection in a crash, after a request with a body, now earns its price with this setting too. |
| [A payer that added a body to its request got most of a sound API's answer, and its price back](gateways/unread-body.md) | An honest payer whose request has a body pays for an answer that ends in a reset, unless `upstream_drains_bodies` is set. |
| [A voucher was refused, and a stale copy of it was charged later](gateways/x1-refused-then-charged.md) | Each voucher takes 9 more bytes on the wire and in the log, the protocol becomes version 4 and the folders format 9; the effect on speed at full rate was not measured. |
| [An interrupted `fleet add-hub` said not to run it again, which left the hub without folders](hubs/add-hub-says-not-to-finish.md) | None. |
| [A payer's statement left out every account but the newest](hubs/c17-one-account-in-a-statement.md) | None. |
| [`verify --hub-key` exited with 0 for a made-up proof](hubs/c18-proof-for-a-receipt.md) | `verify` no longer takes `--hub-key` and `--root` together. |
| [A call waited 25 s at an instance that had lost its hub or its store](hubs/call-waits-at-an-instance-without-its-hub.md) | nginx's check carries the payment, which the gateway decodes. While no instance reaches a hub, that hub's requests are checked at every instance. A failover of over 4 s costs each call a retry, and a wallet gives up on a dead hub after one minute where it took two. None of that was measured |
| [With a very short retry horizon, vouchers that were sent again and refused were answered only a few in each round trip](hubs/distant-replicas-after-amnesia.md) | An old log could replay to other answers, so the folders' format becomes 13 and the version between replicas 17. During a batch a hub may hold that batch's voids beyond its limit. |
| [`hub drain` exited with 1 although it had stopped the hub's intake for good](hubs/drain-fails-although-drained.md) | None. |
| [A voucher that a full hub refused was accepted after its limit was raised](hubs/full-hubs-refusal-is-accepted-later.md) | a new format of the folder and of the protocol between replicas, so a group restarts whole for this upgrade. A gateway takes one more round trip to refuse a payment at a full hub. |
| [One provider that the hub had not heard of stopped all providers that shared its connection](hubs/h2-unknown-sibling.md) | None. |
| [A hub that had been found old served after a restart](hubs/hub-forgets-an-objection.md) | after a false objection, a hub that restarts needs a quorum of its validators, or `member adopt`. |
| [A hub that did not answer a payer, and went on posting roots, kept that payer's deposit](hubs/hub-holds-a-withdrawal.md) | `withdraw` at a hub that is down pays a fee, leaves its request standing and exits with 3, where it used to exit with 1. |
| [A keeper that had just started reordered payments, and good vouchers were refused](hubs/k6-first-payments-out-of-order.md) | Each payment takes one more uncontended lock. `provider_load` now starts cold, so its published latencies do not include what it now measures in its first second. |
| [A step that had been paid was reported as superseded, if its retry came after the hub had forgotten it](hubs/k22-retry-beyond-the-horizon.md) | A voucher that is superseded or meets a frozen hub after it was sent twice is now unknown to a bare `Provider`, even if it was never charged. |
| [Past the retry horizon, `accept --attempt` said "Refused" of a payment that was charged](hubs/l11-past-the-retry-horizon.md) | In that case `accept` waits for a root, for at most 90 s. |
| [The benchmark counted a voucher as unserved if its refusal for want of funds was lost](hubs/lost-refusal-counted-as-unserved.md) | None in the hub. While a short payer's top-up lands, the benchmark no longer notices that one of its resent vouchers was overtaken. |
| [A payer whose reply was lost never got that payment's receipt](hubs/lost-reply-loses-its-receipt.md) | A call's later order asks the hub one question, if it carries the pair's newest voucher. An attempt's id has 48 random bits, where it had 64. |
| [`withdraw --collect` could not collect while the hub was down](hubs/m7-collect-needs-the-hub.md) | None. |
| [A lost reply's receipt is never given once a later voucher is paid](hubs/overtaken-receipt-is-never-given.md) | A call's row has 23 more bytes, and an open attempt 17. A later order that pays nothing reads the store once more. |
| [`payments` left out a call that cost nothing until its retry](hubs/payments-omits-a-retried-call.md) | `payments` holds up to a million free calls in memory while it reads. |
| [A hub that was retired as documented paged its providers](hubs/retired-hub-pages-its-providers.md) | While a hub that it has used cannot be reached and is not frozen, an idle provider asks the ledger about it every 3 s, as one with open receipts does. |
| [Names that took turns at paying themselves starved established providers](hubs/s7-rates-earned-in-turn.md) | A provider that has been busy for only a few seconds loses its rate sooner in a pause. |
| [A shortage of threads, or a full queue of seals, ended a hub's replica](hubs/shortage-of-threads-ends-a-hub.md) | whatever needed the thread waits for it |
| [With a hub's public port closed to providers, `claim --wait` said that a sound hub was down](hubs/sound-hub-called-down-behind-relays.md) | At a hub with relays, a provider's command takes up to 15 s longer to say that the hub is down. `overdue` moved from the library's `Client` to its `Provider`. |
| [Two instances that settled together emptied the hot key, and then could not present at another hub](hubs/two-instances-empty-the-hot-key.md) | `Settle` has one more field, and each queued transaction takes 8 more bytes (protocol version 6, format 12). |
| [A hub that might be old sealed epochs, and took its operator's commands](hubs/waiting-hub-seals.md) | after a start of a whole hub, its first seal waits for the same answers as its clients do. |
| [`hub wind-up` paid reserved receipts, and said that it had paid providers nothing](hubs/wind-up-omits-reserved-receipts.md) | None known. |
| [The books guessed at what lay in blocks that the ledger had forgotten](ledger/books-miss-forgotten-blocks.md) | the books can have a row `unknown`. A payout makes an instance read all blocks since its last change, and not only the last ten seconds' |
| [`claim --wait` and `statement` reported success at a frozen hub while receipts ran out of time](ledger/c2-success-at-a-frozen-hub.md) | While a hub is frozen, `claim` opens the store and reads proofs. Beside a gateway it needs `--receipts` during that hub's window, and with `--wait` ever after. The store's format changed. |
| [One false root made every watcher pay a fee in each block, for ever](ledger/c15-empty-pool.md) | One more lookup for each hub in a claim. |
| [A lost answer at a hub that was dead and frozen stayed undecided for up to an hour](ledger/c21-dead-and-frozen.md) | One lookup a second for each hub that leaves a payment unanswered. |
| [Routine claims spent the fees that presenting needed](ledger/claims-spend-the-last-fees.md) | With 50 fees or fewer on the hot key, earnings wait in their roots until it is given more, or until `meterline claim` is run. |
| [`accounts open` printed a frozen hub's accounts, and exited with 0](ledger/dead-accounts-pass-for-open.md) | A list that names a signer with only such an account now ends with exit code 1. |
| [A checkpoint whose entries were out of order loaded as a state that it could not save](ledger/entries-out-of-order.md) | None. |
| [A top-up of exactly the recent fees hid them from `books`](ledger/exact-top-up-hides-fees.md) | Two more lookups at each of a seller's looks, and an index at each ledger node of one row for each sender in the blocks that it keeps. |
| [A provider's `exit` exited with 1, and its receipts were then presented and paid](ledger/exit-fails-although-it-presented.md) | None. |
| [`exit` did not present a hidden receipt from a replaced store, and after the window said that it was paid](ledger/exit-overlooks-a-covered-receipt.md) | After the window too, `exit`, `claim`, `statement` and `forget-store` fetch a proof for each pair with a covered receipt, until the watcher retires the hub. For that they and the watcher need a validator, even if the hub has paid out. |
| [`exit` spent its owner's last fees on accounts that had nothing left](ledger/exit-spends-fees-on-empty-accounts.md) | none. |
| [The check of the promises demanded that a new store find a hub without the ledger](ledger/first-payment-without-the-ledger-counted.md) | None in the system. The check excuses a gateway that has no ledger at a hub where its store has yet to take a payment. |
| [While no validator answered, the watcher began to present 22 s after a freeze](ledger/freeze-unseen-while-fetching-proofs.md) | While it fetches proofs ahead of a freeze, the watcher looks the hub up each second. |
| [A restored hub gives old balances again once it is frozen](ledger/frozen-copy-gives-old-balances.md) | None. |
| [A restored ledger asks nobody once all its hubs are frozen](ledger/frozen-hubs-validators-are-not-asked.md) | after a reboot the ledger also waits up to 1.5 s for a frozen hub's validators, and a lying quorum of those can hold it back. |
| [Behind a middleware, a payer was told `meterline_frozen` of a voucher that was charged](ledger/frozen-said-of-a-charged-voucher.md) | The x402 binding has one more error code, `meterline_inconclusive`. |
| [Instances each paid to present the same receipts, and ran out of fees](ledger/instances-pay-for-the-same-receipts.md) | Two small commits for each claim and each try at presenting. If an instance dies meanwhile, the others wait up to 15 s. |
| [A gateway that could not reach the ledger charged for calls and answered 503](ledger/k2-cut-off-from-the-ledger.md) | While the ledger does not answer, a dishonest hub can date receipts further ahead. The cap still bounds that loss. One payment waits 1 s at the start of an outage. |
| [Each try at presenting paid again for receipts that were already paid, so a key with enough for its fees still lost receipts](ledger/l3-presenting-again.md) | The ledger has one more query, `Presented`, and each try at presenting makes one more lookup for each pair. |
| [Repeating one transaction bought over 15 times as much of the ledger's CPU for its fee](ledger/l15-one-fee-many-checks.md) | Each transaction takes a shared lock twice at intake, which was not measured. |
| [The watcher's last claim at a frozen hub, and a claim that was split, spent the kept fees](ledger/last-claim-spends-the-kept-fees.md) | A frozen hub is not retired while its last claim waits for fees. |
| [Junk transactions for 0.12 a second kept a provider from presenting its receipts](ledger/m2-junk-stops-presenting.md) | The ledger's listener now decodes and screens each transaction itself, which was not measured, and its protocol has one more reply, `Waiting`. |
| [A transaction was reported as failed and then executed, so a retry paid twice](ledger/m3-failed-then-executed.md) | There is one new command, `meterline resend`, and `withdraw`, `move` and `hub wind-up` now exit with 3 where they are cut short. |
| [`meterline dev` could not start again once a hub was frozen and empty](ledger/o7-dev-after-a-freeze.md) | None. |
| [After a power cut, a ledger that is over a day old can take itself for unfounded](ledger/old-ledger-seems-unfounded.md) | one confirmed read after a reboot. |
| [One hub's word holds back a sound ledger](ledger/one-hub-holds-the-ledger.md) | that of [anchors](../../decisions/anchors-of-groups.md). A group with no running majority needs a quorum of validators to start. |
| [Overlapping withdrawals from a converted account each reported only their sum](ledger/overlapping-withdrawals-report-their-sum.md) | A withdrawal reads its account twice more. |
| [A payment between two overlapping withdrawals shifted its amount from one report to the other](ledger/payment-between-withdrawals.md) | The ledger numbers each account's requests. A hub keeps each account's last 64 releases, in up to 2 KiB, and has one more query (protocol version 6, format 12). A withdrawal asks the hub once more. `account_paid` and `collected` replace `for_other_requests`, and the library's `withdraw` returns a `Withdrawal`. |
| [A restarted gateway said that it was ready, and then took no payment while the ledger was away](ledger/restarted-gateway-needs-the-ledger.md) | A gateway lists the hubs once before it listens. |
| [While the ledger was away, a payer was served as another account](ledger/served-as-another-account.md) | While the ledger is away, an account that has never paid this provider cannot spend its key's credit unless it pays something. It gets `meterline_busy`. |
| [A split claim that ran out of fees reported only the refusal](ledger/split-claim-hides-its-payout.md) | None. |
| [A watcher or a gateway that was started while the ledger was away for over 30 s exited, and did not wait for it](ledger/start-without-the-ledger.md) | With a wrong address for the ledger they warn for ever, and do not exit. |
| [A ledger's replica that stopped made a hub's replica exit](ledger/stopping-replica-dismisses-hubs.md) | none. |
| [A top-up of the hot key hid fees in the books, and payouts were put on the wrong day](ledger/top-up-hides-fees.md) | After each change of the hot key's balance, an instance reads the blocks since its last look. At its start, and in `books`, that can be all that the ledger keeps. |
| [A command whose transaction nobody could carry never ended](ledger/uncarried-transaction-is-signed-for-ever.md) | A command that is held up for 150 blocks now fails, and must be run again. |
| [A restored ledger served while its validators knew better](ledger/waiting-hub-clears-the-ledger.md) | a rebooted ledger waits up to 1.5 s for a silent validator. |
| [A fleet could be founded with an account that anyone could sign for](ledger/weak-keys-in-a-genesis.md) | Founding takes about one check of a signature for each key of an account. |
| [`withdraw` said "Withdrew 0" while it collected 1,000,000 for an earlier request](ledger/withdrawal-hides-an-earlier-one.md) | The JSON report has one more field, `account_paid`. |
| [Two withdrawals reported 1,600,000 from an account that paid 1,000,000](ledger/withdrawals-report-too-much.md) | `withdraw` fetches one more proof, and reads the hub's feed since its newest root. |
| [`withdraw` said "Withdrew 0", with success, although its money was paid out](ledger/withdrew-nothing.md) | A withdrawal makes two more lookups on the ledger. |
| [A wrong hot key passed a rolling restart while the ledger was away](ledger/wrong-key-while-the-ledger-is-away.md) | one empty file in each folder of a hub. |
| [A store that was restored from a backup refunded the same credit again](refunds/backup-refunds-twice.md) | A backup's credit is refunded only on the provider's word, and cannot be the first payment of a call that is partly prepaid. |
| [After a move, `close` asked for no refund](refunds/close-skips-a-provider.md) | None. |
| [After `wind-up`, `exit` said only "refunded 0", and `withdraw --collect` blamed the validators](refunds/commands-after-a-wind-up.md) | None. |
| [Credit that two accounts had paid was never refunded](refunds/credit-of-two-accounts-stays.md) | Such a refund is one transfer, and one fee, for each account. |
| [A `due` whose request was cut off became credit for other calls, and its own call failed](refunds/cut-due-pays-for-other-calls.md) | If that payer never comes back, its payment is credit only when the answer is dropped. |
| [A damaged memo made `repair-store` pledge all credit](refunds/damaged-memo-pledges-all-credit.md) | None. |
| [A copy from before a refund of 0.2.0 could repeat it](refunds/earlier-refunds-are-not-counted.md) | A read of all signers' rows. Once for each store, a fee of the refund key for each account that 0.2.0 has refunded. Instances that start together can each pay that fee. On Solana it uses a mirror's free accounts. |
| [A payer whose deposit was spent could not use its credit, and a restarted wallet's first dear call failed](refunds/k27-credit-needs-a-step.md) | The binding gains steps of 0. Each such call takes one more request, and `approve` is asked for it too. |
| [`exit` refunded only a payer's newest account at the hub, and reported success](refunds/l13-one-account-refunded.md) | Each account costs a fee, and a payer with accounts at several hubs must name one with `--hub`. |
| [A refund that 0.2.0 made over a day into a rolling upgrade could be repeated](refunds/late-refund-of-an-old-instance.md) | Each instance on PostgreSQL that has a refund key reads the day's sales once an hour, and all signers' rows if those show a refund. |
| [A provider that was away for long could not learn whether a refund was paid](refunds/ledger-forgets-outcomes.md) | None beyond the ledger's count of refunds. A transfer that release 0.2.0 began still needs the operator's word. |
| [A refund of 0.2.0 that only a lost store knew of can be repeated](refunds/lost-store-knew-of-a-refund.md) | Credit from a backup of an earlier release buys work, and is never refunded. |
| [A `due` that credit had lowered got only one try](refunds/lowered-due-gets-one-try.md) | None. |
| [`refund` told a payer with no credit that its provider does not pay credit back](refunds/no-credit-is-called-kept.md) | None. |
| [A provider without a refund key keeps unused credit](refunds/no-refund-key.md) | Credit reaches the payee only once it is spent. A claim can take a second fee. A stolen hot key can give money back to its payers, up to a daily ceiling. |
| [After an MCP call, the proxy's `--refund-on-stop` asked for no refund](refunds/no-refund-on-stop-after-mcp.md) | None. |
| [An old copy of a store could still repeat a refund](refunds/old-copy-refunds-after-two-faults.md) | A new action and table of the ledger, which keeps about 80 bytes for each signer that a provider has refunded. On Solana that is an account, for about $0.13. A refund is two blocks and two fees cheaper than with leaps. |
| [Converted or restored credit was not refunded once its hub was frozen](refunds/old-credit-at-a-frozen-hub.md) | Such a request for a refund needs the ledger and a validator. |
| [Credit that 0.2.0 had saved in PostgreSQL was never refunded as idle](refunds/old-credit-is-never-idle.md) | An instance with a refund key reads the signers with undated credit once. |
| [After a restore, a lost store's refund was debited from money paid since](refunds/old-refund-takes-new-credit.md) | none |
| [A call that had paid could be told that it was short, beside an overtaken one](refunds/overtaken-order-takes-anothers-credit.md) | An order whose voucher was overtaken now asks its hub one more question even when it has credit. |
| [Pledged credit that a running call held was set aside twice](refunds/pledge-set-aside-twice.md) | None. |
| [Pledged credit never goes back](refunds/pledged-credit-never-goes-back.md) | A cheat's allowance of unpaid work is renewed each day. Pledged credit that was asked for goes back by a second transfer, and so for a second fee. A rest of no more than the fee stays credit, as any such credit does. |
| [Credit that was presented before its provider had a float could not go back](refunds/presented-before-a-float.md) | One fee at a gateway's first start, which also [locks the counts of refunds](thief-inflates-a-count.md). |
| [A refund behind a reserved receipt was dropped](refunds/refund-dropped-behind-a-reservation.md) | One more lookup for each round of refunds at a hub whose window has closed. |
| [A gateway took its refund key as its next hot key](refunds/refund-key-becomes-the-hot-key.md) | None. |
| [`status --key` showed a refunded account as still having its money](refunds/refunded-account-shown-as-available.md) | For an account at a frozen hub, `status` no longer shows what is spent. `statement` does. |
| [`refunds --release` freed nothing although no refund had been made](refunds/release-frees-nothing-with-no-refund.md) | none |
| [After a restore and a repair, `refunds --release` repeated a refund](refunds/release-repeats-a-counted-refund.md) | Such a payer cannot have that much refunded, even if it is new money. |
| [Converted or restored credit was not refunded once its payer had moved](refunds/restored-credit-of-a-moved-payer.md) | A new request for a refund costs a read of the store and two lookups. It waits up to 3 s for the hubs of the owner's other accounts. |
| [Credit from a restored backup bought no work while its payer's hub was down](refunds/restored-credit-waits-for-its-hub.md) | None. Such a call waits 4 s for the hub first. |
| [After a hub's retirement, its former payers never got a refund](refunds/retired-hub-stops-refunds.md) | If such a hub left a sum unpaid and has no validator, each of its payers keeps that much as credit. |
| [A second restore took away credit that was never refunded](refunds/second-restore-takes-honest-credit.md) | None. |
| [A short step of 1 was left out of a payer's credit for 60 s, whatever the gateway's payment timeout](refunds/short-step-outlasts-the-payment-timeout.md) | None at the default timeout. With a shorter one, a call has that much less time to pay again before other calls can spend its short step. |
| [Small credit, and all credit behind one unpaid receipt, never went back](refunds/stranded-credit.md) | More transfers, since a wallet that closes now gets back any credit above the fee. |
| [One stuck transfer held up all refunds](refunds/stuck-transfer-holds-up-refunds.md) | None. |
| [A thief of a hot key could bar an account's refunds for good](refunds/thief-inflates-a-count.md) | One fee at a gateway's first start. A store with uncounted refunds that starts after another needs one command of the payee. |
| [`refund` said "Nothing to refund" while it could not know](refunds/unknown-refund-is-called-nothing.md) | none |
| [A copy of a store that nobody had noticed refunded the same credit again](refunds/unnoticed-copy-refunds-twice.md) | Refunds need a ledger of this release. |
| [What a frozen hub left unpaid is held back from other payers' refunds](refunds/unpaid-sum-holds-back-refunds.md) | The store keeps a proof for each account with credit at a frozen hub. |
| [Refunds that could never be paid kept other idle credit from going back](refunds/unpayable-refunds-stop-others.md) | None |
| [A `withdraw` that was paused through a whole presentation window reported part of the refund as its own](refunds/withdrawal-reports-a-refund.md) | A withdrawal that another command collected before the freeze exits with 3 too, if it resumes only after the window. |
| [Running relays cannot reach an added hub whose public port is closed to them](relays/added-hub-behind-running-relays.md) | A relay has one more thread, which reads its configuration every second. The operator must still add the hub's lines to each relay's file. |
| [At the start of a flood, a relay left an established provider's allowance unused for seconds](relays/allowance-unused-at-a-relay.md) | A relay looks at each link's waiting providers 16 times a second during an overload; that was not measured. |
| [After an outage, a hub whose replicas all had narrow links needed far longer for its backlog than they could carry it in](relays/backlog-on-narrow-links.md) | The messages between replicas change; a leader with a narrow link hands over only to a follower whose link is about twice as wide; while its entries are slow, each follower spends up to a quarter of its link on tests. |
| [After a power cut, links that had caught up slowed the backlog of the others](relays/caught-up-links-slow-a-backlog.md) | For 10 s after an outage whose backlog took over two seconds to clear, a voucher may wait 300 ms for its frame. |
| [Idle callers ended a hub whose `listener.connections` was above `ulimit -n`](relays/connections-above-the-limit-end-a-hub.md) | none. |
| [A relay told a provider that it was cut off, just after it had passed on the hub's answer](relays/cut-off-after-an-answer.md) | None. |
| [A split that left a provider's three relays on the small side cost up to 13.6 s](relays/d2-split-with-relays.md) | None. |
| [Delisted relays said that they served, and held their providers for a minute](relays/delisted-relays-hold-their-providers.md) | While one of its hubs does not answer, a relay reads the ledger's list every 2 s. A provider reads its hub's entry once each time that a relay keeps it waiting. |
| [An old copy sold spent credit, because a new or restarted relay hid its replicas' marks](relays/empty-relay-hides-a-mark.md) | If none of a hub's relays has a mark of the store, a start also greets that hub's replicas. It waits for silent ones for up to 2 s if the store has been paid there, and otherwise 250 ms. |
| [In an overload with a failover, an established provider can wait a little over a second](relays/established-waits-in-an-overload.md) | None was measured. |
| [In an overload, senders on a crowded intake thread starved while another thread's had plenty](relays/few-links-share-a-thread.md) | A connection that moves to another thread's queue waits for one commit, and from then on its vouchers cross between two threads. On a relay's link in an overload, receipts share shorter proofs. Neither was measured on real processes. |
| [A relay with little room in its queue carried only that much in each round trip](relays/frame-cut-to-fit.md) | A link's queue at a relay can exceed its limit by one frame of 512 vouchers. |
| [Behind a relay, a busy payer's vouchers were shed two seconds into an outage](relays/h4-shed-in-a-failover-behind-a-relay.md) | None. |
| [When all links are narrow, the lead can still move during a backlog, and vouchers then wait over 10 s](relays/handover-between-equal-links.md) | a link that narrows further while commands are already late is left somewhat later. |
| [Behind a relay, a gateway stayed ready at a hub that had no lease until one payment had failed](relays/idle-gateway-behind-a-relay.md) | After 10 s with no serving replica, a relay's idle providers look for another way to the hub, as they do when it is dead. |
| [An idle relay whose link had fallen silent said that it served](relays/idle-relay-misses-a-silent-link.md) | None. |
| [In an overload, an innocent payer's vouchers were shed](relays/k7-innocent-payer-shed.md) | A flooding payer's vouchers are queued for 4 s before any is shed, and not 2 s, so a flood leaves up to twice the backlog; that was not measured on real processes. |
| [A link stayed with a starved replica that still answered, and shed vouchers while two others were idle](relays/k8-starved-replica.md) | In an overload of the whole hub, a link that keeps falling behind makes a few more handshakes, at intervals that grow to 20 s. |
| [After a failover, providers gave up handshakes that were only queueing](relays/k14-failover-of-many-providers.md) | A client with no connection may have three overdue handshakes open with each endpoint, and not one. |
| [A relay that was cut off from the ledger honoured a provider's replaced key for up to an hour](relays/k23-replaced-key-at-a-cut-off-relay.md) | Hubs answer one more query, and a relay that has missed three blocks fetches up to 128 KiB of keys from each hub twice a second. |
| [After an election, a relay's links stayed at one replica until an overload came](relays/k28-relay-links-at-one-replica.md) | After an election, each link of a relay makes one more handshake within about a second. It used to make it within 20 s. |
| [Thousands of providers that had each paid themselves once stalled an established provider on a thread](relays/many-names-with-a-rate-of-one.md) | An established provider's rate is looked up before each turn too, and one that waits is kept in a second map. While a queue lasts, the lightest callers may wait twice as long. The effect on speed has not been measured. |
| [One hub's owner got its own key listed as a relay of another owner's hub](relays/o2-relay-of-another-owner.md) | A relay's line in the fleet file has a `key`, and `set-relays` writes to that file. |
| [`set-relays` listed a stolen relay key again](relays/o3-relay-key-comes-back.md) | None. |
| [A hub that was added after the only one was frozen got no relays](relays/o6-new-hub-without-relays.md) | None. |
| [`GroupNotServing` paged for ever in a healthy fleet with relays](relays/o9-relays-always-page.md) | None. |
| [The documented `set-relays` changed one hub and failed at the other](relays/o14-set-relays-half-done.md) | None. |
| [A follower behind a narrow link never caught up, and the next failover did not end](relays/r3-narrow-link.md) | A follower reads the clock once more for each piece of an append that arrives; that was not measured. |
| [Every transfer of a checkpoint that lasted over 10 s stalled until its link timed out](relays/r7-long-transfer.md) | None. |
| [A relay dropped the one receipt that would have stopped a restored hub](relays/relay-drops-a-shown-receipt.md) | Each of a relay's links can hold 1,024 receipts, and can have its hub check 50 a second. |
| [A replay hid a link's newest receipt from a restored hub](relays/replay-hides-a-links-newest-receipt.md) | A link may show two receipts on a new connection. |
| [Replayed payments could fill a service's queue of cancellations, so that a lost `success` stayed charged](relays/replays-push-cancellations-out.md) | While 1,024 cancellations wait, each settlement takes one more request to the facilitator. |
| [A stranger's chain of empty certificates made any node keep 1 MiB for each connection](relays/s1-chain-of-certificates.md) | A chain of certificates, or a certificate of over 4 KiB, is now refused by both sides. |
| [A relay answered almost no queries about pairs once the replicas were 40 ms apart](relays/s3-queries-at-a-distance.md) | None. |
| [One address kept every newcomer out of any public port, and stopped the ledger's clients](relays/s4-one-address-keeps-everyone-out.md) | Honest callers behind one address share one part of the anonymous class while it is busy, and a full port closes their new connections once 128 wait. |
| [A provider that had paid itself once stalled every established provider on a thread](relays/s5-many-connections.md) | A turn that has to wait makes a few more map operations. The effect on speed has not been measured. |
| [One connection to a relay counted as 1,024 parties](relays/s8-many-channels.md) | None. |
| [The schedule's virtual time overflowed, and the process aborted](relays/s9-virtual-time-overflows.md) | None. |
| [A second without answers let a flooding payer's backlog grow for ten more](relays/silence-excuses-a-flood.md) | A payer that is already being turned away goes on being so through a failover that its relay hides. |
| [A silent hub used up the descriptors of a process with many links](relays/silent-hub-uses-up-descriptors.md) | In a process that has spent its budget, a link gives up a handshake after a second, and so loses its place at a hub that is slow to shake hands. |
| [Providers stayed with one slow relay and shed vouchers, while every replica had room](relays/slow-relay-is-never-left.md) | A slow relay's busy providers connect straight to the replicas, for 20 to 40 s at a time. In an overload of the whole hub, they make a few handshakes there and stay where they are. |
| [A relay with older marks hides the newer ones at its hub's replicas](relays/stale-relay-hides-a-mark.md) | A start reads each anchor through its hub's log, so a relay that cannot reach its hub gives no answer. |
| [A relay that had just started passed a refused provider's vouchers](relays/starting-relay-passes-a-refused-provider.md) | a relay serves a hub up to half a second later after its start, or some seconds if it first asks a replica that is paused. Providers go another way meanwhile. |
| [Three dead relays stopped a provider, although others served](relays/three-dead-relays-stop-a-provider.md) | none. |
| [Restored machines that have met no objection take the newest folders for old](replicas/asking-machines-refuse-newest-folders.md) | that of [anchors](../../decisions/anchors-of-groups.md). A group with no running majority needs a quorum of validators to start. |
| [An `epoch_ms` that is too long passes a rolling restart, and then stops the hub](replicas/bad-epoch-passes-a-rolling-restart.md) | none |
| [Old copies that caught up on other machines are taken for old on their first machines](replicas/caught-up-disks-taken-for-old.md) | A majority that moves back at once still needs `member adopt`, as after any such move. |
| [A checkpoint's transfer through a narrow link might not end](replicas/checkpoint-through-a-narrow-link.md) | On a link that has just been slow, a dead stream is noticed later; probes are sent less often between distant replicas; a receiver no longer gives up on a sender whose disk hangs, and waits for the next leader instead. |
| [On a busy machine checkpoints starved, and the log was not purged](replicas/checkpoints-starved-on-a-busy-machine.md) | Writing checkpoints and the scrub now compete for cores with the threads that answer vouchers. The cost in speed was not measured. |
| [After the lead had left a replica with a narrow link, some vouchers still waited over 10 s](replicas/clients-behind-a-narrow-link.md) | A follower whose commands alone wait for 3 s drops its clients' connections, and does so again if they come back to the same trouble. A client that reaches no other replica must then send its vouchers again. |
| [A power cut soon after a move destroyed a group](replicas/copied-folder-is-never-synced.md) | a start syncs each file in its folder, 16 at a time. |
| [One cut link stopped every client that reached only one follower, for the whole cut](replicas/d3-one-cut-link.md) | A link to the leader that stays cut for over 2 s now costs a handover. |
| [Between distant replicas, a leader resigned to a follower that still needed its log](replicas/d6-resigning-too-soon.md) | None. |
| [A distant follower was sent one checkpoint after another](replicas/distant-follower-gets-checkpoints-for-ever.md) | none |
| [Each start that could not listen left a log file, until the replica could not start at all](replicas/failed-starts-add-log-files.md) | None. |
| [Failed starts piled up log files, until the replica could not start](replicas/failed-starts-pile-up-log-files.md) | until the next checkpoint, each failed start takes 4 KiB of memory, as well as of disk. |
| [One flipped bit was saved in a checkpoint and passed on, and two replicas of three then could not start](replicas/flipped-row-passed-on.md) | The checksums that an accepted voucher computes are about twice as long, and each page of the history is read once more when it is saved; the effect on speed was not measured. |
| [A distant follower that was taken for slow got one checkpoint after another](replicas/follower-taken-for-slow-never-recovers.md) | a follower that really is slow receives at least one entry between two checkpoints |
| [A follower with a wrong `key_file` said that it was ready](replicas/follower-takes-a-wrong-hot-key.md) | one query of the ledger at each start |
| [A leader that had lost the ledger kept the lead for as long as its followers' reports were sometimes missing](replicas/grace-period-restarted.md) | None. |
| [After a short outage, a gateway asked only a dead replica about pairs, for as long as it was dead](replicas/h1-inquirer-stays-with-dead-replica.md) | None. |
| [Three silent relays and two silent replicas of five kept a provider waiting for 13 s](replicas/h3-silent-relays-and-replicas.md) | A client may have an overdue handshake open with each endpoint at once, for 3 s each; the effect on a failover with thousands of connections was not measured. |
| [A replica that computed wrongly, as from bad memory, gave wrong receipts for about a quarter of a second](replicas/k20-wrong-answers-before-the-audit.md) | An answer waits for a majority to apply its entry, which is about one more round trip between replicas for the leader's clients; each replica keeps one more link to each peer, and sends it a digest for each entry; the effect on speed was not measured. |
| [A hub of one replica could drop its last confirmed commit in silence](replicas/k21-last-commit-of-one.md) | A group of one syncs twice for each commit, so its answers wait for one more sync; that was not measured, and larger groups are unchanged. |
| [A short lack of descriptors aborts all of a hub's replicas](replicas/lack-of-descriptors-aborts-a-hub.md) | none |
| [An old disk counted as intact if its peers had been refused first](replicas/late-old-disk-counts-as-intact.md) | a replica may say up to 1.5 s later that it waits for its operator. |
| [A leader whose link was too narrow for the load kept the lead, and vouchers waited up to 25 s](replicas/leader-behind-a-narrow-link.md) | The entries that are on their way at the handover are sent again. |
| [A learner counts itself as a spare replica](replicas/learner-counts-as-a-spare.md) | None. |
| [A follower could purge the log that a peer needed, if that peer had only just fallen silent](replicas/log-purged-for-a-follower-just-gone.md) | A purge waits for the peers' next reports. |
| [A log line that could not be written aborted a node, and one that blocked hung it](replicas/log-that-cannot-be-written.md) | One more thread in each process. A process that is killed can lose its last lines of the log. |
| [A restored group that had purged its log overwrote a disk from before the restore](replicas/long-served-restore-overwrites-a-disk.md) | each manifest has 30 more bytes for each leader that the group has had, up to 1,024 of them, and a checkpoint reads one entry of each new leader. Each replica syncs one more small file, at most once a second and off the vouchers' way. The protocol between replicas is version 27. |
| [A lost majority is reported as a fault of the network](replicas/lost-majority-told-as-no-leader.md) | One more metric and alert. `waiting_for` in a status has two special values. |
| [One replica of a restored group overwrote the two newest disks](replicas/marked-replica-leads-the-newest-disks.md) | that replica waits until it is given an empty folder. |
| [A leader whose link falls to 50 or 100 Mbit/s keeps the lead, although the load needs more](replicas/narrow-leader-at-a-high-rate.md) | The messages between replicas change. |
| [A leader with a narrow link waited 5 s in vain before it gave way, so commands could wait over 10 s](replicas/narrow-leader-drains-in-vain.md) | If every link is too narrow for the load, the first successor sends the entries again; a burst through such links took 28 to 37 s in a test, and 14 to 31 s before. |
| [A leader with a narrow link handed over only after 8 to 18 s, once its successor had to show a wider one](replicas/narrow-leader-hands-over-late.md) | Followers test their links sooner and more often while a leader's entries are slow. |
| [Once a restored ledger has waited, its newest folders count as old](replicas/newest-folders-count-as-old.md) | while a group is contradicted, an even older folder is not known as lost. It still needs `member adopt`. |
| [A newest log file that was emptied or overwritten passed for an unused one, and its receipts were lost](replicas/newest-log-file-destroyed.md) | One more small write and sync for each log file; a group of one waits for that sync, at its start and once in each 64 MiB of log; the folder's format is now 11, and the replicas' version 15. |
| [A group whose disks are mostly old copies serves from them on other machines](replicas/old-disks-on-other-machines.md) | A group needs `member adopt` when half or more of it moves at once, and after a power cut if its machines keep no `/var/tmp`. A ledger that was founded on another machine waits for a hub. Each replica syncs 40 bytes a second there, off the vouchers' way. |
| [A group served from old disks, although its machines had just proved them old](replicas/old-disks-on-their-own-machines.md) | Each replica has one more thread, and writes a few bytes to `/var/tmp` each second, so its service may not have a private one. A group with a majority of old disks now waits for an operator, even if the rest could have repaired it. |
| [A restored group overwrites its newest disks when they are put back](replicas/old-group-overwrites-its-newest-disks.md) | a replica that starts beside a contradicted peer waits until that peer serves or gives up. If an objection was false, a minority that heard it may be rebuilt needlessly. |
| [A replica exited if a log file that it no longer needed had been removed](replicas/old-log-file-removed.md) | None. |
| [One replica with another genesis or hub number made up to half of all calls fail](replicas/one-misconfigured-replica.md) | A client with a wrong network file hears so only after most replicas have said it. If most are down, it waits out its patience first. |
| [After an orderly restart, a sound majority waits for a dead peer](replicas/orderly-stop-forgets-a-peer.md) | None. |
| [A replica of another history held back a sound peer that rebooted](replicas/other-history-holds-a-rebooted-peer.md) | such a reboot takes one more round of polls. A restored group that serves now also outlasts a reboot beside the one newest disk, which it leaves untouched. |
| [An outdated record let backups serve on their own machines](replicas/outdated-watermark-vouches.md) | a start with an empty or unusable `/var/tmp` syncs its folder once more |
| [A new fleet does not start while one hub has only some of its replicas running](replicas/partial-hub-holds-a-new-fleet.md) | None. |
| [One replica that started on another group's folder erased the data of the other two](replicas/r1-wrong-folder.md) | The folder's format is now 9 and the replicas' greeting is 8 bytes longer, in version 13; a member that gets a new key now needs an empty folder. |
| [Syncs that took about a second stopped a hub for as long as they lasted](replicas/r2-slow-syncs.md) | Replicas report one more number (version 13), a candidate asks each voter twice, and a majority whose disks hang stops serving after 5 s instead of 3; speed was not measured. |
| [A replica that had lost some of its log files started as if it were whole](replicas/r4-lost-log-files.md) | Each log file begins with one more small record, in format 9. |
| [While one replica of three was behind, the other two did not compare their results](replicas/r5-audit-with-a-straggler.md) | A sound replica can stop serving for five heartbeats if a wrong one is found out before the third has applied the same entry. |
| [A leader with wrong results copied them to the third replica, and the two expelled the sound one](replicas/r6-wrong-state-passed-on.md) | A checkpoint takes effect about a round trip later, and the log is not purged while replicas disagree or no majority applies it. |
| [Two followers of five that were behind could be held to a pace at which neither caught up](replicas/r8-two-stragglers.md) | With two followers behind or down, the lowest pace of catching up is higher by the log's own rate, and takes that much more of the leader's network. |
| [A replica with bad memory could give a wrong answer to a read of state that had no checksum](replicas/reads-of-state-without-a-checksum.md) | A replica of the ledger keeps its state twice, and applies every command and looks up every query twice; its leader's clients hear of a block about one round trip later; a hub takes 16 more bytes for each account and provider, and 8 more in its directory; a `Pair` query that finds nothing reads the account's whole index; the effect on speed was not measured. |
| [After a refused promotion and a power cut, the voters wait for a dead learner](replicas/refused-promotion-blocks-a-restart.md) | none |
| [A process hangs while it makes a removed record again, if the machine has many abandoned ones](replicas/removed-record-deadlocks.md) | none |
| [A restarted leader never repaired the damaged checkpoint that its only peer needed](replicas/repair-after-a-restart.md) | None. |
| [A restored ledger that had heard that it was old served after a restart](replicas/restart-forgets-a-contradiction.md) | one empty file and one sync at a ledger that a hub calls old. |
| [A change to the voids came with no new version, so an upgraded replica replayed its log differently](replicas/rule-changed-without-a-version.md) | The folders' format becomes 10, the version between replicas 14, and the protocol's 5. |
| [A restored replica that kept running overwrites a majority that returns to its old machines](replicas/running-replica-overwrites-a-returned-majority.md) | a request for a vote and a heartbeat each have up to 142 more bytes, and a new link for entries begins with 30 bytes for each election that the group has had. No call is added. The protocol between replicas is version 28. |
| [A running replica did not notice that one of its files was gone, so its next restart lost data](replicas/scrub-misses-a-missing-file.md) | None. |
| [A second `declare-lost` undoes the first](replicas/second-declaration-undoes-the-first.md) | none |
| [If every replica of five had a cut link, the clients of one follower could wait for the whole cut](replicas/several-cut-links.md) | While a link is cut, a third replica carries that follower's log and commands too. The protocol between replicas has two more kinds of stream, and a replica takes a peer's word for whose stream it passes on. |
| [Layers sent to a follower that was catching up made its leader purge the log that it needed](replicas/shortcut-purges-the-log-it-needs.md) | a follower that lacks some of the log may be sent those entries and newer layers at once |
| [A follower that runs falls so far behind that the leader's death stops the hub](replicas/slow-follower-falls-behind.md) | while a follower is too slow, its leader writes a checkpoint every few seconds, which about doubles what it writes at worst. |
| [A replica of the ledger that was behind rejected a sound transaction](replicas/stale-rejection-by-a-follower.md) | A transaction that cannot pay its fee, or that expires too far ahead, is rejected one round trip to the leader later, and its connection waits meanwhile. |
| [A leader that is short of CPU keeps the lead](replicas/starved-leader-keeps-the-lead.md) | two small reads of `/proc` each second. If the shortage follows the lead, each replica has one needless turn in ten minutes. |
| [A replica that kept running serves a group which its peers know to be old](replicas/survivor-serves-a-restored-group.md) | when two of three machines restart together, the third also waits until one of those has heard from outside. |
| [A replica that computed wrongly could give wrong answers while one peer was down and the other applied a backlog](replicas/unchecked-beside-a-backlog.md) | If a majority needs a follower that is far behind, answers wait until it has applied what it missed, and no longer only until it has stored that; this lengthens an outage that is an open bug. |
| [A restored group that had stopped, or met no objection, overwrote newer disks](replicas/unmarked-group-overwrites-newer-disks.md) | the protocol between replicas has one more call, which adds a round trip at the restart barrier. While entries are committed, each replica checksums one and writes 30 unsynced bytes once a heartbeat, off the vouchers' way. |
| [A log that could not be written aborted each start of a gateway](replicas/unwritable-log-aborts-a-start.md) | none. |
| [After a repair, a machine took old disks for new ones, and new disks for old ones](replicas/watermark-after-a-repair.md) | Each repair syncs the folder once more, and leaves an empty file, `generation-N`. The records in `/dev/shm` and `/var/tmp` are 8 bytes longer. The older ones are still read, so no version was raised. |
| [A replica's start could erase the restart record of a replica in another container](replicas/witness-removed-by-a-neighbour.md) | The small files of deleted folders stay in `/dev/shm` for ten minutes longer. |
| [`solana fund` took a program's own word for which ledger it holds](solana/any-program-can-claim-a-ledgers-id.md) | `solana fund` needs a mirror before it sends anything, and not only afterwards. |
| [`cash-out` paid an address with no key, if that held SOL](solana/cash-out-to-an-address-with-no-key.md) | Paying a multisig's vault needs `--off-curve`. |
| [`solana deploy` accepted blocks of 1.2 s](solana/deploy-accepts-short-blocks.md) | A deployment times the slots for 24 s, and not for 2 s. |
| [An interrupted `solana deploy` could not be resumed if slots were slow](solana/deploy-cannot-resume-on-slow-slots.md) | None known. |
| [On Solana, a small bid kept roots and exits out until a window ended](solana/exits-can-be-outbid.md) | While nothing lands, a mirror may pay up to 0.01 SOL for each root or exit. |
| [`solana fund` reported a refusal after the tokens had moved](solana/fund-refused-but-paid.md) | One more call to the node for each transaction of a command. One that passes its simulation and is then refused is unknown, after two minutes. |
| [A hot key that 0.2.0 had replaced could still sell for its thief](solana/key-replaced-by-the-earlier-release.md) | One more lookup at a provider's start. A provider that has itself reused another's old key must replace it. |
| [A mirror believed any one of its RPC nodes](solana/mirror-believes-one-node.md) | With three nodes or more, each is asked about every instruction and every round, and a mirror stops serving unless half of them agree. |
| [A mirror dated a block by when it replayed it](solana/mirror-dates-blocks-by-their-replay.md) | None. |
| [A mirror that had lost its disk could not start from a node that prunes](solana/mirror-needs-all-history.md) | Such a mirror takes 12 s longer at each start, and keeps the program's accounts in memory. They must fit one answer of an RPC node. |
| [A mirror stayed with an RPC node that lagged or was slow](solana/mirror-stays-with-a-poor-node.md) | A mirror with several nodes asks each for its slot every 0.4 s, not every 2 s. |
| [A mirror never got past 300 empty sweeps at a node that limits its rate](solana/mirror-stuck-behind-unnumbered-transactions.md) | While its calls fail, a mirror remembers up to 2^20 transactions for each node. |
| [A mirror without the history vouched for a key that 0.2.0 had replaced](solana/mirror-vouches-for-an-old-key.md) | Through such a mirror, a gateway needs `payee` in its file, and `facilitator` and `accept` need `--payee`. |
| [A mirror waited for a confirmation that never became final](solana/mirror-waits-for-a-dead-fork.md) | None. |
| [A mistyped key stranded a deployment on Solana](solana/mistyped-key-strands-a-deployment.md) | None. |
| [A refund whose key lacked only the rent locked the credit, and logged nothing](solana/refund-waits-silently-for-rent.md) | One more lookup for each waiting refund in each round. |
| [A replaced hot key could register as a new provider](solana/replaced-key-registers-again.md) | The ledger keeps a row for each replaced key. |
| [One model's stalled server held up every other model's large answers](solana/stalled-server-holds-all-slots.md) | Each model server after the first can add 64 MiB to a gateway's memory. |
| [One sender could use up a mirror's allowance of new accounts](solana/strangers-use-up-a-mirrors-rent.md) | A new instruction. Beyond the allowance, a transfer to a new key costs its sender a registration fee more. |
| [A shortage of threads stopped or aborted validators and mirrors](solana/validators-without-threads.md) | A validator has one more thread. It tries a bucket's addresses in the name server's order, and no longer in a random one. |
| [After `forget-store`, `accept` said that a step was never paid although it was](stores/accept-after-forget-store.md) | None. |
| [An `accept` that is killed as it prints refuses its repeat](stores/accept-killed-as-it-prints.md) | `accept` needs `--request`. If it cannot open its store, it exits with 3 and not 1, since an earlier run may have been paid. |
| [`accept --attempt` paid for a voucher that the hub never saw, out of another step](stores/accept-pays-a-voucher-never-accepted.md) | The store's format changed. |
| [A store's first `accept` of a pair never ended if its hub came back after 30 s](stores/accept-waits-for-an-outage-that-has-ended.md) | None. |
| [A gateway credited a payment that `accept` had taken](stores/accepted-voucher-credited-again.md) | A pair's first bare voucher waits for one more sync of the store. If a pair may have paid both ways, an order's forgotten payment waits for the next root. |
| [`adopt-store` on a store in use locked out its gateway](stores/adopt-store-beside-its-gateway.md) | An open store takes one more file descriptor. |
| [`adopt-store` left the source selling, if the machine knew the store](stores/adopt-store-changes-nothing.md) | Every `adopt-store` on a file now costs a fee, and is refused beside a running gateway. If the hot key lacks that fee, the gateway does not start until it has one, as after any adoption. |
| [`adopt-store` gave wrong answers for a store that the ledger did not name](stores/adopt-store-without-the-name.md) | A store that was adopted while it had no name pays one more fee when it is named. |
| [After a killed member's store was adopted, the holder's `exit` said that not all might be paid](stores/adopted-member-raises-a-false-alarm.md) | The holder relies on the provider's word. If the files that stayed behind are still selling and cannot reach it, its commands do not count what they had in hand. The store's format is 9, and the version between instances is 5. |
| [Two advised retries left out an option, and so exited with 0 after doing the wrong thing](stores/advice-drops-options.md) | None. |
| [Stored answers had no bound in PostgreSQL, and could fill its disk](stores/answers-fill-the-database.md) | Beyond 1 GiB, answers are dropped before their ten minutes, as in a file. Each instance makes one more query a second, and an answer can wait up to 3 s while room is made. |
| [A backup serves on its own machine if the runs since had another `/var/tmp`](stores/backup-outlasts-a-run-elsewhere.md) | one more root for each folder that moves. If a whole hub starts from moved folders before that root is signed, they wait for it, and so need the validators and perhaps the ledger. With a private `/var/tmp`, that is so at each restart of a whole group. |
| [After replicas have moved one at a time, an older backup can serve until a root is signed](stores/backup-serves-before-a-moves-root.md) | that of [anchors](../../decisions/anchors-of-groups.md). A group with no running majority needs a quorum of validators to start. |
| [A bare `Provider` sold beside a gateway, which could give credit for the same payment](stores/bare-provider-beside-a-store.md) | A program that uses `Provider::accept` after its provider has used a store must first run `forget-store`. |
| [The books said that nothing was missing, because other earnings made up for it](stores/books-hide-missing-money.md) | None |
| [`books` printed an old copy's figures as current](stores/books-of-an-old-copy.md) | eight more bytes in a mark, and `books` waits 2 s for a silent hub |
| [A starting gateway exited if its database broke off a TLS handshake](stores/broken-handshake-ends-a-start.md) | A server that always hangs up in the handshake is waited for, as one that is down is. |
| [`exit` and `claim --watch` opened a new, empty store, said that nothing was unpaid, and presented no receipt](stores/c1-wrong-store.md) | One more lookup on the ledger for each command. Beside a gateway, `statement` and `sales` now need `--receipts`. |
| [The retry that `accept` printed dropped the price, so a voucher for 1 bought work priced at 100](stores/c4-retry-without-its-price.md) | None. |
| [`accept` said "Refused" of a payment that the frozen root paid](stores/c7-refused-but-paid.md) | In that case `accept` takes some seconds more, and at most 90. |
| [A gateway that was short of descriptors for a moment exited](stores/c9-short-of-descriptors.md) | A store holds three more descriptors, and the long reads of one process take turns. |
| [`exit` and `statement` hid a loss behind what was earned before the store began](stores/c10-loss-behind-earlier-earnings.md) | `exit` reads the leaves of the open receipts once more. |
| [A member that restarted while the holder was away did not guard its receipts](stores/c11-member-without-its-holder.md) | None. |
| [After a failed sync and a restart, the store confirmed receipts that were not on the disk](stores/c12-failed-sync.md) | Each process that writes to a store writes its log, of about 16 MB at most, once more at its first sync. A gateway on the same store waits for that. Not measured. |
| [A lost answer was never decided while a member that had been stopped in order stayed away](stores/c13-stopped-member.md) | The store's format and the messages between instances changed. |
| [A lost answer was not decided while its payer went on paying at a busy store](stores/c14-busy-store.md) | After such a tally the log is not compacted for two minutes, and may grow by up to 1 GiB. The store's format changed. |
| [A clock reading that was 1 ms old dropped the default cap to its floor](stores/c20-clock-goes-back.md) | None. |
| [A cancellation at another gateway was dropped if the database was away](stores/cancellation-lost-in-an-outage.md) | None |
| [A step of the database's clock closed live instances' calls](stores/clock-step-ends-leases.md) | None |
| [In two more changes of holder, a payment whose answer was lost got no credit](stores/count-dropped-before-its-handover.md) | None in speed or formats. A former holder's store counts as a member's only once a holder has answered it, so until then commands treat it as a store that was replaced. |
| [A restored store could begin its new count at an old root, and then pass its cap for good](stores/count-from-an-old-root.md) | The store's format changed. |
| [When a count returned to its first holder, a replay got credit that nobody had paid for](stores/count-that-returns-credits-a-replay.md) | A count and its handover each have one more field, in the store's format 10 and in version 6 between instances. |
| [Reserving covered receipts spent the fee that an open receipt needed](stores/covered-receipts-take-the-last-fees.md) | A hot key with 50 fees or fewer reserves no covered receipt, so one that a root has left out can then still be lost. |
| [After a lost store, a voucher that the hub never accepted got credit, and the provider gave more than it was paid](stores/credit-for-an-unaccepted-step.md) | The store's format is 10, and the version between instances is 6. A store and a tally take 9 more bytes for each pair. In each round of recovery an instance reads the leaves of all pairs with open attempts. A lost answer now waits while the surplus that it needs may belong to such an attempt, so [a stream of replays can delay it](lost-answer-waits-for-a-replay.md). The effect on speed was not measured. |
| [`accounts open` left out a signer whose key was cut short, and exited with 0](stores/cut-first-key-is-skipped.md) | A title with a long run of hex digits must begin with `#`. |
| [One damaged stored answer stopped every instance until a backup was restored](stores/damaged-answer-stops-the-store.md) | None |
| [One bad bit in the saved view of the ledger stopped every instance](stores/damaged-cache-condemns-a-store.md) | none |
| [One payer's damaged row forced the restore of a whole database](stores/damaged-row-needs-a-restore.md) | A new command, `repair-store` |
| [A name that the database's encoding lacked stopped its sales](stores/database-encoding-stops-sales.md) | In such a database, new sales have percent-encoded names beyond ASCII. |
| [A row that was deleted from PostgreSQL cost its payer the credit](stores/deleted-row-is-not-noticed.md) | Each instance adds up the tables `signer`, `sale` and `received` when it starts, and then again and again, paced to 20,000 rows a second. A lost row of `sale` now stops the instances too. |
| [Opening a store whose main file was empty deleted its write-ahead log](stores/emptied-store-loses-its-log.md) | None. |
| [A named call ran and was charged twice if the store's clock was put back between its tries](stores/expired-id-starts-after-a-clock-step.md) | An order whose id is too old is now a write, unless a later id has expired before. At a new pair it first waits for the hub, like any order. |
| [`forget-store` after a hub's death took away the credit of a lost answer](stores/forget-store-at-a-dead-hub.md) | The store's format changed. |
| [After `forget-store`, a frozen hub's receipts were never presented, and every command exited with 0](stores/forget-store-at-a-frozen-hub.md) | During any hub's window, `forget-store` needs the old store or `--lost`. |
| [`forget-store` hid a receipt in three more ways](stores/forget-store-before-a-freeze.md) | While any hub posts no root, `forget-store` needs the old store or `--lost`. |
| [`forget-store` hid a member's open receipt, and `exit` then said that nothing was unpaid](stores/forget-store-hides-a-members-receipt.md) | While a hub posts no root, `forget-store` also needs `--lost` if a member has takings in no root there, or an allowance in hand. |
| [After a restore, forget-store and exit each asked for the other](stores/forget-store-refuses-a-backup.md) | None |
| [A backup from before its store became a member was counted twice, so later lost answers got no credit](stores/former-holders-backup-counted-twice.md) | A backup of the named store cannot join that store's count. |
| [After a freeze, a tally could be given too little room under the cap](stores/frozen-tally-lacks-room.md) | Such a tally runs in the store's writer, and not in a shard. |
| [On a full disk with small blocks, `books` and a starting gateway die of SIGBUS](stores/full-disk-is-a-bus-error.md) | one system call for each 32 KiB of a store's index, and some unsafe code. |
| [A restarted gateway sold for another provider, from a new store](stores/gateway-becomes-another-provider.md) | Two providers of one ledger can no longer begin to take turns in one folder. |
| [If a count that began after a hub was retired moved to another store, a lost answer at that hub got no credit](stores/handover-at-a-retired-hub.md) | None is known. |
| [Five wrong answers followed a handover of the count to another store](stores/handover-of-the-count.md) | A member sends its whole tally again after each break in its connection to the holder. A member that was started from a store's backup is refused while that store holds the count. |
| [If a holder was killed within a minute of `forget-store`, `exit` said that nothing was unpaid](stores/holder-killed-unnamed.md) | Between `forget-store` and the naming of a new store, `exit`, `claim` and `statement` exit with 1 at a frozen hub, unless they are given the forgotten store. |
| [A holder that sold after `forget-store` and was stopped within a minute stayed unnamed](stores/holder-stops-unnamed.md) | A holder that stops with receipts in no root asks the ledger once, and waits up to 2 s for the answer. |
| [The holder's `exit` and `claim` reported success while a member's receipt was unpaid](stores/holder-vouches-for-its-members.md) | A holder that was stopped before a freeze cannot hear its members, so those commands exit with 1 on its store until they have reported to it. |
| [An interrupted `accept` took the payment, printed nothing, and refused the repeat](stores/interrupted-accept.md) | `accept` takes up to 3 s to obey a signal. With `--request` it reads all the attempts that its store remembers. |
| [After an interrupted migration, neither the file nor the database could be the store](stores/interrupted-migration-strands-the-store.md) | The file that stays behind can no longer be read by `sales`, as is true of other old copies. |
| [The default cap refused a steady provider's payers with a code that tells agents to stop](stores/k9-cap-says-stop.md) | None. Payments above the cap still wait for the next root. |
| [The fees that were kept could present at most 3,200 pairs](stores/kept-fees-present-few-pairs.md) | The hot key needs one fee for each pair with an unrooted receipt. Without that, new pairs wait. |
| [A validator that started on a kept store with another key erased every hub that had paid out](stores/kept-store-erased.md) | A validator that was replaced while it was down keeps that hub's objects until its operator deletes them. |
| [The repeat of a killed `accept` hid a sum that was owed](stores/killed-accept-hides-a-sum.md) | None. |
| [A killed `accept` with no `--request` refused its repeat](stores/killed-accept-refuses-its-repeat.md) | With no `--request`, `accept` syncs its store twice more, and leaves a small record for a day. A refusal reads all the attempts that the store remembers. |
| [A provider's own watcher froze a sound hub while it had no proofs, and so lost its receipts](stores/l2-freeze-without-proofs.md) | A dead hub is frozen by its providers only once one of its validators answers. |
| [If its store failed after the hub's receipt, `accept` reported a failure, and the payer was charged](stores/l5-store-fails-after-the-receipt.md) | `accept` writes one more small row for each payment, which is kept for at least a day. |
| [A step that was open during `forget-store` was counted twice, so a later lost answer got no credit](stores/l6-counted-twice.md) | The store's format and the messages between instances changed. |
| [The cure for one member's lost folder dropped the lost answers of every sound instance](stores/l7-lost-member-folder.md) | If the lost store had served a voucher and not yet reported it, an undecided replay of that voucher can get credit. The store's format and the messages between instances changed. |
| [`accept` piped into `verify` exited with 0 for a replay that `accept` had refused](stores/l14-verify-a-replay.md) | None. |
| [With no fault, a large provider at a new hub waited over 10 s at its default cap](stores/large-provider-waits-at-its-first-cap.md) | While a large provider's takings are new, or for a minute or two after its hub's leader has restarted, the hub seals more often, and pays each root's fee. The deciding thread updates one more row for each receipt. |
| [While one of three instances had no store, some calls took over 10 s](stores/long-pauses-after-one-instances-outage.md) | When the whole store goes down, each call sends two or three more requests in its first seconds. |
| [A lost answer hid a stopped member's receipt, and the holder's `exit` said that nothing was unpaid](stores/lost-answer-hides-a-members-receipt.md) | At a frozen hub, the holder fetches a proof for each pair of a member that has open receipts. If a member was killed between a report and its next tally, those sales count as not reported there. |
| [A step whose answer was lost could hide a root that left another receipt out](stores/lost-answer-hides-a-short-root.md) | A store keeps one more receipt for each pair, about 500 bytes, which each compaction rewrites. Compaction also rebuilds every receipt in the log; that was not measured. An instance fetches a proof for each pair that has paid since its last comparison: when a sum is short, before it answers in a round of recovery, and during a frozen hub's window, where the holder does so for its members' pairs too. While a member is away without having left, or was stopped with open attempts, the others compare with each root. The store's format is 9. |
| [A lost answer gets no credit for as long as a member has an open attempt for another payer's replay](stores/lost-answer-waits-for-a-replay.md) | Several instances need PostgreSQL, and none sells while it is down. |
| [An adopted store sold on although it had failed to make its earlier copies old](stores/lost-errors-of-the-stores.md) | One more sync at an adopted store's first payment. |
| [A repair could not always tell whose lost credit it was](stores/lost-rows-of-bare-payers.md) | A gateway's first start on a database reads all its signers, sales and calls once. If a payer's row, its calls and a sale are all lost, that sale becomes credit. |
| [If several answers for one pair are lost, `accept` cannot always tell how their sum divides](stores/lost-steps-divided-wrongly.md) | `accept` and `Keeper::submit` wait for the disk once more, before they send a voucher. Their callers must handle the outcome `undivided`. |
| [A validator that could not read its store at its start never read it again, so a frozen hub paid nobody](stores/m6-store-unreadable-at-the-start.md) | None. |
| [A gateway whose whole machine was restored to a recent snapshot served from old books](stores/machine-restored-with-its-store.md) | That of [the marks](../../decisions/marks.md) |
| [A new hot key, a freeze or `accept` left an old copy without a mark against it](stores/marks-go-missing.md) | `accept` waits for a round trip to a witness, and 2 s at most. A store that sells keeps three witnesses busy even if its own hubs have fewer |
| [Marks went where no start read them, and one could condemn a sound database](stores/marks-that-nobody-reads.md) | A start waits the whole 2 s for a silent witness, unless it is its hub's only one and another has marks. |
| [A member never joined a new count at a hub that it had retired, so its lost answer was never decided](stores/member-at-a-retired-hub.md) | None. |
| [Far below the cap, a member left one of two parallel payments pending](stores/member-at-the-cap-with-room.md) | A payment may ask the holder more than once. |
| [A member and its backup, both running, each sold the whole cap](stores/member-beside-its-backup.md) | A member whose backup has made a sale gets no more allowance, even while it runs. If the backup's clock is behind that of an earlier restore, it is refused, and must be restored again once the clock is right. |
| [While the holder was away, a member never proved a short root](stores/member-proves-no-short-root.md) | Without word from the holder, a member fetches a proof for each open receipt under each root. |
| [A member whose holder was dead said that it was ready, although nobody could pay it](stores/member-ready-without-its-holder.md) | While the holder is away, a member looks up its idle hubs each second too. |
| [A holder vouched for a member that had reported after a freeze, and that then took one more receipt](stores/member-sells-after-its-last-report.md) | At a frozen hub, a member needs its holder to take a receipt that was under way. The allowance that a restored member forfeited counts as not reported until three hours after `forget-store`. The store's format is 5, and the version between instances is 3. |
| [If a member is stopped while its holder is away, lost answers stay undecided until that member is back](stores/member-stopped-after-its-holder.md) | Several instances need PostgreSQL, and none sells while it is down. |
| [A member refused payments for 18 s after its holder was back, if no validator answered](stores/member-waits-for-silent-validators.md) | None. |
| [A member that was restored from a backup was counted twice, so later lost answers got no credit](stores/members-backup-counted-twice.md) | None. |
| [A backup from before a member became the holder started as the named store](stores/members-backup-is-the-named-store.md) | None. |
| [A member's backup spent its allowance a second time, and a trial of it locked out the sound store](stores/members-backup-spends-again.md) | The store's format is 4. The allowance that a restored member had in hand stays reserved until `forget-store`, even if it was never spent. |
| [A member's loss was reported as nothing once the hub had paid out](stores/members-loss-hidden-after-the-payout.md) | Those commands need a validator while a store has open receipts at a hub that has paid out. |
| [A store with a route beyond ASCII could not move into a LATIN1 database](stores/migration-ignores-the-encoding.md) | none |
| [A named call that once failed could be paid twice](stores/named-call-forgets-its-failure.md) | The row of a failure that was tried again is kept for 45 minutes, not ten. A payer can have any of its ended calls kept so, but not their answers. |
| [After thousands of refused calls, a named call's retry was charged again](stores/named-call-takes-a-random-id.md) | A key that is over ten minutes old costs up to 31 more requests, and not seven. A named call fails uncharged while the provider takes none of its ids, which lasts up to a minute if it came while all 4,096 places were taken. |
| [A mistaken `count_address` on the named store wiped its count](stores/named-store-joins-a-count.md) | A member looks the provider up on the ledger when it starts. |
| [A new count forgot a stopped member's open receipts, and `exit` said that nothing was unpaid](stores/new-count-forgets-a-members-receipts.md) | The store's format changed. If that member's store is lost, the holder's `exit`, `claim` and `statement` go on reporting the loss at that hub. |
| [`books` lost the fees around a new hot key, and said nothing](stores/new-hot-key-hides-fees.md) | None. |
| [An instance that started during an outage of PostgreSQL closed the other instances' calls](stores/new-instance-closes-live-calls.md) | If every instance is replaced at once, the dead ones' calls stay open for the first six seconds of the new ones. |
| [A new hot key changed the verdicts of `accept --request`](stores/new-key-forgets-requests.md) | One more sync for each run with `--request`. |
| [No instance presents while its database takes no commits](stores/no-presenting-without-the-standby.md) | One more connection for each instance. During such an outage instances take no turns, so several may pay for one presentation. |
| [After an outage, an instance sold nothing until a backup had ended](stores/no-sales-during-a-backup.md) | The database's user must keep the right to create a table in its schema. |
| [`forget-store` waited up to an hour for a hub that the provider had never used](stores/o8-forget-store-waits.md) | At a hub whose root takes over a minute, the new count may start too low, as it does at a hub that is down. |
| [A restored backup gave credit for payments that had bought their work](stores/o12-backup-gives-credit.md) | A payment that was undecided at the backup, and that the store never went on to decide, gets nothing. |
| [After a reboot, a gateway that was started on an old copy of its folder served from old books](stores/old-copy-after-a-reboot.md) | One more write after each of the store's syncs, and two small files in `/var/tmp` for each store. Those of deleted folders are removed only to make room, beyond 1,024 files. |
| [`exit` refused a member's files once its backup had sold, and their receipts were lost](stores/old-copy-cannot-exit.md) | None. |
| [An old copy of a holder's folder passed if only its members had sold since](stores/old-copy-of-a-holder.md) | Each grant, saved tally and round of recovery adds an empty record to the holder's log. |
| [On another machine, a gateway that was started on an old copy of its folder served from old books](stores/old-copy-on-another-machine.md) | A store that moves to another machine, or to a container without the host's `/var/tmp`, waits for `adopt-store`. Each commit syncs one more file, beside the mark. A provider that sells pays a fee every ten minutes. The ledger has a new action, so the protocol's version is 6, and the folders' format 12. |
| [After `forget-store`, a member's older backup cost a later lost answer its credit](stores/older-backup-in-a-new-count.md) | None. |
| [A database's own certificate passed for any name, and for ever](stores/own-certificate-is-not-checked.md) | a URL whose host is not in that certificate now needs `sslmode=verify-ca`, and an expired certificate must be renewed |
| [A gateway that was started on an old copy of its folder served from old books, with no warning](stores/p8-old-copy-of-a-folder.md) | One write to memory after each sync, and two small files in `/dev/shm` for each store. |
| [A changed password file was never read again](stores/password-file-is-read-once.md) | Each new connection to PostgreSQL reads the password file. |
| [A typing mistake in gate.toml printed the database's password](stores/password-in-an-error.md) | An error names a wrong value's place, and no longer shows it. |
| [A paused `accept` or watcher can stop a gateway that shares its file](stores/paused-accept-stops-a-gateway.md) | Neither command runs on a file that a gateway sells from. A provider that also takes bare vouchers registers twice. |
| [Second payments that met the cap together lost their answers, and their first payments were kept](stores/payments-meet-the-cap-together.md) | The provider earns nothing for a call whose payment stayed pending, unless some text was released. |
| [Behind a pooler, a silent connection to a sound database held calls for 15 s](stores/pooler-hides-a-silent-connection.md) | Each connection holds one advisory lock. Only the probe of a statement that has taken 2 s reads `pg_locks`. |
| [A promotion went unnoticed for as long as the silent primary was waited for](stores/promotion-waits-for-the-silent-primary.md) | While one server is silent, each search connects to the others four times a second. |
| [A retired hub paged providers, and a database that was down paged nobody](stores/providers-alerts-miss-and-misfire.md) | none |
| [After one flipped bit, a read returned a signed receipt for a false total](stores/read-of-a-damaged-row.md) | Each pair and each account takes 8 more bytes of memory, which is 400 MB for 50 million pairs; an accepted voucher computes four short checksums, and the effect on speed was not measured; a replica that finds a damaged row exits. |
| [`sales` turned a backup into a store, so its second restore was not noticed](stores/reading-restores-a-backup.md) | A command that reads a backup first copies it to the temporary folder. |
| [`Keeper::recover` never returned if its store had been replaced](stores/recovery-at-a-replaced-store-never-ends.md) | None. |
| [After 4,096 refused calls, a funded payer's parallel calls expired](stores/refused-calls-lock-a-payer-out.md) | After 2,048 refused calls within ten minutes, a signer's unused ids expire sooner than before. Wallets then take a new id, at no charge. |
| [If a member's backup takes a new name and then joins its old holder, a lost answer can get no credit](stores/renamed-backup-counts-twice.md) | Several instances need PostgreSQL, and none sells while it is down. |
| [`repair-store` gave a signer whatever credit the damage spelled](stores/repair-believes-a-damaged-column.md) | None. |
| [`repair-store` gave a payer's credit to a key that nobody has](stores/repair-believes-a-damaged-key.md) | Each damaged row of a signer costs a scan of all keys. |
| [`repair-store` put all damaged rows of the books under one hub and one kind](stores/repair-falsifies-the-books.md) | None. |
| [After `repair-store`, a signer's credit was not refunded](stores/repair-forgets-refunds.md) | If a signer's row is damaged, the repair asks the ledger and a hub about each account that is in no sound row. |
| [`repair-store` turned a backup's spent credit into cash](stores/repair-frees-a-backups-credit.md) | In a store that was ever restored, a repaired signer's credit needs `refunds --release`. |
| [A repair gave one payer's credit to another, and made credit of lost sales](stores/repair-guesses-whose-credit.md) | Where nothing proves a payer's credit, [it gets none](lost-rows-of-bare-payers.md). Some of the earlier guesses were right. |
| [A refund was lost if its signer's row was damaged before it was sent](stores/repair-loses-an-unsent-refund.md) | In that case `repair-store` first waits for 300 blocks, which is ten minutes. |
| [`repair-store` never ended the damage of a commit's number, and inflated the takings](stores/repair-never-ends.md) | If an instance has run on the damage, the count at that hub starts again. |
| [After `migrate-store --to`, a repaired signer's credit was not refunded](stores/repair-takes-a-migration-for-a-restore.md) | none |
| [A repair gave a damaged row's credit to a payer whose row was sound](stores/repair-takes-a-sound-row-for-lost.md) | If such a payer did lose a row, and came back before that was noticed, its credit is booked as `unknown`. |
| [A receipt that was repeated after its root stayed open, so a test failed now and then](stores/repeated-receipt-stays-open.md) | None. |
| [After `forget-store`, a member's replaced files could sell again](stores/replaced-member-returns.md) | The store's format changed. |
| [While the ledger was away, a store that it no longer named could start and sell](stores/replaced-store-starts-without-the-ledger.md) | No gateway and no `accept` starts while the ledger is away. |
| [After a member was restored from a backup, a replay of a later step took another payer's credit](stores/replay-of-a-lost-stores-step.md) | A member that sells replays its log once a second, or less often so as to read at most 1 MiB a second, and the holder saves the result. The store's format and the messages between instances changed. |
| [If a store is lost, a replay of a bare voucher that only it knew of can be recovered](stores/replay-of-a-step-that-the-holder-never-saw.md) | In a store that follows another, each pair's first bare voucher waits for a query, a tally and a sync. |
| [`accept --attempt` paid a replay out of another step whose answer was lost](stores/replay-paid-out-of-another-step.md) | Before it recovers a payment, `accept` reads all the steps that its store remembers. |
| [A restore in the middle of an upgrade could repeat a refund](stores/restore-beside-an-old-instance.md) | A database that this release has restored has format 2, which 0.2.0 refuses. `forget-store` connects to the database that it is given, and so can wait for one that is down. |
| [A restored database sold work for credit that was already spent, and ran a used order again](stores/restored-credit-is-spent-again.md) | That of [the marks](../../decisions/marks.md). After a restore or a lost store, an order that is dated before the old store's latest is refused as expired, and a wallet sends it again. `books` refuses a database whose synchronous standby is away. |
| [A database that was restored by the documented steps refunded twice, and served a used header](stores/restored-database-refunds-twice.md) | After `forget-store`, a sound database whose server has restarted needs `adopt-store`, or it counts as a backup. |
| [After `forget-store`, `exit` said that nothing was unpaid while another store had a receipt](stores/sales-that-a-new-count-never-hears-of.md) | A holder stops selling after an hour without the ledger, and a member after an hour without its holder. If a hub's frozen root is older than three hours after a change of store, `exit` exits with 1 there, and so do `claim` and `statement` during its window. A lost member's allowance counts as not reported at such a hub for good. The store's format changed. |
| [The watcher spent the whole hot key on settling, and then could not present at another hub](stores/settling-empties-the-hot-key.md) | With 50 fees or fewer on the hot key, reserved receipts wait until it is given more, or until their payers take their refunds. |
| [A racing recovery, or an instance that stalled during a naming, passed the shared cap](stores/shared-cap-passed.md) | A naming writes each hub's record twice more, and a process reads each once more when it starts. |
| [A short root made a new count forget a former member's receipt](stores/short-root-ends-a-former-member.md) | A count keeps the last report of a former member that had unchecked receipts, and fetches the proofs of its pairs at a frozen hub. |
| [After `forget-store`, a member dropped a receipt that a root had left out](stores/short-root-hidden-from-a-member.md) | An instance that joins a count with unchecked receipts fetches their proofs once. The store's format changed. |
| [A silent connection to a sound database held calls for 15 s](stores/silent-connection-holds-a-call.md) | On a link that needs over a second for a statement or its rows, the statement may be sent twice. |
| [While one hub was silent, every `accept` at the others took 4 s](stores/silent-hub-delays-every-accept.md) | A replica is asked for marks whenever its relay takes over 250 ms. A silent hub still costs each start 2.25 s. |
| [A slow disk at the holder of a count made its members refuse payments as over the cap](stores/slow-holder.md) | A member notices a holder that has stalled after 20 s, and not 3. A payment beyond its allowance waits that long. |
| [After a lagging standby was refused, instances refused the sound primary too](stores/sound-primary-is-refused-after-a-lagging-standby.md) | none |
| [A gateway refuses its newest store in a new container](stores/sound-store-is-refused.md) | A copy of the folder that is started elsewhere, beside its running gateway, is no longer refused. The first of the two to sell stops the other. |
| [An instance that started beside a full database exited](stores/start-beside-a-full-database.md) | An instance waits for a server with a lasting internal error too, and logs why. |
| [After another store had held the count, a payment whose answer was lost was decided wrongly](stores/swapped-roles-cost-a-lost-answer.md) | After a change of holder, a payment that was open and would get less than its pair shows stays undecided until the previous holder's store joins, or for an hour. If that store never joins, the payment then gets no credit, even where the new holder's own earlier count would have given it. A member's report has one more field, in version 5 between instances and the store's format 9. |
| [After the count had moved, a replay took another payer's credit while a member had yet to join](stores/tallies-not-handed-over.md) | The tallies go in the new message of version 6 between instances. A store also records its former names, in format 10. |
| [A pair's tally can count another store's takings as untaken](stores/tally-counts-another-stores-takings.md) | That of [the baseline](replay-of-a-step-that-the-holder-never-saw.md). |
| [A trial of a member's backup gave one payer's credit to a replay](stores/trial-of-a-members-backup.md) | If a member was killed and its backup is started, lost answers wait until that backup has had a payment, or until `forget-store`. |
| [A trial of a member's backup destroyed that member's list of unsent answers](stores/trial-takes-the-unsent-list.md) | None. |
| [After `forget-store` was run twice, a payment whose answer was lost got no credit](stores/two-forget-stores.md) | None. |
| [If a member was killed before it heard a decision, and the count then moved, that payment got no credit](stores/unheard-decision-lost-in-a-swap.md) | A former holder sends its decisions and its saved tallies before it joins the next count, in a new message of version 6 between instances. |
| [`accept --attempt` with no price reported 30 for a step of 10, and refused the next step](stores/unpriced-step-takes-a-later-one.md) | None. |
| [A PostgreSQL server with a certificate of X.509 version 1 could not be used with TLS](stores/version-1-certificate-is-refused.md) | None. |
| [`forget-store` and `accept` took a long epoch for a hub that posts no roots](stores/waits-ignore-the-epoch.md) | They may wait for up to two epochs longer, and never for more than the lease. |
| [After `replace-key`, a running watcher went on claiming, and lost its receipts at a freeze](stores/watcher-after-replace-key.md) | A watcher makes one more lookup on the ledger every 10 s. A gateway whose key is replaced stops. |
| [An old copy of a provider's store passed for current if its restore took over ten minutes](stores/witness-removed-in-a-slow-restore.md) | Up to 1,024 files of deleted folders stay in `/dev/shm`, which is about 4 MiB. |
| [A sale whose sums and checksum were zeroed counted as sound](stores/zeroed-sale-passes-its-checksum.md) | If a period has a row of zeros, as after a day's only call was cancelled, `sales` adds up all the books. |
| [The check of the cap counted a whole receipt of which only a part was taken](tests/check-counts-a-whole-receipt.md) | None in the system. The check now reads one table of the store, four times a second. |
| [The check of the promises overlooked the room from a step that was in a root before it was taken](tests/check-overlooks-a-step-taken-late.md) | None in the system. The check now subtracts such a step exactly, by its receipt. |
| [The check of the promises took "outcome unknown" for a refusal](tests/checker-takes-pending-for-refused.md) | None. |
| [Both middleware examples did their priced work for `HEAD`, unpaid](tests/g27-head-in-the-examples.md) | None. |
| [The tests could read a garbled address of the model server](tests/model-servers-address-garbled.md) | None. |
| [A scenario went on before the process that it had paused was still](tests/pause-returned-before-its-process-stopped.md) | None. |
| [The check of the promises reported three sound runs as broken](tests/promise-check-misreads-three-cases.md) | None. |
| [The proxies of the check of the promises split every group at once when a long cut ended](tests/proxies-of-the-check-split-every-group.md) | None in the system. The check runs 18 small processes in place of one. |
| [A running call's payment was turned away at the bound on undecided payments](tests/running-call-has-no-spare-place.md) | 256 of the 16,384 places that a hub keeps for accounts' first payments can go to calls under way. |
| [Three scenarios could kill `accept` before it had sent its voucher](tests/scenario-kills-accept-too-early.md) | None. |
| [On a slow machine, the simulation took sound seeds for endless loops](tests/simulation-timed-in-real-time.md) | None. |
| [A payer could make its provider resend an early voucher hundreds of times](tests/slow-gap-is-resent-too-often.md) | A chain of priced vouchers that crosses instances took up to 14% longer, in a model of the lobby alone. |
| [A stop dropped a running call whose connection was lost](tests/stop-drops-a-running-call.md) | None. |
| [Two tests left without a receipt, which failed the audit of payouts](tests/test-drops-a-receipt.md) | None. |
| [A test of early vouchers failed in one run of twelve, because it left out the link's backoff](tests/test-ignores-the-links-backoff.md) | None in the system. |
| [A test made one payment wait through two outages of a whole hub](tests/test-runs-two-outages-together.md) | None. |
| [A test that counts a relay's connections stalled its own proxy](tests/test-stalls-its-own-proxy.md) | None. |
| [Tests of replication that ran in two processes could take each other's ports](tests/tests-of-groups-share-ports.md) | None. |
| [Tests that remove a node's witness could fail on the witnesses of other tests](tests/tests-read-other-tests-witnesses.md) | None. |
| [The check of the promises demanded that a hub know of a deposit that it had not been able to read](tests/unconfirmed-deposit-counted-by-the-check.md) | None in the system. After a fault that kept a hub from the ledger, the check allows it up to 10 s to read a deposit that it has not confirmed. |
| [A witness that could not be reached for a moment was removed first](tests/unreachable-witness-removed.md) | None. |
| [`hub set-addresses` and `validator register` accepted `0.0.0.0`, `*` and mistyped hosts](validators/address-that-is-no-host.md) | A fleet file can no longer give `0.0.0.0` as an address that is dialled, which worked on one machine. Its `listen` setting is for that. Short forms of IPv4 addresses, such as `127.1`, are refused too. |
| [`hub set-addresses` and `validator register` put an address without a port on the ledger](validators/address-without-a-port.md) | None. |
| [On a starved machine, the test of a validator that spends another's time failed with a voucher that timed out](validators/attacker-starves-the-tests-client.md) | None. Only the test changed. |
| [A read-only validator could not serve a copy that was mounted read-only](validators/copy-on-a-read-only-mount.md) | None. |
| [A receipt that a lost answer hid was not paid if no validator answered during the whole window](validators/covered-receipt-not-presented.md) | If no validator answers the watcher or `exit` for 15 s in the last six hours of a window, it reserves a receipt for each pair that has paid since the last comparison. The cap does not bound their number. Reserving costs fees, and each pair then costs one more to settle, and holds up its payer's refund until a validator is back. |
| [A rebooted hub waited for the ledger although it reached all its validators](validators/crashed-validators-hold-a-hub.md) | validators that have truly lost a signed root can agree to a hub that has lost it too, as the ledger already could. |
| [A provider's `claim` and `statement` fail at a hub whose leaves were deleted](validators/deleted-leaves-fail-a-paid-providers-claim.md) | At such a hub, other earnings can hide a loss that nothing could recover any more. |
| [Leaves that an earlier release had deleted kept every validator unready](validators/deleted-leaves-keep-validators-unready.md) | None. |
| [A read-only validator with nothing in its store said that it was ready](validators/empty-copy-is-ready.md) | None. |
| [If somebody else froze a hub and none of its validators answered for the whole window, a provider lost the receipts that were in no root](validators/frozen-without-validators.md) | The ledger has two more actions and two more tables. A reserved pair's proof becomes public, and its payer's refund needs a validator and one more fee. |
| [Validators call an honest root false after the limit on pairs is raised](validators/honest-root-called-false.md) | A root that is over the limit costs a validator one more read of the ledger. |
| [An incoming validator stayed unready if a freeze cancelled its replacement while it was behind](validators/incoming-validator-after-a-freeze.md) | None. |
| [After a cut, a hub withheld the refill that its validators were waiting for](validators/k5-withheld-refill.md) | None. |
| [If a gateway was away until its hub had paid out, one payer could take another's credit](validators/l8-away-until-paid-out.md) | Validators never free the memory and the storage of a retired hub's last leaves. Recovery at a hub that has paid out waits for a validator. |
| [A compaction that did not fit took all of a validator's free room, and two such validators stopped roots](validators/l9-compaction-without-room.md) | A compaction that fails is put off for up to ten minutes, and only the log tells of it. |
| [A restored hub served before its starting validators could object](validators/ledger-outruns-the-validators.md) | a rebooted hub waits up to 20 s if two of its four validators run but cannot read the ledger. |
| [URLs that psql takes were refused](validators/libpq-url-is-refused.md) | None |
| [Two lying validators hold back a rebooted hub](validators/lying-validators-hold-a-hub.md) | that of [anchors](../../decisions/anchors-of-groups.md). A group with no running majority needs a quorum of validators to start. |
| [One validator of four, or another hub's key, stopped a hub's roots](validators/m1-one-validator-stops-roots.md) | A buffer that changes by 16 KiB updates two more maps. The effect on speed has not been measured. |
| [A payer could not leave during the notice for replacing a validator, and its deposit was stolen](validators/m5-notice-too-short.md) | Replacing a validator takes two days in place of one, which changes a rule of the ledger. |
| [A provider's `exit` failed at a hub that had paid it everything, and the hub's leaves went three days early](validators/m8-exit-at-an-empty-hub.md) | `HubInfo` has one more field, and validators keep an empty hub's leaves until its window has closed. |
| [A stream of new connections could keep all waiting ones from their turns, so one validator stopped a hub's roots](validators/new-connections-overtake-the-woken.md) | A class may spend up to twice its credit in one round, and repays that in the next. The effect on speed has not been measured. |
| [`fleet add-hub` seated stolen validator keys in place of the honest ones](validators/o1-stolen-validators-seated.md) | The fleet file must name every validator by its `key` before a hub is added. |
| [A validator that no hub could reach said that it was ready, so a rolling change stopped roots](validators/o11-unreachable-validator-is-ready.md) | None. |
| [A replaced validator kept its open connections to the ledger's admitted port](validators/replaced-validator-keeps-its-connection.md) | Each admitted connection looks through the hubs once a block. An honest validator that was replaced, and misses the second in which it can read the further root, keeps its leaves until its operator deletes them. |
| [A used payment header could read its pair for good](validators/used-header-reads-its-pair.md) | `meterline_replay` and `meterline_expired` no longer say where the pair stands, and an inquiry needs a fresh id. |
| [A validator that moved away and back did not count as faulty](validators/validator-moves-back.md) | a validator [counts as faulty after an orderly restart](restarted-validator-counts-as-faulty.md) again, as in 0.2.0. |
| [Validators that restarted behind a lagging mirror overlooked their own leaves](validators/validator-overlooks-its-own-leaves.md) | none. |
| [`hub freeze` advised stopping validators that providers still need, and `status` left them out](validators/validators-of-a-paid-out-hub-hidden.md) | None. |
| [At the proxy, a named call's 256th retry was charged again](wallets/256th-retry-is-a-new-call.md) | That key is refused for as long as the proxy remembers its call, which can be over an hour. |
| [A voucher that one call had given up on could use up the ceiling of the next](wallets/abandoned-voucher-uses-a-ceiling.md) | None. |
| [A wallet said that a payment was not taken, although an earlier try had left it pending](wallets/busy-after-pending.md) | None. |
| [A proxy with many named calls deleted its list of payments](wallets/busy-proxy-deletes-its-payments.md) | With a million named calls in its books, the folder can take 2.6 GiB. |
| [After a step of the store's clock, a wallet paid twice for a call whose answer was lost](wallets/call-in-doubt-takes-a-new-id.md) | A wallet whose clock is far off fails a call if its very first order is lost. |
| [A call inside a hung instance waited for the whole fault](wallets/call-inside-a-hung-instance.md) | At gateways that share a store, a silent request causes a probe every 2 s, and Python's blocking transport uses a thread for each order. The TypeScript SDK needs Node 20.3. |
| [A caller that gave up was held by its wallet](wallets/cancelled-stream-waits-for-its-payment.md) | `on_payment` can be told of a payment after such a call has returned. |
| [After a top-up, parallel calls of a wallet that had lived on credit failed as over its ceiling](wallets/ceiling-after-a-top-up.md) | None. |
| [A call within its ceiling failed as `over_ceiling` when its answer was due, and had paid for nothing](wallets/ceiling-after-the-first-payment.md) | A wallet's first call at a provider takes one more request if the call's highest possible cost is near or above a limit. |
| [A wallet that had used its five tries left an answer that it had paid for](wallets/challenge-at-the-last-try.md) | A site that keeps refusing challenges can hold a call for 60 s, as it already could by calling a payment early. |
| [If a proxy repeated the answer to a challenge, the call was charged in full and got no answer](wallets/challenge-repeated-by-a-proxy.md) | None. |
| [A wallet said `refused` of a top-up that was paid after its call had ended](wallets/closed-call-told-as-a-refused-payment.md) | None |
| [A wallet gave up on an answer after five rounds that had paid nothing](wallets/due-again-five-times.md) | A site that keeps saying that an answer is due can hold the call for 60 s longer. It gets no more money by that. |
| [A site that called each `due` short could take up to the ceiling](wallets/due-again-without-limit.md) | None. |
| [A call paid for nothing when the wallet's other calls took the totals of its `due` payment](wallets/due-fails-among-other-calls.md) | A site that keeps calling a due payment early can hold the call for 60 s, and not for five tries. It gets no more money by that. |
| [A `due` that a proxy repeated was charged in full, and its call got no answer](wallets/due-repeated-by-a-proxy.md) | None. Such a copy is now refused as `meterline_replay` and not as `meterline_superseded`, and does not go to the hub. |
| [In TypeScript, a `due` payment whose reply never came was sent again only when its answer was gone](wallets/due-without-a-timeout.md) | None. |
| [A hostile site could get a quarter more from parallel calls than the sum of their ceilings](wallets/exchange-passes-the-ceilings.md) | None. |
| [A large upload never learned its price, so it could not be paid for](wallets/g5-large-upload.md) | A connection that the server closes keeps its place until its peer closes too, or is silent for 2 s, and for at most 60 s. It can be evicted meanwhile. |
| [A hostile site could take any amount from two wallets that shared an account](wallets/g10-two-wallets.md) | After a restart, a wallet's first guess at each provider now counts towards its budgets and its ceiling, unless it is given the new option `exclusive`. |
| [After an agent's restart, a dear call that began beside a cheap one guessed, and then paid for no answer](wallets/guess-behind-a-cheap-call.md) | One inquiry for each dear call that begins before the wallet has learned its total at that provider. |
| [While a load balancer keeps sending a wallet's calls to a hung instance, its calls at the healthy one take up to 30 s](wallets/hung-instance-behind-one-origin.md) | Several instances need PostgreSQL, and none sells while it is down. |
| [A hub's outage of over 4 s made a restarted wallet's first dear call fail as `over_ceiling`](wallets/inquiry-in-a-failover.md) | None. |
| [A key from a clock that was ahead named no call](wallets/key-from-the-future-names-no-call.md) | A call whose key is over a minute ahead of the provider's clock fails until it no longer is. |
| [A call under way when the proxy was killed was charged again at its retry](wallets/killed-proxy-pays-again.md) | Format 3 of the proxy's folder. Each request with a key is hashed, and each answer waits for one write to the log, with no sync. |
| [A voucher that landed after its wallet had taken it for lost used up another call's ceiling](wallets/late-voucher-uses-up-a-ceiling.md) | In one of 40,000 random histories a hostile site got more than before, within the sum of the calls' ceilings. |
| [Streams that were aborted or left unread used up a wallet's budget](wallets/left-streams-use-up-the-budget.md) | A call beside an unread stream asks before it pays, which is one more request. |
| [An unfinished handshake held more memory than the documents said](wallets/long-hello.md) | A node closes a caller that sends more than 8 KiB in its TLS handshake. |
| [A wallet's first `GET` failed if its gateway was being replaced](wallets/lost-read-is-not-repeated.md) | At an origin where the wallet may pay, a free route's own 502, 503 or 504 to a `GET` or `HEAD` comes after five tries and 2.5 s. |
| [One malformed field in a settlement hid a charge from the proxy](wallets/malformed-field-hides-a-charge.md) | None. |
| [A wallet called a payment unknown although its receipt came](wallets/mcp-receipt-is-told-as-unknown.md) | The wallet searches such a result as it passes. |
| [Behind a middleware, both wallets said `refused` of a voucher that was charged](wallets/middleware-error-taken-for-a-refusal.md) | A failure with a code that the binding does not have is tried five times before the call fails. |
| [A wallet could not follow a finished move while the old hub was down](wallets/moved-wallet-waits-for-its-old-hub.md) | While a hub cannot be reached, a gateway asks the ledger about each of its paying accounts every 2 s. So it does for any order that gets `meterline_busy` for want of a hub. |
| [A call with an `Idempotency-Key` could be made twice, or never again](wallets/named-call-is-made-twice.md) | A key that is over ten minutes old costs up to seven more requests. At the proxy, two requests with one key take turns, and a busy one holds up to a million calls. |
| [A named call's orders could all be refused as replays](wallets/named-calls-orders-are-replays.md) | None. |
| [One lost reply ended a stream that was within its ceiling, and it was charged in full](wallets/need-paid-twice.md) | A call's payments are decided one at a time. |
| [After a lost reply, a wallet whose limit the call had reached exactly could not fetch the answer that it had paid for](wallets/no-unit-left-to-fetch-an-answer.md) | None. The fetch used to take a step of 1, and now takes no money. |
| [Behind a reverse proxy, Node took a broken stream from the proxy for a whole one](wallets/node-misses-a-break-in-a-stream.md) | One more copy and a checksum for each such answer to Node. |
| [Node could miss a kill of the proxy during a stream](wallets/node-misses-the-proxys-death.md) | Such an answer states a false length. A reverse proxy that sends `Connection: close` must pass it on unbuffered, as nginx does when it is told to. |
| [A named call with an old key failed if one order was lost](wallets/old-key-fails-after-a-lost-order.md) | None. |
| [At the proxy, a stream waited a minute for another key's budget](wallets/one-keys-budget-stalls-another.md) | Streams that wait for the same key's budget start in any order. |
| [If two wallets pay from one account at once, a call can reach its limits and pay for no answer](wallets/overtaken-vouchers-use-up-a-ceiling.md) | A call with no room under its ceiling takes one more request for each payment. |
| [Both wallets told their owner `refused` of a voucher that was charged](wallets/p3-refused-voucher-was-charged.md) | A true refusal of a voucher that had to be sent again is reported as unknown too. |
| [Paid prompts that the model server had not read were in no memory budget](wallets/paid-prompts-unbounded.md) | While 256 MiB of large prompts are unread, another gets 503 and its payment is credit. |
| [A wallet soon gave up on a call's later payment when a load balancer turned it away](wallets/payment-given-up-at-a-proxy.md) | A later payment that a proxy keeps refusing fails after a minute, and not at once. A request at the wrong instance costs its connection. |
| [Parallel payments could keep each other at the wrong instance until they failed](wallets/payments-in-step-at-a-balancer.md) | From its second repeat, a payment at the wrong instance pauses for a random time, whose limit grows by 10 ms each time. |
| [A restored or replaced machine renewed the proxy's budgets](wallets/proxy-budget-is-renewed-with-its-machine.md) | Proxies that share an account need different paths for new folders. Their vouchers are signed with `ed25519-dalek`. |
| [A restart made the proxy pay a provider that had sent a false bill](wallets/proxy-forgets-a-false-bill.md) | To pay that provider again takes `--forgive`. |
| [After a kill of the proxy, any other call dropped a named call's due answer](wallets/proxys-kill-drops-a-due-answer.md) | If a named call was lost with both the proxy and its gateway, and no retry comes, its charge becomes credit ten minutes later than before. |
| [Python gave up a lost answer after 5 s, so the caller's retry paid again](wallets/python-gives-up-a-lost-answer-early.md) | A call whose answer was lost can take a minute to fail, whatever its timeouts. |
| [After a broken connection, Python ignored the caller's timeout](wallets/python-polls-past-its-timeout.md) | A call that times out so may still be charged, like any other that times out. |
| [A redirect took the proxy's API key from some clients](wallets/redirect-takes-authorization.md) | Every client must follow a redirect to another origin by hand. |
| [A provider's redirect could take the proxy's API key to another origin](wallets/redirect-takes-the-api-key.md) | A client whose key is not in `Authorization` must follow such a redirect by hand. |
| [Redirects that credit paid for passed the ceiling on a call](wallets/redirects-on-credit-pass-the-ceiling.md) | None. |
| [A wallet reported a `due` as refused although it was charged, if a proxy had repeated it](wallets/repeated-due-called-refused.md) | A `due` that is a replay of another call's voucher is reported as unknown too. |
| [A wallet said `refused` of a stream's last payment, which a proxy had repeated and the hub had charged](wallets/repeated-need-called-refused.md) | A stream's payment that is superseded is now reported as `unknown` even if it was never charged. So [the fix for late vouchers](late-voucher-uses-up-a-ceiling.md) does not apply to it. |
| [A program that restarted could not fetch the answer that it had paid for](wallets/restarted-wallet-pays-again.md) | None. The program must name its call. |
| [After a lost reply, a wallet signed a whole `due` again, and could pass its ceiling with the answer paid for](wallets/retry-signs-the-due-again.md) | One more request if the lost payment turns out not to have been made. |
| [A lying provider got twice the proxy's `--per-call` from each retry](wallets/retry-signs-two-ceilings.md) | If an honest provider ends a call just after its retry has paid, that retry fails, and the next one makes a new call. |
| [No SDK's budget could outlast a restart](wallets/sdk-budget-is-renewed.md) | With `budget_file`, a sync and about 45 bytes for each payment. |
| [A step that came up short counted towards another call's ceiling](wallets/short-step-counts-for-another-call.md) | None. |
| [A call that cost just its ceiling paid for no answer after a short step of 1](wallets/short-step-of-one.md) | That one unit is not credit for other calls until its call has paid again, or for `payment_timeout_s`. |
| [A call within its ceiling failed as `over_ceiling` after a first payment that came up short](wallets/short-step-passes-the-ceiling.md) | If its calls could pass the ceiling, a wallet leaves up to one more first payment as credit at each origin. |
| [After one lost voucher, a wallet with thousands of calls took quadratic time to sign them again](wallets/signing-again-is-quadratic.md) | None. |
| [A site could steer a wallet to any account of its key](wallets/site-steers-a-wallet.md) | A wallet whose key does not own its account follows a move only if it is given the owner's public key. A refusal of a moved account is up to 1 KB longer. |
| [Sixteen small uploads of unknown length stalled the proxy](wallets/small-uploads-stall-the-proxy.md) | None. |
| [A provider's stall made wallets on one account pay for each other's calls](wallets/stall-loses-a-calls-place.md) | For half a minute after a wallet has left the queue without a word, the next call that lacks funds waits 0.75 s for it, where it waited only within 2 s. |
| [A stopping proxy loses a polled tool's result](wallets/stopping-proxy-loses-a-polled-result.md) | A proxy whose client may yet resume a tool takes its whole ten seconds to stop. |
| [Beside another open call, a stream that fits its budget stalls](wallets/stream-near-its-budget-waits.md) | One more refused order for each other call that ends while the stream waits. |
| [A stream that would have ended within its ceiling was cut short, and charged](wallets/stream-within-its-ceiling-is-cut.md) | A `need` has one more field. A stream that does pass its limit is now cut at that limit, and so is charged for up to 120 tokens more, which it gets. |
| [Past the retry horizon, a wallet told its owner `refused` of a voucher that was charged](wallets/superseded-is-told-refused.md) | A settlement's `extra` has one more field, `inconclusive`, which older clients ignore. |
| [With two wallets on one account, a call gave up on its answer after five overtaken vouchers](wallets/two-wallets-outbid-a-due.md) | A hostile site can take up to the ceiling on a call from two wallets that share an account, and not only five times what is due. After a collision a wallet pauses for up to 1.25 s and makes one more request. After repeated replays it pays a few units too much, which are credit. |
| [A wallet forgot an unanswered call once 64 others had failed, and lost its price](wallets/unanswered-calls-forgotten.md) | A wallet keeps up to 16,384 ids for each origin, which is about 1 MB. |
| [If one wallet's vouchers land out of order, a call that is close to its ceiling can pay for no answer](wallets/vouchers-out-of-order-use-up-a-ceiling.md) | A call whose ceiling has no room for a wasted payment takes one more request for each payment. |
| [By default a wallet paid any site that asked](wallets/wallet-pays-any-origin.md) | A program that pays beyond loopback must give `origins`, or `origins="any"`. |
| [By default a wallet paid on any ledger that a site named](wallets/wallet-pays-on-any-ledger.md) | `origins="any"` needs a `network`, and one wallet no longer pays on two ledgers. |
| [The three wallets read some replies differently, and copied the gateway's deadlines](wallets/wallets-disagree.md) | About 20 more bytes in the head of each answer. |
| [Many wallets on one account made only a few calls a second](wallets/wallets-take-slow-turns.md) | A call near the front of the queue asks up to 50 times a second. |

<!-- tests/known/run --write ends -->
