# A newcomer's reading, and the guides followed

This is a model's reading, and no person's. The model had not seen the project.

## Two pages

From the README and `docs/how-it-works.md` alone, at `cdccc534`, it wrote down:

- **A payment's way.** A deposit, a 402, a voucher with an order, the hub's check, a majority's disks, a receipt, the work, a root that three of four validators sign, and a claim with a proof.
- **Trust.** The ledger with everything. A hub and a quorum with that hub's money. A hub alone with serving, privacy and up to a provider's cap. One validator with the leaves. A provider with a call's ceiling and the credit.
- **A hub's death.** Losing a minority costs at most 10 s. A whole hub is frozen after a day, providers claim and have three days to present receipts, and payers take the rest.

That agrees with the guarantees and the rules. One statement on the page was false: an epoch has no default of 10 s, since `epoch_ms` is required.

## Five behaviours

It had only the list of files and `ARCHITECTURE.md`, whose table now has all five.

| Behaviour | Its answer | The code |
|---|---|---|
| Refusing a voucher over the deposit | `escrow/src/vouchers.rs` | Right, from the table |
| A leader's handing over | `replica/src/leadership/succession.rs` | Right, from the file's name |
| A provider's check of a new root | `keeper/src/guard.rs` | The right crate, but the wrong file. `hubs.rs`, `exposure.rs` and `compare.rs` check, and `guard.rs` only acts on the result |
| A wallet's daily budget | `wallet/src/purchase/budgets.rs`, and the SDKs' `wallet` | Half right. It is enforced there and counted in `books.rs`, but the SDKs have none |
| A validator's refusal of a root | `validator-core/src/offer.rs` | Right for the leaves. The table left out `state.rs`, which refuses a bad header or a second root |

## The guides

They were followed in a fresh clone, with a debug build of `d10a9f57`, at a load of about 150 on 32 cores. A script gave the commands, so the times leave out reading and typing.
This is the second pass. The first, on a build of `ae9c1c57`, found most of the missing steps.

| Guide | Seconds | What it lacked |
|---|---|---|
| README, with the demo | 25 | |
| Quickstart | 28, and 155 for its three stories | |
| Providers | 3, and 8 for a facilitator | |
| Agents | 17, and 48 for pip and npm | Both snippets used `OpenAI` with no import |
| Proxy | 1 | |
| Refunds | 18 | That the quickstart's gateway has a refund key. No example leaves enough credit, so we overpaid by hand |
| MCP | 6, and 29 for pip | That it needs the quickstart's ports |
| Books | 1 | Where the quickstart's store is |
| Accounts | 21 | How to make the file of keys, and an owner with money |
| PostgreSQL | 16 | That a provider which has sold must first move its store |
| Gateways in production | 16 | That `replace-key` costs the payee 0.10, which it did not have |
| Membership | 10 | `set-addresses` failed without `--network`, and the printed table must replace the old members |

Not followed: a real model server, nginx, Kubernetes, a standby, and moving a replica.

`tests/install/outside git` passed in its first whole run, of 20 minutes, though with link-time optimisation turned off.

## The manual's length

The aim was 40,000 words, and it is missed. The protocols, the other references, the runbooks, the guarantees, the limitations and the figures alone have 31,000.
Little in the guides was said twice, so reaching the aim would have meant dropping limits and procedures that still hold. What only a contributor needs went beside the code instead.
