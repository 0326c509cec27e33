"""The provider `cli`, and its payers: `meterline pay` and `meterline accept`, with no gateway."""

import asyncio
import json
import signal
import time

from agents import NUMBERS
from cluster import HEALING_S, PROVIDERS
from record import note

PRICE, PROVIDER = 250, list(PROVIDERS).index("cli")
VERDICTS = {"paid": True, "recovered": True, "refused": False, "short": False}


class Sale:
    """One request for work, which a voucher is to pay for."""

    def __init__(self, payer, voucher, role):
        self.cluster, self.voucher, self.role, self.began = payer.cluster, voucher, role, time.time()
        self.about = dict(call=f"cli{next(NUMBERS)}", gateway="cli", wallet=payer.key, account=payer.account)
        self.options = ["--request", self.about["call"]]

    async def accept(self, interrupt=None):
        """Runs the command once. Returns its verdict, or None if it printed none."""
        began, key = time.time(), self.cluster.key("cli")
        code, said = await self.cluster.cli(
            "accept", json.dumps(self.voucher), f"--price={PRICE}", *self.options, "--key", key, interrupt=interrupt
        )
        is_paid = {0: True, 1: False}.get(code, VERDICTS.get(said.get("outcome")))
        answer = dict(success=is_paid, errorReason=said.get("reason"), extra=dict(receipt=said.get("receipt")))
        fields = dict(provider=PROVIDER, total=int(self.voucher["total"]), limit=PRICE, code=code, said=said)
        note("payment", **self.about, **fields, began=began, answer=None if is_paid is None else answer)
        return None if is_paid is None or (interrupt and "outcome" not in said) else said | dict(is_paid=is_paid)

    async def decide(self, interrupt=None):
        """Asks until there is a verdict. At a dead hub that takes until it is frozen."""
        said = await self.accept(interrupt)
        while not said and time.time() < self.began + 2 * HEALING_S:
            await asyncio.sleep(0.25)
            said = await self.accept()
        if not said:
            return note("stuck", what=f"`accept` never decided {self.voucher}")
        outcome = (
            dict(status=200, error=None) if said["is_paid"] else dict(status=402, error=said.get("reason", "error"))
        )
        fields = dict(
            kind="accept", cost=PRICE, role=self.role, hung_up=False, is_whole=True, message=said.get("error")
        )
        owed = 0 if said["is_paid"] else said.get("owed", 0)
        note("call", **self.about, **outcome, **fields, began=self.began, owed=owed)


async def keep_paying_by_hand(payer, is_over):
    """A fifth of the commands get a signal. Some sales are asked about again, and some vouchers are replayed."""
    cluster, rng = payer.cluster, payer.rng
    while not is_over():
        await asyncio.sleep(0.5)
        began = time.time()
        code, voucher = await cluster.cli(
            "pay", PRICE, "--to", PROVIDER, "--account", payer.account, "--key", cluster.key(payer.key)
        )
        if code != 0:
            continue
        sale = Sale(payer, voucher, payer.role)
        delay = rng.uniform(0, min(1, 2 * (time.time() - began)))  # `accept` takes a little longer than `pay` did
        how = rng.choice([signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
        await sale.decide((delay, how) if rng.random() < 0.2 else None)
        if rng.random() < 0.2:
            await sale.accept()
        if rng.random() < 0.1:
            await Sale(payer, voucher, "thief").decide()
