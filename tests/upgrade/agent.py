"""Buys from a URL until the file `stop` exists, and prints how often. A call that fails ends it with an error."""

import sys
import time
from pathlib import Path

from meterline import Wallet, paying_client

client = paying_client(Wallet.from_key_file("payer.key", account="0/0", budget=1_000_000))
calls = 0
while calls == 0 or not Path("stop").exists():
    answer = client.get(sys.argv[1], timeout=60)
    assert answer.status_code == 200, answer.text
    calls += 1
    time.sleep(0.1)
print(calls)
