"""What wallets have signed under one budget. The TypeScript SDK reads and writes the same file.

Each rise is appended and synced before its voucher is signed, and the file is then read again. So of two wallets that
race for the last of a budget, the later sees the earlier, with no lock. A record names the account and its
totals before and after, since to sign the same totals again costs nothing.
"""

import os
import re
from bisect import bisect_left, bisect_right
from collections import Counter

from .messages import NETWORK_PREFIX, PaymentError

_RECORD = re.compile(r"(mline:[0-9a-f]{16}) ([0-9]+) ([0-9/]+) ([0-9]+) ([0-9]+);")
_UNFINISHED = re.compile(r"mline:[0-9a-f /]+")


class BudgetFile:
    """A key's own file `counts_all`: also the totals that a provider shows the key to have signed."""

    def __init__(self, path: str | os.PathLike[str], counts_all: bool = False) -> None:
        #: By network and provider.
        self.totals: Counter[tuple[str, int]] = Counter()
        self.path = os.path.abspath(path)
        self._counts_all = counts_all
        self._length = 0
        #: The signed totals of each pair and account, as disjoint spans in rising order.
        self._spans: dict[tuple[str, ...], list[tuple[int, int]]] = {}
        os.close(os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600))
        if os.name == "posix":
            os.fsync(folder := os.open(os.path.dirname(self.path), os.O_RDONLY))
            os.close(folder)

    def lacks(self, pair: tuple[str, int], account: str, total: int) -> bool:
        """Whether it has yet to count a part of this total, which the key has signed."""
        low, high = self._spans.get((pair[0], str(pair[1]), account), [(0, 0)])[0]
        return self._counts_all and total > (0 if low else high)

    def update(self, rise: str = "") -> None:
        """Saves any rise, and takes in all that has been saved."""
        try:
            with open(self.path, "a+b", buffering=0) as file:
                if file.seek(0, os.SEEK_END) < self._length:
                    raise ValueError("it has been emptied or replaced")
                if rise:
                    if file.write(record := f"\n{rise};".encode()) != len(record):
                        raise ValueError("the disk is full")
                    os.fsync(file.fileno())
                file.seek(self._length)
                self._take_in(file.readall().decode("ascii"))
        except (OSError, ValueError) as error:
            raise PaymentError("budget_spent", f"the budget file {self.path} cannot be used: {error}") from error

    def _take_in(self, text: str) -> None:
        for line in text.replace("\0", "").splitlines():
            if record := _RECORD.fullmatch(line):
                spans = self._spans.setdefault(record.groups()[:3], [])
                self.totals[record[1], int(record[2])] += _add_span(spans, int(record[4]), int(record[5]))
            # A record with no end is still being written, or a crash came before its voucher.
            elif not (NETWORK_PREFIX.startswith(line) or _UNFINISHED.fullmatch(line)):
                raise ValueError("it has a line that no wallet wrote")
        self._length += text.rfind(";") + 1


def _add_span(spans: list[tuple[int, int]], low: int, high: int) -> int:
    """Returns how much of it is new."""
    place = slice(bisect_left(spans, low, key=lambda it: it[1]), bisect_right(spans, high, key=lambda it: it[0]))
    if met := spans[place]:
        low, high = min(low, met[0][0]), max(high, met[-1][1])
    spans[place] = [(low, high)]
    return high - low - sum(end - start for start, end in met)
