"""Has the program in $METERLINE write a sample of its tables in PostgreSQL. samples/README.md says how to run this."""

import json
import shutil
import sys
import tempfile
from contextlib import closing
from pathlib import Path

from fleet import PRICE, VALIDATORS, Fleet, require
from old_fleet import SAMPLES
from shop import Shop


def trade(fleet: Fleet, shop: Shop) -> None:
    """`payer` has had a refund, and has 2 prices of credit. `other` has 999, a request and an undecided payment."""
    fleet.launch()
    fleet.do("deposit 1000000 --hub 0 --key other.key")
    fleet.do(f"transfer 1000 --to {fleet.keys['payee']} --key shop.key")
    proxy, gate = fleet.proxy_hub(), shop.start(0)
    shop.sell(gate, 801)
    require(fleet.json(f"refund --to {gate} --key payer.key --account 0/0")["refunded"] == 800 * PRICE)
    shop.sell(gate, 1000, "other")
    fleet.do("float --ceiling 0 --provider 0 --key payee.key")
    said = fleet.run(f"refund --to {gate} --key other.key --account 0/1 --wait-s 0 --json")
    require(json.loads(said.out)["pending"] == 999 * PRICE)
    fleet.claim()
    fleet.kill(*VALIDATORS)
    shop.sell(gate, 804)
    shop.lose_an_answer(proxy, gate, 1001, "other")
    shop.kill(0)


def main(release: str) -> None:
    folder = Path(tempfile.mkdtemp())
    with closing(Fleet(folder)) as fleet, closing(Shop(fleet)) as shop:
        trade(fleet, shop)
        dump = shop.database.tool("pg_dump", *shop.database.as_admin(), "--inserts", "shop")
    # Comments and psql's own commands are left out, so that any client can run it.
    lines = [line for line in dump.splitlines() if line and not line.startswith(("--", "\\"))]
    (SAMPLES / f"{release}-postgres.sql").write_text("\n".join(lines) + "\n")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main(*sys.argv[1:])
