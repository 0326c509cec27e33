"""Child processes that cannot outlive the tests, even if these are killed."""

import contextlib
import re
import socket
import subprocess
import time
from pathlib import Path

PATIENCE_S = 120


def until(look, what):
    """Polls `look` for something true."""
    deadline = time.monotonic() + PATIENCE_S
    while not (found := look()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)
    return found


def is_running(pid):
    """Whether any of its threads has neither stopped nor ended."""
    for thread in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):  # A thread may have ended meanwhile.
            if thread.read_text().rpartition(")")[2].split()[0] in "RSD":
                return True
    return False


_reservations = []


def reserve_port():
    """A port for a server that is yet to start. The kernel gives it to nobody else while the tests run."""
    reservation = socket.socket()
    # With this option on both sockets, the server can bind the port too, since this one never listens.
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    _reservations.append(reservation)
    return str(reservation.getsockname()[1])


class Process:
    """Its output goes to `log`, unless `stdout` says otherwise. Start it from the main thread."""

    def __init__(self, log: Path, *command, **options):
        self.log = log
        with log.open("w") as file:
            options = {"stdin": subprocess.DEVNULL, "stdout": file, "stderr": file, "text": True, **options}
            self.child = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *command], **options)

    def prints(self, pattern):
        def look():
            assert self.child.poll() is None, f"{self.log} has ended:\n{self.log.read_text()}"
            return re.search(pattern, self.log.read_text())

        return until(look, f"{pattern} in {self.log}")

    @property
    def url(self):
        return self.prints(r"(?:listening|running) on (http://\S+)\s")[1]

    def stop(self):
        self.child.terminate()
        try:
            self.child.wait(10)
        except subprocess.TimeoutExpired:
            self.child.kill()
            self.child.wait()
