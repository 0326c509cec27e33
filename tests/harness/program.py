"""The program under test, and its commands."""

import os
import subprocess
from pathlib import Path
from typing import Any, NamedTuple

from waits import PATIENCE_S

PROGRAM = os.environ["METERLINE"]


class Said(NamedTuple):
    code: int
    out: str
    err: str

    def __str__(self) -> str:
        return f"exit code {self.code}: {' '.join((self.out + self.err).split())[:400]}"


def run(folder: Path, *command: Any, text: str | None = None, seconds: float = PATIENCE_S) -> Said:
    """Runs a command with `text` as its input. The code is -1 if it had to be killed."""
    options: Any = {"cwd": folder, "capture_output": True, "text": True, "timeout": seconds, "input": text}
    try:
        done = subprocess.run([*map(str, command)], **options)
    except subprocess.TimeoutExpired:
        return Said(-1, "", f"still running after {seconds} s")
    return Said(done.returncode, done.stdout, done.stderr)
