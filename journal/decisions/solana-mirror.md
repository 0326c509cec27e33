# A mirror between the fleet and Solana

## The problem

Every node speaks one protocol to the ledger, and expects things that Solana does not give: a feed for each hub without gaps,
lookups in milliseconds, and an answer to each transaction that is final. An RPC node gives a list of signatures that may be late, short or out of order.
A gap in a feed is fatal to a hub, and a wrong "this was not executed" makes a client sign again and pay twice.

## Decisions

Only the chosen option of each was built. The others were reasoned through.

**A process that speaks the mock's protocol,** and not a second implementation of the `Ledger` trait. With the trait, every sender would need SOL and
Solana's signing, and every node its own replay for the feed. As it is, no line of a hub, validator, relay or gateway changed.
The mock's connection code is shared through a trait of four methods.

**Completeness comes from one counter.** The program numbers its instructions in its head, and returns the number. A block is whole when the head has no higher number,
or when the next number is in a later slot. The list of signatures is then only a hint, and its order within a slot does not matter.

- Reading every block needs no counter, but reads all of Solana's traffic, and cannot tell that a node has left a transaction out.
- A counter in each hub lets hubs run in parallel on the chain, but does not notice a hidden transfer, and gives no order across hubs.
- The price of one counter is that every transaction writes the head, so the ledger is limited to what one account may use in a block.

**Verdicts come only from the replay.** The carrier sends the same Meterline transaction until a finalized block has it, or has passed its expiry.
It never interprets an RPC error, so no timeout can mislead it, and it stores nothing, so no kill can.
Two of the mock's answers would have been wrong here, which reading the client showed:

- `CannotPayFee` after a send. The client would report a failure, and anyone who saw the bytes could still execute them once the sender had money.
- `Forgotten` after a send. The client turns that into `Expired` when it has no open copy, and signs again. The mirror closes the connection instead.

**A resend is the same bytes.** One blockhash is used for 10 s, and signatures are deterministic, so Solana drops the repeats without a fee.
That replaced a first plan with a task and a saved wrapping for each transaction. A transaction is carried only while its connection waits, so the listener's limits bound the memory.

**Clients halve what is `TooLarge`,** and there is no query for limits. The plan was such a query. But what fits depends on addresses as well as bytes, and the public protocol would have had to grow.
The rejection is immediate, free and final. Halving wastes some fees: 40 rows of which four fit take 16 transactions, and not 10.

**The rent budget counts actions, and not lamports.** Only two actions make an account without a registration fee for the carrier or a later sweep.
Measuring lamports would need a simulation of each transaction, and could hold up a presentation, which has a deadline.

## What the first version lacked

Both were found by reasoning, after the first tests had passed, and each now has a test.

- A mirror without SOL, or whose nodes drop sends, said `Waiting` for ever, so its clients never tried another. It now gives up after 45 s.
- A node that lagged but kept moving was never left, so a restarted mirror could serve old blocks beside a good node. All nodes are now asked for their slots every 2 s.

Nine checks were then switched off, one at a time, and the tests on the model failed for each: those two, the gap, the bound by the finalized slot,
the comparison of outcomes, rejections after a send, the checkpoint's hash, the renewal of the blockhash, and the demand that a node's slot moves.

## Measured

Surfpool 1.6.0 without optimisation, a debug build of Meterline, and two cores of a busy machine for all processes. Each figure is one run.

| Run | Result |
|---|---|
| Building the node | 5 min 22 s with 8 jobs |
| The demo, with slots of 100 ms | 67 s. The lying hub took 96 s, and the dead hub 201 s |
| 1,100 transfers from 150 processes at once, with slots of 200 ms | 228 s. 1,093 were executed. Seven were never greeted within 30 s, and failed. The mirrors logged 30 calls without an answer, and 7 stalls of the node's slot |
| First answer after a start on an empty disk, with about 1,200 instructions | 1.6 s |
| The same, from a checkpoint of 212 KB | 0.5 s |

Surfpool ignores `finalized` when it reads accounts and lists signatures, so the slot is read first, and bounds everything after it.
Twice in those 1,200 instructions its head showed a number that its history did not yield until the next round. The cause was not found. The counter caught both.
`@solana/kit` 8.6.0 derived the same vault, and read the same two token balances as `meterline solana balance`.

The demo's last check first failed in the story of the retired hub, by 99,975,000 units. The check was wrong: it left out the successor's hot key, which had been given 100,000,000 and had paid 25 fees.
