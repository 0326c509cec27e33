# What deployed channels and rollups do about disputes, and what we took from them

**The problem.** A hub holds other people's money in all but name, and tells the ledger about it only through one root an epoch.
Before designing that, we read how payment channels, commit chains, rollups and Merkle distributors let an honest party get its money
when the other side cheats or vanishes, and what their audits and incidents found. Windows below are the values in those projects'
repositories, not read from a live chain. None of these systems is shown, in these sources, to run near our load.

## What they do

| Kind | Systems | How a dispute or exit works | What went wrong, or can |
|---|---|---|---|
| A channel for each pair, with a timer | XRP Ledger PayChan [1], Filecoin paych [2], microRaiden [3], x402 batch settlement [4], Tempo sessions [5] | The payer starts a timer (15 minutes to 36 hours and up). The payee must land its best voucher before it ends | An offline payee loses. x402 counted a top-up that never landed, and the unbacked voucher then reverted whole batches of claims. Tempo's server library missed close requests, and concurrent replays bought extra work |
| One balance for many payees | Swarm SWAP [6], The Graph's TAP and GraphTally [7] | None: first to cash wins | Cheques bounce. TAP's one-shot redeem burned a voucher against an empty escrow. Audits found unsigned fields, and a counter that restarted when a signer changed payer |
| An operator that posts roots | NOCUST [8], Plasma [9], StarkEx [10] | A challenge must be answered in time, or the operator is halted and users leave with Merkle proofs | Withheld data makes a root useless. Plasma's audit found one leaf provable at several places, and that a clogged exit lets false ones through. dYdX v3 ended frozen, and users needed a third party's proof builder |
| Optimistic rollups | OP Stack [11], Arbitrum [12] | A bonded bisection game within about a week. Users can force transactions in | The games are hard to get right: OP's went back to permissioned after audits. Arbitrum's first protocol ran disputes one by one, so bonds bought unlimited delay |
| Cumulative Merkle distributors | EigenLayer rewards [13], Morpho [14], 1inch [15] | None: the poster is trusted. A claim pays the proven total less a counter | Where only the newest root counts, queued claims die with each new one. At Morpho a new root restarts the timer, so frequent roots never activate. If underfunded, late claimants bear the gap |

## What we took

| From | We do |
|---|---|
| Swarm's bounced cheques | One deposit shared by many providers needs one serial check. A voucher promises nothing; the hub's receipt does |
| EigenLayer's nested leaves | A claim is per provider, not per pair. At 3,000 transactions a second, 50 million pairs would take 4.6 hours, a claim per provider and hub 9 minutes, and one per provider for all 40 hubs 13 s (arithmetic) |
| The distributors, and TAP's burned voucher | Claims are cumulative, have no deadline, and may use any final root. A short payout raises the counter only by what was paid |
| Morpho's timer | Each root has its own window. A newer root restarts nothing |
| x402's reverted batches | A bad row fails alone. A hub counts only deposits in finished blocks |
| NOCUST's accumulator | A root names the one before it and the block it has seen, and its sum must equal all deposited up to that block. Each hub has its own pool, and the ledger never pays past it |
| The timer channels' offline payees; StarkEx's forced withdrawal | A withdrawal goes through a root, so no provider races a timer. Timers are only for a hub that is dead |
| StarkEx's and NOCUST's freeze | Every proven fault, missed answer or long silence ends in one freeze at the last final root. NOCUST then drops newer payments, which would break "a receipt is saved", so we add a window for presenting receipts |
| Plasma's and dYdX's missing data | Leaves go to an archive before their root is posted, and can be demanded on the ledger |
| Plasma's clogged exits | Windows count blocks and are sized from the worst backlog. Roots and answers have lanes that no flood reaches |
| Tempo's payment lane, NOCUST's fee | Lanes in the queue; demands are prepaid |
| The Graph's audits | Every field is signed, ids are never reused, and the ledger fixes the payee of every payout |
| Flaws in sum trees [16] | Both child sums are hashed, sums are checked for overflow, and nodes are tagged. Each flaw is a test |

**What we left.** Bisection games, since each of our faults is provable in one step. Validity proofs, which would remove the window but cost far more than
the 11 core-seconds that hashing 50 million leaves does (an earlier measurement). Per-pair escrow, which 3 million payers and 40,000 providers cannot afford.

## Sources

GitHub repositories, with a short commit. For issues, pull requests and papers, only the opening or abstract was read. The OP and dYdX incidents are from press reports.

1. XRPLF/xrpl-dev-portal cca6e61, `paymentchannelclaim.md`
2. filecoin-project/builtin-actors b0a3bdd, `actors/paych`
3. raiden-network/microraiden 2d51e78, `RaidenMicroTransferChannels.sol`
4. x402-foundation/x402 3d73f63, `x402BatchSettlement.sol`; issues 2559 and 2901
5. tempoxyz/tempo d656ef5, `tips/tip-1034.md`; wevm/mppx pull requests 142 and 405
6. ethersphere/swap-swear-and-swindle aa5ba2b, `ERC20SimpleSwap.sol`
7. semiotic-ai/timeline-aggregation-protocol-contracts e3351e7, `Escrow.sol`; graphprotocol/contracts 687d928, `packages/horizon` and its audits; graphprotocol/indexer issue 1009
8. liquidity-network/nocust-contracts-solidity 349c88c
9. omgnetwork/plasma-contracts 5d29c43, and `Diligence_Morevp_Report.pdf` there
10. starkware-libs/starkex-contracts f3b2506, `FullWithdrawals.sol` and `Escapes.sol`
11. ethereum-optimism/specs fd72cf7, `withdrawals.md` and `bond-incentives.md`
12. OffchainLabs/arbitrum-docs 691ad7e, `bold/gentle-introduction.mdx`
13. Layr-Labs/eigenlayer-contracts f84a515, `RewardsCoordinator.sol`
14. morpho-org/universal-rewards-distributor 3de504b
15. 1inch/merkle-distribution 3db322c, `CumulativeMerkleDrop.sol`
16. Hu, Zhang and Guo, <https://eprint.iacr.org/2018/1139>; summa-dev/summa-solvency 23587ad
