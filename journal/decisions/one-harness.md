# One harness for the tests of real processes

Four Python suites and four Rust test programs each had their own way to start processes, choose addresses, wait and read metrics. Python had three TCP proxies, two ext4 fixtures, two asyncio supervisors and four polling loops. Rust had five types that kill a process when dropped, and two clients of the PostgreSQL script.

Now `tests/harness` and `meterline-fixture` hold each of these once. No test's limit, workload or seed changed, and every wait keeps its own deadline and interval.

| Question | Answer |
|---|---|
| One class for a Python cluster? | No. The suites start theirs in different ways on purpose: by `meterline dev`, by `fleet write`, and by hand from the documents. Each keeps its parties and its settings |
| A package, or a folder on the path? | A folder, so that the tests' imports stayed as they were |
| One meaning of a cut link? | No. The independent check's cut passed a close, and that of the promises passed nothing. Merging them would have changed a fault, so they are two harms, `held` and `cut` |
| Threads or epoll in the proxy? | epoll, which the two suites under load need. The scenarios' threads closed a socket that another thread was reading, so one end heard that the other had left only after speaking again. That accident is a harder fault than a prompt close, and is now a stated rule |
| What stays apart? | The independent checker's codec, and its wait of 10 ms whose result is recorded. Interoperation reads metrics with Prometheus's own parser, which checks their format. Three small Rust proxies each serve one test file |

The check of promises also lost a virtual environment of its own, which held a part of the same pinned packages.

## Races for a port

| Who | How it chose | Verdict |
|---|---|---|
| Interoperation and the gateway's attacks | Binds port 0 with `SO_REUSEADDR`, and keeps the socket | Safe. A test now shows that the kernel gives such a port to no other server or client |
| Scenarios, promises, the independent check, PostgreSQL | A random loopback address, with fixed ports below the ephemeral ones | 254 scenarios, 40 at once among 15 million addresses, would collide about once in 1,500 runs. Each now holds a lock on its subnet, an abstract Unix socket, which ends with its process |
| Rust fleets | A random address, a random first port below the ephemeral ones, and a trial of each | Left alone. Two would need the same address and overlapping ports |
| nginx in `gate_load` | Bound port 0 of 127.0.0.1, and closed it | A real race, since any connection could take the port. It now has an address of its own |

## Trying it on a busy machine

At load averages of 140 to 260, the independent check's first story and the check of promises each broke a limit of 10 s, and no other promise. Both recorders reported that they had been stalled themselves, the first for 110 s in all. The proxy was not the cause: it takes 8.1 to 9.3 µs of CPU for a message, and the old one 7.6 to 8.4. On quiet cores the same seeds had longest waits of 3.6 and 3.7 s, although the second was then played for only 30 s.

The load also showed a race in one test, which read a gateway's metrics while it was still starting. It now waits for the start.
