"""What wallets have signed under one budget. The TypeScript SDK reads and writes the same file.

Each rise is appended and synced before its voucher is signed, and the file is then read again. So of two wallets that
race for the last of a budget, the later sees the earlier, with no lock.
"""

import os
import re
from collections import Counter

from .messages import NETWORK_PREFIX, PaymentError

_RECORD = re.compile(r"(mline:[0-9a-f]{16}) ([0-9]+) ([0-9]+);")


class BudgetFile:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        #: By network and provider.
        self.totals: Counter[tuple[str, int]] = Counter()
        self._path = os.path.abspath(path)
        self._length = 0
        os.close(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600))
        if os.name == "posix":
            os.fsync(folder := os.open(os.path.dirname(self._path), os.O_RDONLY))
            os.close(folder)

    def update(self, pair: tuple[str, int] | None = None, rise: int = 0) -> None:
        """Saves any rise, and takes in all that has been saved."""
        try:
            with open(self._path, "a+b", buffering=0) as file:
                if file.seek(0, os.SEEK_END) < self._length:
                    raise ValueError("it has been emptied or replaced")
                if pair and rise:
                    if file.write(record := f"\n{pair[0]} {pair[1]} {rise};".encode()) != len(record):
                        raise ValueError("the disk is full")
                    os.fsync(file.fileno())
                file.seek(self._length)
                self._take_in(file.readall().decode("ascii"))
        except (OSError, ValueError) as error:
            raise PaymentError("budget_spent", f"the budget file {self._path} cannot be used: {error}") from error

    def _take_in(self, text: str) -> None:
        news: Counter[tuple[str, int]] = Counter()
        for line in text.replace("\0", "").splitlines():
            if record := _RECORD.fullmatch(line):
                news[record[1], int(record[2])] += int(record[3])
            # A record with no end is still being written, or a crash came before its voucher.
            elif ";" in line or not NETWORK_PREFIX.startswith(line[: len(NETWORK_PREFIX)]):
                raise ValueError("it has a line that no wallet wrote")
        self.totals += news
        self._length += text.rfind(";") + 1
