"""A node's process, for the suites that run on asyncio and record all that happens."""

import asyncio
import os
import signal
from abc import ABC, abstractmethod
from contextlib import suppress
from pathlib import Path
from typing import Any

from processes import is_running, tethered


class Supervised(ABC):
    process: asyncio.subprocess.Process | None = None
    #: Whether its end is expected.
    is_ending = False

    @abstractmethod
    def on_crash(self, code: int) -> None:
        """It has ended unasked."""

    async def spawn(self, log: Path, *command: Any, **options: Any) -> None:
        with log.open("a") as file:
            options |= {"stdout": file, "stderr": file}
            self.process = await asyncio.create_subprocess_exec(*tethered(*command), **options)
        self.is_ending, self.watcher = False, asyncio.create_task(self.watch(self.process))

    async def watch(self, process: asyncio.subprocess.Process) -> None:
        code = await process.wait()
        if not self.is_ending:
            self.on_crash(code)

    def tell(self, how: signal.Signals) -> None:
        if self.process and self.process.returncode is None:
            with suppress(ProcessLookupError):
                os.kill(self.process.pid, how)

    async def end(self, how: signal.Signals = signal.SIGKILL) -> None:
        if self.process:
            self.is_ending = True
            self.tell(how)
            await asyncio.shield(self.watcher)

    async def pause(self) -> None:
        """Returns once every thread has stopped, so that no write is under way."""
        while self.process and self.process.returncode is None and is_running(self.process.pid):
            self.tell(signal.SIGSTOP)
            await asyncio.sleep(0.05)

    def resume(self) -> None:
        self.tell(signal.SIGCONT)
