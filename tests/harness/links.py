"""Links between nodes that can be harmed, for suites that play under load.

Each node's proxies run in a process of their own. One that all nodes shared would stall every link at once whenever it
waited for the CPU.

| Harm | What the link does meanwhile |
|---|---|
| `cut` | Passes nothing, and delivers everything afterwards, as TCP does. |
| `held` | The same, but a close passes if no bytes wait before it. |
| `mute` | Passes requests and loses their answers. It closes those connections afterwards. |
| `narrow` | An MTU black hole: passes small writes, and holds a stream back from its first large one. |
| `choked` | Holds a stream back once it has carried some tens of kilobytes, so that a transfer sticks partway. |
"""

import json
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from typing import Any
from weakref import WeakSet

from processes import tethered
from tcp_proxy import Connection, Poller, Stream, TcpProxy

MTU = 1400
CHOKE_AFTER_BYTES = 30_000
TICK_S = 0.25


class Links:
    """A handle on one process of proxies. Its `script` may be any that calls `serve`."""

    def __init__(self, *script: Any, **options: Any) -> None:
        command = tethered(sys.executable, *script or [__file__])
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0, **options}
        self.process: Any = subprocess.Popen(command, **options)

    def open(self, address: str, target: str) -> str:
        """Starts a proxy, and returns its address."""
        self._tell({address: target})
        return self._hear()[0]

    def _tell(self, orders: dict[str, Any]) -> None:
        self.process.stdin.write(f"{json.dumps(orders)}\n".encode())

    def _hear(self) -> list[str]:
        line = self.process.stdout.readline()
        assert line, f"the proxies of {self.process.args} have ended"
        return json.loads(line)


def set_harms(changes: Iterable[tuple[Links, str, Iterable[str]]]) -> None:
    """Gives the proxy at each address just these harms, all at once, and returns when they hold."""
    orders: dict[Links, dict[str, Any]] = {}
    for links, address, harms in changes:
        orders.setdefault(links, {})[address] = list(harms)
    for links, its_orders in orders.items():
        links._tell(its_orders)
    for links in orders:
        links._hear()


# The rest runs in the proxies' process.


class HarmedProxy(TcpProxy):
    def __init__(self, poller: Poller, address: str, target: str) -> None:
        super().__init__(poller, address, target)
        self.harms: set[str] = set()
        #: The connections that have lost an answer.
        self.muted: WeakSet[Connection] = WeakSet()

    def flow(self, connection: Connection) -> None:
        if connection in self.muted and "mute" not in self.harms:
            self.muted.remove(connection)
            connection.close()
        elif "cut" not in self.harms and (connection.streams or "held" not in self.harms):
            super().flow(connection)

    def holds_back(self, stream: Stream) -> bool:
        if "mute" in self.harms and stream.is_answer:
            self.muted.add(stream.connection)
            return True
        return (
            "held" in self.harms
            or ("narrow" in self.harms and len(stream.held) > MTU)
            or ("choked" in self.harms and stream.carried > CHOKE_AFTER_BYTES)
        )


def serve(after_each_poll: Callable[[float], None] = lambda began: None) -> None:
    """Obeys its input until that ends. A poll takes at most TICK_S, unless this process is kept waiting."""
    poller, proxies = Poller(), dict[str, HarmedProxy]()

    def obey() -> None:
        """The suite waits for the answer to each line before it writes another."""
        if not (line := sys.stdin.readline()):
            sys.exit()
        named = []
        for address, order in json.loads(line).items():
            if isinstance(order, str):
                proxy = HarmedProxy(poller, address, order)
                proxies[address := proxy.address] = proxy
            else:
                assert set(order) <= {"cut", "held", "mute", "narrow", "choked"}, order
                proxies[address].harms = set(order)
            named.append(address)
        print(json.dumps(named), flush=True)
        for address in named:
            proxies[address].flow_all()

    poller.watch(sys.stdin, obey)
    while True:
        began = time.time()
        poller.poll(TICK_S)
        after_each_poll(began)


if __name__ == "__main__":
    serve()
