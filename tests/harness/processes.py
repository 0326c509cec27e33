"""Child processes that cannot outlive the tests, even if these are killed."""

import os
import re
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from addresses import reserve_port as reserve_port
from waits import PATIENCE_S as PATIENCE_S
from waits import until


def tethered(*command: Any) -> list[Any]:
    """The command, which now ends with the thread that starts it. So start it from the main thread."""
    return ["setpriv", "--pdeathsig", "KILL", *command]


def is_running(pid: int) -> bool:
    """Whether any of its threads has neither stopped nor ended."""
    with suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):  # A thread may have ended meanwhile.
                if Path(f"/proc/{pid}/task/{thread}/stat").read_text().rpartition(")")[2].split()[0] in "RSD":
                    return True
    return False


def send_signal(how: signal.Signals, *pids: int) -> None:
    """After SIGSTOP it waits, since a process's other threads go on until the one that takes the signal has run."""
    for pid in pids:
        os.kill(pid, how)
    if how == signal.SIGSTOP:
        until(lambda: not any(map(is_running, pids)), "a process to stop")


@contextmanager
def pausing(*pids: int) -> Iterator[None]:
    try:
        send_signal(signal.SIGSTOP, *pids)
        yield
    finally:
        send_signal(signal.SIGCONT, *pids)


def memory_kib(pid: int, field: str = "VmRSS") -> int:
    return int(re.findall(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


class Process:
    """Its output goes to `log`, unless `stdout` says otherwise. Start it from the main thread."""

    def __init__(self, log: Path, *command: Any, appends: bool = False, **options: Any) -> None:
        self.log = log
        with log.open("a" if appends else "w") as file:
            options = {"stdin": subprocess.DEVNULL, "stdout": file, "stderr": file, "text": True, **options}
            self.child = subprocess.Popen(tethered(*command), **options)

    def prints(self, pattern: str) -> Any:
        def look() -> re.Match[str] | None:
            assert self.child.poll() is None, f"{self.log} has ended:\n{self.log.read_text()}"
            return re.search(pattern, self.log.read_text())

        return until(look, f"{pattern} in {self.log}")

    @property
    def url(self) -> str:
        return self.prints(r"(?:listening|running) on (http://\S+)\s")[1]

    def kill(self) -> None:
        self.child.kill()
        self.child.wait()

    def stop(self) -> None:
        self.child.terminate()
        try:
            self.child.wait(10)
        except subprocess.TimeoutExpired:
            self.kill()
