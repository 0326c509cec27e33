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
The host took over four cores in the first and the last run of `steady.toml` with the fixes, so those waits show nothing. That command also took 7 to 8 s longer in all three, outside its load, for no known reason.

In the earlier comparison `provider_load` aborted, since [notes let vouchers overtake each other](bug-new-accepted-voucher-credited-again.md). `steady.toml` ran only in that one.

Not measured: nginx's check of readiness for each request, the scan of a tool's answer, PostgreSQL, and the SDKs.
