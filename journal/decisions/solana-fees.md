# Fees on Solana: defaults, wasted fees, and a deployment that can be repeated

Only the chosen option of each was built. Dollars are worked out, with SOL at $100.

## Routine transactions

With the mock's intervals, 40,000 providers at 40 hubs would pay $15,360 a day for hourly claims of 16 transactions, and $5,760 for positions. A provider cannot tell a mirror from the mock.

| Option | Verdict |
|---|---|
| Advice in the documents | Every provider must read it |
| Claim only when the fees are a small part of what is due | It changes the mock too, and does nothing for busy providers or for positions |
| A new term or query | Terms are in the ledger's id and in stored data. A query needs negotiation with old ledgers |
| Scale the default intervals by `backlog` | Chosen. That term already says how slowly the ledger takes rows, and Solana needed a longer one: 1.25 million receipts take as many transactions |

That gives $880, and roots add $115. The price is that a position can be four hours old. `Policy::age` stays a `Duration`, with one value for "by the terms", since an `Option` would break programs that set it.

The priority fee is paid only after a transaction has failed to land, so it costs nothing on a quiet network. It is what the ledger's fee leaves, so a mirror does not lose by it. Whether it is enough under real congestion is unknown.

## Wasted fees

The mirror checked that a sender could pay for all its transactions in flight. But it forgot them when the sender hung up, and the sender could empty its balance, close a token account, or carry the transaction itself, after the simulation.
Each cost the mirror 5,000 lamports, without limit. The program cannot charge an empty balance, so the loss can only be bounded.

Each sender now has credit for 64 fees, and the mirror looks up the fate of every transaction that it has signed. In the test, a sender's 120 attempts waste 64 fees, and 120 without the limit. Three mirrors' credit is 960,000 lamports, and a new key's balance costs 1,023,120 in rent.
After that a key can waste 1.2 cents a day at each listener. Keys that the mirror pays for are within its budget of free accounts.

Two simpler counts were rejected, since both would shut out honest senders, hubs among them. Counting whatever earned no fee blames the sender for a node that drops. Counting every abort blames it for the mirror's own repeats under congestion.
What remains is that someone who sees a sender's transactions early, and outruns most of them, can use up its credit at that mirror.

## Repeating a deployment

A file of finished steps can disagree with the chain after a kill or a fork. Balances cannot show what was paid in either, since a holder could cash out and be funded again.
So the deployment replays the program's history and strikes off what it finds, after waiting until nothing that the killed run signed can still land. The same replay lets it go on past a stranger's transaction, which used to end it.
All keys follow from one seed, which is deleted at the end. Folders are written aside and moved in whole.
