"""A paying proxy as a process, which a test can kill and start again."""

import json
import os
import secrets
import subprocess
from pathlib import Path
from typing import Any

import httpx

from layout import write_secret
from processes import PATIENCE_S, Process, reserve_port
from world import PROGRAM

#: The stock clients in agents/ send this.
API_KEY = "a-local-key-for-tests"


def code(response: httpx.Response) -> tuple[int, str]:
    return response.status_code, response.json()["error"]["code"]


def forget(state: Path) -> None:
    """Removes this machine's records of a state folder."""
    for place in "/dev/shm", "/var/tmp":
        for link in Path(place).glob(f"meterline-{os.geteuid()}*/*proxy-*.folder"):
            if link.resolve() == state.resolve():
                link.with_suffix("").unlink()


class Proxy:
    def __init__(self, folder: Path, **options: object) -> None:
        # The machine remembers each state folder, and pytest uses its paths again in later runs.
        self.folder, self.state = folder, folder / f"state-{secrets.token_hex(8)}"
        self.api_keys = write_secret(folder / "api.keys", API_KEY.encode())
        port = reserve_port()
        self.url = f"http://127.0.0.1:{port}"
        self.options = {"listen": port, "state": self.state, "api_key_file": self.api_keys, "budget": "1usd", **options}
        self.http = httpx.Client(base_url=self.url, timeout=PATIENCE_S)
        self.processes: list[Process] = []

    def command(self, **options: object) -> list[str]:
        options = self.options | options
        words = (f"--{name.replace('_', '-')}" + ("" if it is True else f"={it}") for name, it in options.items())
        return [PROGRAM, "proxy", *words]

    def start(self, **options: object) -> Process:
        self.options |= options
        # It then ignores SIGXFSZ, as Python does, so that a limit on a file's size acts like a full disk.
        process = Process(self.folder / f"proxy-{len(self.processes)}.log", *self.command(), restore_signals=False)
        self.processes.append(process)
        assert process.url == self.url
        return process

    def refusal_to_start(self, **options: object) -> str:
        done = subprocess.run(self.command(**options), capture_output=True, text=True, timeout=PATIENCE_S)
        assert done.returncode in (1, 2) and not done.stdout
        return done.stderr

    def kill(self) -> None:
        for process in self.processes:
            process.kill()

    def get(self, path: str, key: str = API_KEY, **headers: str) -> httpx.Response:
        return self.http.get(path, headers={"authorization": f"Bearer {key}", **headers})

    def payments(self) -> Any:
        command = [PROGRAM, "payments", "--state", self.state, "--last=1000000", "--json"]
        return json.loads(subprocess.check_output(command, timeout=PATIENCE_S))
