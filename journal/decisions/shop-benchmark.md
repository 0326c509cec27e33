# A benchmark of paid calls

## The problem

A gateway spent ten times a hub's CPU on a payment, and no workload ran one. `gate_load` measures one gateway, checks little, and cannot run an earlier release. [The benchmark](../../workloads/shop.md) had to give the same load to two programs, and to say whether a faster gateway is still right. [Its first figures](../measurements/paid-calls-baseline.md) are apart.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who pays | Requests that are signed beforehand cost almost nothing, but cannot retry, pay a stream or survive a fault. The product's wallet can, and took 150 to 230 µs a call with its HTTP client | The wallet. So 60,000 calls a second need about ten cores for the load, and the report shows the wallets' and the API's CPU beside the gateway's |
| A call's cost and a token's | Fit both to one mixed load, or play loads in turn | In turn, on the same servers. A fit would hide that batching makes each cheaper as the load grows |
| Slow syncs | The nodes' fault layer reaches neither the stores nor PostgreSQL. A device mapper needs root | A preloaded `fsync` and `fdatasync`, compiled at the start of a run. It misses a sync by `O_DSYNC` or a raw system call |
| An earlier release | Only its gateways, on today's fleet, or all of it | All. It cannot open today's folders, so its own `found` makes them from today's files. All records come by commands and queries that both have |
| The store's record of a call | Read its tables, or use what a provider can | `sales` and an inquiry. The wallets and the API are joined by call, **but the store only by payer,** so two errors of one payer that cancel are missed |
| Output before its receipt | A reply's own receipt proves nothing about the order of events | A hub cannot receipt while all its replicas are paused. So the check has force only in a load with that fault, which `shop-smoke` and `shop-faults` have |

## What the checker has caught

Its unit test plants 25 errors in the records of a sound run, and each must give exactly its kinds of violation. On real processes, a gateway that was priced at 11 for 10 gave `wrong_bill` for all 75 calls. No gateway with a planted bug in its code has been run.

It also caught our own first mistake. The API took the call's id and length from headers, which a gateway does not pass to a model. Every stream then came back empty and "whole", and was reported as `ran_unordered`, `wrong_answer` and `wrong_bill`. All of that is now in the body.

`shop-faults` at 400 calls a second had no violation, before and after the gateway got its loops. A kill of one of two gateways kept no new call waiting over 0.3 s.

## What it lacks

- The order of events is checked only for output that was billed. A stream that was cut with no bill counts as none, since its uncharged end is rightly spent again.
- A sampled receipt is checked for its hub, its account and the root, but not against its own call's vouchers. Another of that payer's receipts would pass, and so would none.
- Faults that cut a link or a disk's power, and the addition of a database.
- The proxy, the SDKs and the facilitator as parties. Its wallets send no probes, so a paused gateway holds their requests for the whole pause, here 6 s.
- TLS, and an API on another machine, where ports are not reused.
- `--find-limit` judges each rate by one play. On a crowded machine, with plays of 2 s, a p99 of 30 ms failed by chance and it sank to 2 calls a second. It has not been run on a quiet one.
- It keeps every call's record in memory. It has not been run with over 2,000 payers, or for over a minute.
