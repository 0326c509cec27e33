"""A fleet that starts with the earlier release."""

import os
import signal
from itertools import groupby

import pytest

from fleet import PROGRAM, Fleet, until


class UpgradingFleet(Fleet):
    old_program = program = os.environ["OLD_METERLINE"]

    def command(self, line):
        return [self.program, "--network", self.network, *line.split()]

    def groups(self):
        """The nodes that restart together, in the documented order."""
        for kind in "validator", "ledger", "relay", "hub":
            nodes = sorted(node for node in self.folders if node.startswith(kind))
            if kind in ("ledger", "hub"):
                yield from (list(group) for _, group in groupby(nodes, lambda node: node.split("-")[0]))
            else:
                yield from ([node] for node in nodes)

    def upgrade(self, group):
        for node in group:
            self.processes[node].send_signal(signal.SIGTERM)
        assert [self.processes[node].wait() for node in group] == [0] * len(group)
        self.program = PROGRAM
        self.start(*group)
        until(group, lambda: all(map(self.is_ready, group)))
        assert all("meterline_version_info" in self.look(node, "/metrics")[1] for node in group)


@pytest.fixture
def fleet(tmp_path):
    fleet = UpgradingFleet(tmp_path)
    print(f"The logs are in {tmp_path}")
    yield fleet
    fleet.close()
