"""The walk-through of docs/providers.md, with the files of examples/paywall and a cluster of its own."""

import os
import subprocess
import sys

from processes import PATIENCE_S, reserve_port, until
from world import EXAMPLES, PROGRAM, World

PAYWALL = EXAMPLES / "paywall"


def test_the_paywall_example_charges_for_a_search_and_a_stream(tmp_path):
    world = World(tmp_path)
    try:
        world.spawn("dev", PROGRAM, "dev").prints("Ready")
        api_port = reserve_port()
        world.spawn("api", sys.executable, PAYWALL / "api.py", api_port)
        config = (PAYWALL / "gate.toml").read_text()
        config = config.replace("../../", "").replace(":8402", ":0").replace(":8000", f":{api_port}")
        (tmp_path / "gate.toml").write_text(config)
        gate = world.spawn("gate", PROGRAM, "gate")
        gate.prints(r"counter +\$0\.25 +\$0\.25 +\$0\.25 +\$1\.00")
        until(lambda: world.http.get(f"{gate.url}/health").is_success, "the API")

        (tmp_path / "meterline").symlink_to(PROGRAM)
        env = {**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}"}
        command = [sys.executable, PAYWALL / "pay.py", gate.url]
        output = subprocess.check_output(command, cwd=tmp_path, env=env, timeout=PATIENCE_S, text=True)
        assert "'asked': '/search?q=tea'" in output
        assert "250 \n[charged 251 for" in output
    finally:
        world.stop()
