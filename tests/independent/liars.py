"""Hubs that lie. The load plays them itself: each is a key, two accounts and two roots, of which the second is false.

They also show that the attacker's challenges fail because the hub is honest, and not because they are badly made.
"""

import asyncio
from types import SimpleNamespace

from archive import Leaves
from borsh import a
from client import Group
from protocol import root_id, sign_receipt
from rescue import Rescue

DEPOSIT, ASKED = 1000, 50


def leaves(totals=(100, 200), spent=300, released=ASKED, deposited=DEPOSIT, others=(0, 0)):
    """By default, the truth: account 0 has paid providers 0 and 1, and account 1 nobody."""
    accounts = {
        0: dict(deposited=deposited, spent=spent, released=released),
        1: dict(deposited=2 * DEPOSIT - deposited, spent=sum(totals) + sum(others) - spent, released=0),
    }
    pairs = {
        provider: {index: {"total": total} for index, total in enumerate(both) if total}
        for provider, both in enumerate(zip(totals, others))
    }
    return Leaves(accounts, pairs)


LIES = [  # the evidence, the cause that it should give, and the false root's leaves
    ("Shorted", "Shorted", leaves()),
    ("Account", "Misstated", leaves(deposited=DEPOSIT - 1)),
    ("Account", "Overdrawn", leaves(released=DEPOSIT - 299)),
    ("Account", "IgnoredWithdrawal", leaves(released=ASKED - 1)),
    ("AccountFell", "Fell", leaves(spent=299)),
    ("ProviderFell", "Fell", leaves(totals=(99, 201))),
    ("PairFell", "Fell", leaves(totals=(99, 201), others=(1, 0))),
]


class Liar:
    def __init__(self, load, bond):
        self.load, self.bond, self.key = load, bond, load.key()

    async def tell(self, lie):
        (kind, cause, false), load = lie, self.load
        await load.ledger.execute(load.bank, a("Transfer", to=self.key.public, amount=self.bond))
        executed = await load.ledger.execute(self.key, a("RegisterHub", addresses=["nowhere:1"], bond=self.bond))
        hub = Group(load.record, load.hubs[0].ledger, executed["outcome"]["value"]["hub"], self.key.public, [])
        hub.archive = SimpleNamespace(leaves={1: leaves(), 2: false}.get)
        payer = min(await asyncio.gather(*(load.open_account(hub, DEPOSIT) for _ in range(2))), key=index_of)
        request = a("RequestWithdrawal", account=payer.account, amount=ASKED)
        seen = (await load.ledger.execute(payer.owner, request))["height"]
        first = await self.post(hub, 1, "00" * 32, seen)
        await load.final_root(hub)
        # It has also receipted more than the payer had, by more or less than its bond.
        for provider in (0, 1):
            self.receipt(hub, payer, provider, load.rng.randint(600, 1700))
        await self.post(hub, 2, root_id(first), seen)
        await load.ledger.execute(load.key(), a("Challenge", hub=hub.hub, evidence=self.evidence(hub, kind)))
        load.record.write("lied", hub=hub.hub, cause=cause)
        if await load.ledger.ask(a("Freeze", hub=hub.hub)):
            await Rescue(load, hub).get_everyone_out()

    async def post(self, hub, epoch, previous, seen):
        root = dict(ledger=hub.ledger, hub=hub.hub, epoch=epoch, previous=previous, seen=seen)
        root.update(hub.archive.leaves(epoch).nodes())
        await self.load.ledger.execute(self.key, a("PostRoot", root=root))
        return root

    def receipt(self, hub, payer, provider, total):
        submission = self.load.offer(payer, provider, total)
        answer = a("Receipted", previous=0, epoch=2, attempt=submission["attempt"])
        statement = {"ledger": hub.ledger, **submission["voucher"], **answer}
        hub.keep([submission], {"answers": [answer], "proof": sign_receipt(self.key, statement)["proof"]})

    def evidence(self, hub, kind):
        def proof(epoch):
            leaves = hub.archive.leaves(epoch)
            own = {"Account": leaves.account_proof(0), "Provider": leaves.provider_proof(0)}
            return {"epoch": epoch, "proof": own.get(kind.removesuffix("Fell"), leaves.pair_proof(0, 0))}

        _, receipt = hub.evidence((0, 0), *hub.kept[0, 0])
        about = dict(account=0, provider=0, hub_key=hub.key, receipt=receipt)  # each kind takes the fields that it has
        return a(kind, **about, **proof(2), first=proof(1), second=proof(2))


def index_of(payer):
    return payer.account["index"]
