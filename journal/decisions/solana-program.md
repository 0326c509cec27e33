# The ledger's rules as a Solana program

## The problem

Meterline settled only on its own mock, so nobody could use it with money. The rules were written to fit a real chain (S10), but that had never been shown.
Solana was chosen because its programs are Rust and its keys are Ed25519, as Meterline's are.

## One copy of the rules

A second implementation would have to be kept equal to the first for good. A throw-away probe showed that `sumtree`, `protocol` and `settlement` compile for the VM, with
their whole book in one account. What remained was to spread the book over accounts.

The first plan was to load each action's rows into a book, run the rule and write back. Then the list of each action's accounts is part of what must be trusted: a pair that the
list forgets reads as absent, and its receipt is paid twice. Instead the map behind each table reads a row when a rule asks for it, derives the address, and aborts if that account
is not there. The list is now only the carrier's business, and a wrong one costs a retry. The program's own code is 550 lines.

Four reads walked a table: the counts of hubs and of providers, the hub of a hot key, and an account's first reservation. They have one form for the mock (`book/scans.rs`) and one
for the chain (`book/stored`). The mock's bytes did not change.

## Choices

None of the rejected options below was built, unless it has a number.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a mirror notice a gap? | One sequence number in the head, which every instruction raises and returns | A count of events for each hub lets hubs run in parallel, but misses a hidden `Transfer` or `Fund`, and gives no order within a slot. The price is that the whole ledger shares one account's limit of compute units, and that outbidding that one account delays everyone. Neither was measured |
| Can a carrier hide an instruction? | No: it must be the transaction's own last one | With only a ban on calls from other programs, any later instruction erases the return data |
| The bytes of an account | One format, of sorted tables | A struct for each of eleven kinds saves about 11 bytes a table, beside the 128 that Solana charges for each account, and needs eleven readers |
| Who has reserved? | A sorted list in the payer's account | A count cannot name the provider in `Reserved`, so the outcome would differ from the mock's. An unsorted list would let a payer make its account too slow to present against |
| Roots | One account for each hub | With one for each root, a `Freeze` must name the newest, and a mirror that lags could miss it every time |
| Fees | To the carrier, who pays the rent | Burning leaves tokens in the vault that nobody owns. The owner's free `Settle` then needs no prepayment: its carrier just earns nothing |
| Who may initialize? | The key of the program's address | The upgrade authority does not exist if the program is deployed as final |
| The id of a new provider | The call lists the next 48 | With one guess, a mirror that follows finalized slots registers one provider in each wait for finality |
| Signatures | ZIP-215, from the curve syscalls | In the probe, Solana's Ed25519 precompile refused vouchers that hubs receipt, so they could not be presented |

## Wrong guesses

- Giving the carrier every registration fee made `ReplaceProviderKey` nearly free for a provider that carries its own, since going back and forth between two keys needs no new rent.
  Every hub must process that event. That one fee now goes to the admin.
- Only a hub's count can show that an account does not exist, and at first every read of an account decoded its hub. With 50 relays, long addresses and a million reservations, a `Reserve` of
  five receipts took 521,179 units, over the test's bound of 500,000. Now the hub is read only if the account was not listed.
- The program and its tests were to share a workspace. `pinocchio` 0.12 needs `solana-address` 2.8, and `litesvm` 0.16 pins 2.6.

## The toolchain

Solana's official compiler is not on conda-forge, so the build uses the usual rustc with `sbpf-linker`. rustc 1.95 and LLVM 23 disagree on how a 128-bit result is returned. Without
`wide.rs` the program links cleanly, and all 16 tests fail. So only the linked program is tested.

From a fresh copy, with only the crates' sources already fetched, the step took 75 s and 528 s of CPU, with eight jobs for each build, on a shared machine of 32 cores. Only four libraries of the tests
are optimised, and clippy stands in for the compiler, so that none is checked twice. Builds in two different folders gave the same file.

## What the tests found

The full run agrees on 100,000 transactions: 58,348 succeeded, of all 26 actions; 34,922 failed, in 44 of the 45 ways; 6,689 were rejected; and 41 cashed out to what was no token account.
The 45th failure, `TooManyHubs`, has a test of its own. 12,721 calls with a missing account aborted. It takes about 9 minutes of CPU. No run has shown a difference between the program and the mock.

To see whether the tests could show one, ten bugs were planted, one at a time. The quick form caught each.

| Planted bug | Caught by |
|---|---|
| An unlisted account reads as absent | agreement, attacks |
| The mark is not checked | agreement, attacks |
| An account of another program is believed | attacks |
| A call from another program is allowed | attacks |
| A mark is swept a block early | agreement, attacks |
| A pair is swept within its window | agreement, attacks |
| Signatures are checked with a cofactor of 4 | agreement |
| `wide.rs` is left out | all |
| What an account was charged is not written | agreement, attacks, sizes |
| The vault may pay itself | attacks |
