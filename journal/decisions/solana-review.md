# A review of the Solana program and its mirror

## The problem

The program holds tokens, and only its authors had tried to break it. This review was by someone who wrote none of it. It read the program, the rules as the program runs them, and the mirror,
and then tried each idea on the linked program in LiteSVM, on the mirror's model of Solana, or on the local node. It is no audit.

## What it found

No way to take tokens from the vault. Two ways to keep a provider from its money, and two to lose a cash-out. All four are fixed.

The first two have one cause. A client halves an action only if the mirror says `TooLarge`, and the mirror counted only bytes and addresses. An action that passed that
and then broke another of the VM's limits was sent whole until it expired, and then again. The tests had tried the *longest* proofs, which leave room for the *fewest* rows.

| Finding | Before | Fix |
|---|---|---|
| A claim ran out of heap | With one provider at each hub, 27 rows fit the bytes. With the largest hubs that can be admitted, every claim of 5 to 27 rows aborted, since each hub is decoded, copied and encoded on a heap that frees nothing | A mirror refuses more than four rows, which is all that fit at full scale anyway. Rows are encoded into one buffer, and the test runs four of the largest in three quarters of the heap |
| A payer could block a `Reserve` until the window closed | A transaction may make 63 calls, and each new pair took five: one to create it, and a transfer of rent for each row. Eleven receipts just fitted. Lamports sent to the pairs' addresses beforehand, $0.09 each, made that six, and the transaction failed with `MaxInstructionTraceLengthExceeded` | A new account takes one `Assign`, funded or not, and all rent is one transfer at the end. So the calls cannot outnumber the addresses. Those eleven receipts fell from 797,000 units to 745,000 |
| `cash-out` paid an associated token account that had been handed to another owner | The command did not read the owner | It refuses |
| `cash-out --to` a mint or a program opened a token account that nobody could spend from | Only token accounts were refused | The address must be unused or the system program's |

The first two were shown failing. The last two were found by reading, and `tests/solana/commands.sh` tries both.

Turning a failed simulation into `TooLarge` was rejected. The node has then seen the transaction and could carry it, while its sender would take it for void.

## What held

| Attempt, in `solana/tests/src/attacks.rs` | Why it fails |
|---|---|
| Cashing out to a frozen or closed account, to one reopened for another mint, to the mint, or to the program's own accounts | The whole transaction aborts, and can be executed later |
| A frozen vault during a hub's exit | Exits pay balances. Only `Fund` and `CashOut` wait |
| Sweeping a mark, funding it again and replaying, in one transaction or in two | Until it expires the mark stays, and afterwards the transaction is `Forgotten` |
| A second deployment with the same admin, terms and mint: its head or vault in our calls, our transactions in it, our key to initialize it | The id and every address follow from the program's address |
| A carrier without the lamports for a mark's rent | It aborts. Every audit now checks each account's rent too |
| A presentation and a refund in each of the 20 slots around a window's end | Exactly one of the two is allowed in each |

Missing, substituted and repeated accounts, signatures, Token-2022 and overflow had tests already, and reading found no gap in them. No action stages data over several transactions.
The nearest is `Reserve` and then `Settle`, whose pair cannot be swept in between.

## What remains

These were reasoned, and not run.

- A reserved pair's rent, $0.14, returns only after its owner's free `Settle`. A payer and a provider who collude at a frozen hub can lock a mirror's SOL that way, for far less in fees. A budget would hold up honest reservations, which have a deadline.
- Whoever carries its own registration gets the fee back, so filling all 2^20 providers' ids costs only their rent, about $254,000.
- A ledger's id has 64 bits, and its deployer states the network's hash. The id guards against mistakes, and does not prove which program a network file means.
- The upgrade authority and the token's freeze authority are trusted.
