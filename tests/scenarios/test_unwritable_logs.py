"""A log on a full disk stops neither a service nor a command."""

import subprocess

from waits import within


def test_a_gateway_and_a_command_work_although_their_log_cannot_be_written(fleet):
    fleet.launch("lease_s = 20\npresentation = 12\nbacklog = 2")
    fleet.start_api()
    fleet.write_gate_config()
    with open("/dev/full", "w") as full:
        command = fleet.command(f"gate gate.toml --http {fleet.monitor('gate')}")
        gate = fleet.processes["gate"] = subprocess.Popen(command, cwd=fleet.folder, stdout=full, stderr=full)
        assert within(90, lambda: gate.poll() is not None or fleet.is_ready("gate"))
        assert gate.poll() is None
        assert fleet.buy(f"http://{fleet.host}:8402")[0] == 200
        fleet.freeze()
        command = fleet.command("exit --key payer.key")
        done = subprocess.run(command, cwd=fleet.folder, stdout=subprocess.PIPE, stderr=full, timeout=150, check=False)
        assert (done.returncode, b"is refunded" in done.stdout) == (0, True)
