"""One flipped bit in a gateway's files must never lose credit in silence."""

import shutil

import pytest

from parties import Payer
from processes import until
from world import PRICE

CREDITS = 200
FLIPS_PER_FILE = 12


def starts(gateway):
    gateway.spawn()
    process = gateway.process
    until(lambda: process.child.poll() is not None or "listening on" in process.log.read_text(), "the gateway")
    return process.child.poll() is None


@pytest.mark.parametrize("ending", ["crash", "stop"])
def test_a_flipped_bit_is_reported_or_changes_nothing(start_gateway, stand_in, account, tmp_path, ending):
    gateway = start_gateway(stand_in)
    payer = Payer(gateway, account)
    # A failed request is answered only when its credit is on disk.
    for _ in range(CREDITS):
        assert payer.buy_work("status=500").status_code == 500
    gateway.crash() if ending == "crash" else gateway.process.stop()
    original = shutil.copytree(gateway.folder, tmp_path / "original")

    refusals = 0
    for file in sorted(path for path in original.rglob("*") if path.is_file()):
        content = file.read_bytes()
        in_use = [offset for offset, byte in enumerate(content) if byte]
        for offset in in_use[:: max(1, len(in_use) // FLIPS_PER_FILE)]:
            shutil.rmtree(gateway.folder)
            shutil.copytree(original, gateway.folder)
            damaged = gateway.folder / file.relative_to(original)
            flipped = content[:offset] + bytes([content[offset] ^ 0x10]) + content[offset + 1 :]
            damaged.write_bytes(flipped)
            place = f"byte {offset} of {file.name}"
            if starts(gateway):
                assert gateway.metric("till_owed") == CREDITS * PRICE, place
                gateway.crash()
            else:
                refusals += 1
                assert gateway.name in gateway.process.log.read_text(), f"the error names the file: {place}"
                assert damaged.read_bytes() == flipped, f"the file is kept as it was: {place}"
    assert refusals > 0, "no flip reached a record"
