# What the checks on a payment's way cost

Several fixes add work to each call or voucher: the rules' check of their books, the proof of a key, the note of a pair that pays by bare vouchers, and the scan of a query. They were measured together against `a20ee27b`, in three turns each, on 32 cores of an AMD EPYC on a shared host.

```sh
target/release/examples/gate_load --streams 200 --requests 300 --only-gate
target/release/examples/provider_load DIRECTORY --hubs 8 --rate 300000 --seconds 10
target/release/meterline bench workloads/steady.toml --seed 7
```

| | `a20ee27b` | With the fixes |
|---|---|---|
| `gate_load`, requests a second | 4,876, 4,325, 4,109 | 4,672, 4,025, 4,397 |
| The same in an earlier comparison | 4,343, 4,520, 3,559 | 3,911, 3,554, 4,746 |
| `gate_load`, p99 in ms | 84, 91, 92 | 85, 94, 109 |
| `provider_load`, cores busy | 5.0, 5.0, 5.0 | 4.9, 5.0, 4.6 |
| `provider_load`, p99 in ms | 234, 46, 41 | 179, 210, 142 |
| The same in its first second | 253, 57, 65 | 243, 302, 200 |
| `steady.toml`, the hub's µs for a receipt | 24.5, 23.8, 22.9 | 23.8, 23.0, 22.7 |
| `steady.toml`, p99 in ms | 25, 55, 20 | 73, 40, 120 |

Rates and CPU are within the noise. A provider's first second is slower, which fits its 40,000 new pairs' notes.
The host took over four cores in the first and the last run of `steady.toml` with the fixes, so those waits show nothing. That command also took 7 to 8 s longer in all three, in starting its fleet. By reading, that is the test of 75,000 founding keys on one thread.

In the earlier comparison `provider_load` aborted, since [notes let vouchers overtake each other](../bugs/stores/accepted-voucher-credited-again.md). `steady.toml` ran only in that one.

## With the marks, the links' receipts and one rule for charges

The same method compared `96b25370`.

| | `a20ee27b` | `96b25370` |
|---|---|---|
| `gate_load`, requests a second | 4,630, 3,738, 4,554 | 3,729, 4,101, 3,748 |
| `gate_load`, p99 in ms | 94, 98, 88 | 111, 99, 110 |
| `gate_load`, µs of CPU for a request | 204, 257, 210 | 257, 234, 256 |
| `provider_load`, cores busy | 4.4, 5.0, 4.2 | 5.1, 5.2, 5.1 |
| `provider_load`, p99 in ms | 200, 30, 39 | 171, 268, 159 |
| `steady.toml`, the hub's µs for a receipt | 24.8, 23.5, 23.7 | 23.5, 23.2, 24.6 |
| `steady.toml`, p99 in ms | 29, 48, 22 | 92, 21, 25 |

A gateway's median rate is 18% lower, but the ranges overlap, so three turns neither show a cost nor rule one out. The host took 3.2 cores in the run with 92 ms.

Not measured: the stores' one rule for answers, nginx's check of readiness for each request, the scan of a tool's answer, PostgreSQL, and the SDKs.

## With early seals, saved marks and calls that are handed back

The same three commands, in three alternating turns each, on 32 cores of a shared host.

| | `a20ee27b` | `6136aaef` |
|---|---|---|
| `gate_load`, requests a second | 4,688, 5,321, 4,413 | 3,730, 4,026, 4,403 |
| `gate_load`, p99 in ms | 100, 73, 87 | 101, 98, 84 |
| `gate_load`, µs of CPU for a request | 202, 178, 217 | 259, 239, 217 |
| `provider_load`, cores busy | 4.8, 4.5, 4.7 | 5.0, 4.7, 4.9 |
| `provider_load`, p99 in ms | 281, 67, 27 | 173, 195, 160 |
| `steady.toml`, the hub's µs for a receipt | 24.3, 23.1, 24.1 | 23.1, 23.2, 24.1 |
| `steady.toml`, p99 in ms | 23, 21, 27 | 20, 24, 30 |

A gateway's median rate is 14% lower. Two comparisons now agree, so that cost is probably real. The hub shows none.

Not measured: PostgreSQL, the wallets' probes, and the thread that blocking Python uses for each order.

## With milestones, and the check for missing rows

| | `a20ee27b` | `3a750c07` |
|---|---|---|
| `gate_load`, requests a second | 2,699, 3,720, 4,033 | 2,922, 2,469, 3,944 |
| `gate_load`, p99 in ms | 149, 94, 102 | 116, 141, 89 |
| `provider_load`, p99 in ms | 1,830, 96, 60 | 2,507, 1,651, 172 |
| `steady.toml`, the hub's µs for a receipt | 28.2, 26.6, 26.0 | 26.8, 26.3, 25.7 |
| `steady.toml`, p99 in ms | 35, 32, 25 | 26, 53, 23 |

The method is the same. A gateway's median rate is 21% lower, but all ranges overlap. In three turns the provider fell behind its load, for an unknown reason.

## With lineages, resent answers and refused providers' retries

| | `a20ee27b` | `2dabf9af` |
|---|---|---|
| `gate_load`, requests a second | 4,150, 4,994, 4,765 | 4,025, 4,477, 3,780 |
| `gate_load`, p99 in ms | 101, 85, 82 | 89, 82, 96 |
| `gate_load`, µs of CPU for a request | 230, 191, 200 | 240, 215, 255 |
| `provider_load`, p99 in ms | 104, 159, 138 | 1,110, 161, 204 |
| `steady.toml`, the hub's µs for a receipt | 25.1, 22.8, 23.4 | 23.5, 23.0, 23.4 |
| `steady.toml`, p99 in ms | 31, 20, 24 | 62, 20, 22 |

The method is the same. A gateway's median rate is 16% lower, as in the last three comparisons. The hub shows no cost. In its first turn the provider fell behind its load, with little stolen time and for an unknown reason.
