"""A gateway and a wallet of the earlier release trade while the nodes are upgraded, and then follow them."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from fleet import PRICE, until


def start_agent(fleet, gate, is_old):
    env = {**os.environ, "NO_PROXY": "*"}
    if is_old:
        env["PYTHONPATH"] = f"{os.environ['OLD_TREE']}/sdk/python/src"
    command = [sys.executable, Path(__file__).with_name("agent.py"), f"{gate}/work"]
    fleet.processes["agent"] = subprocess.Popen(
        command, cwd=fleet.folder, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    return fleet.processes["agent"]


def test_every_call_is_paid_for_once_through_the_whole_upgrade(fleet):
    fleet.launch(replicas=3, relays=1)
    gate, worked = fleet.gate(), []
    fleet.api.on_work = lambda: worked.append(True)
    agent = start_agent(fleet, gate, is_old=True)
    for group in [[], *fleet.groups()]:
        fleet.upgrade(group)
        enough = len(worked) + 10
        until(f"sales after {group}", lambda enough=enough: len(worked) >= enough or agent.poll() is not None)
    (fleet.folder / "stop").touch()
    assert agent.communicate()[0].strip() == str(len(worked))

    fleet.kill("gate", how=signal.SIGTERM)
    fleet.gate()
    before = len(worked), fleet.spent()
    said = start_agent(fleet, gate, is_old=True).communicate()[0]
    if os.environ["RELEASE"] == "2e0b9e42":
        assert "unsupported_terms" in said
        assert (len(worked), fleet.spent()) == before
    else:
        assert said.strip() == "1"
    assert start_agent(fleet, gate, is_old=False).communicate()[0].strip() == "1"

    fleet.kill("gate", how=signal.SIGTERM)
    fleet.claim(fleet.store())
    sold = fleet.json(f"sales --key shop.key --receipts {fleet.store()}")["sold"]
    assert sum(int(row["charged"]) for row in sold) == PRICE * len(worked)
    assert fleet.earned() == fleet.received() == int(fleet.spent())
