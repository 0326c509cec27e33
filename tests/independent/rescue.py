"""Getting everyone's money out of a lost hub, with the ledger, the archive and the kept receipts alone.

Beside each honest step goes every dishonest one that we could think of.
"""

import asyncio
from dataclasses import replace

from archive import Leaves
from borsh import a


class Rescue:
    def __init__(self, load, hub):
        self.load, self.hub = load, hub

    def send(self, *actions):
        """All at once, from strangers."""
        return asyncio.gather(*(self.load.ledger.execute(self.load.key(), action) for action in actions))

    def reach(self, height):
        return self.load.ledger.ask(a("Freeze", hub=self.hub.hub), at_least=height)

    def payers(self):
        return {payer.account["index"]: payer for payer in self.load.payers if payer.hub is self.hub}

    async def frozen(self):
        while not (freeze := await self.reach(self.load.ledger.height + 1)):
            pass
        return freeze

    async def freeze_when_silent(self):
        """Tries in every block, so in the last one that is too soon as well."""
        attempts = []
        while not await self.reach(self.load.ledger.height + 1):
            attempts.append(self.send(a("Freeze", hub=self.hub.hub)))
        await asyncio.gather(*attempts)

    async def freeze_by_demand(self):
        """Demands the leaves of the newest final root, which holds every later one back."""
        ledger, executed = self.load.ledger, None
        while not executed or executed["outcome"]["is"] != "Ok":
            root = await self.load.final_root(self.hub)
            demand = {"hub": self.hub.hub, "epoch": root["epoch"] + 1, "subject": a("Accounts", start=0)}
            executed = await ledger.execute(self.load.bank, a("Demand", demand=demand, pages=1))

    def leaves(self, root):
        return self.hub.archive.leaves(root["epoch"]) if root else Leaves({}, {})

    def row(self, leaves, pair, total):
        (index, provider), (submission, receipt) = pair, self.hub.evidence(pair, total)
        proofs = {"pair": leaves.pair_proof(index, provider)["pair"], "account": leaves.account_proof(index)}
        signed = {"signer": self.payers()[index].signer.public, "voucher": submission["voucher"]["signature"]}
        return {"receipt": receipt, **signed, **proofs}

    def presentation(self, leaves, provider, rows):
        proof = leaves.provider_proof(provider)
        return a("Present", hub=self.hub.hub, hub_key=self.hub.key, provider=provider, proof=proof, rows=rows)

    def presentations(self, leaves, pick=max):
        """For each provider, one receipt of each of its pairs."""
        rows = {provider: [] for _, provider in self.hub.kept}
        for pair, totals in self.hub.kept.items():
            rows[pair[1]].append(self.row(leaves, pair, pick(list(totals))))
        return [self.presentation(leaves, provider, rows) for provider, rows in rows.items()]

    def frauds(self, leaves, honest):
        row, stranger = honest["rows"][0], self.load.key()
        statement = row["receipt"]["statement"]
        richer = self.load.offer(self.payers()[statement["account"]["index"]], honest["provider"], 1 << 40)["voucher"]
        inflated = {**row["receipt"], "statement": {**statement, "total": richer["total"]}}
        rows = [
            {**row, "receipt": inflated, "voucher": richer["signature"]},  # signed by the payer, but never receipted
            {**row, "voucher": richer["signature"]},
            {**row, "signer": stranger.public},
            {**row, "pair": None},  # as if nothing of it were in the root
            {**row, "account": None},
        ]
        yield {**honest, "rows": rows + honest["rows"] * 2}
        yield {**honest, "proof": None}
        yield {**honest, "hub_key": stranger.public}
        yield self.presentation(leaves, honest["provider"] + 1, honest["rows"])

    async def present_all(self):
        """Any receipt of each pair, and then its newest."""
        leaves = self.leaves((await self.frozen())["root"])
        await self.send(*self.presentations(leaves, self.load.rng.choice))
        honest = self.presentations(leaves)
        await self.send(*self.frauds(leaves, self.load.rng.choice(honest)), *honest)

    def claims(self, root):
        """Against the frozen root, an older one, and the next, which is void if it was posted."""
        for provider in self.load.providers:
            rows = [{"hub": self.hub.hub, "epoch": root["epoch"] + step} for step in (1, -1, 0)]
            proof = self.leaves(root).provider_proof(provider)
            if proof and proof["key"] == provider:
                yield a("Claim", provider=provider, rows=[{**row, "proof": proof} for row in rows])

    async def get_everyone_out(self):
        freeze, payers = await self.frozen(), self.payers()
        root, leaves = freeze["root"], self.leaves(freeze["root"])
        if self.hub in self.load.hubs:  # one who comes only now must find as much, whatever the hub has removed
            self.load.read_archive(replace(self.hub, archive=replace(self.hub.archive)), root["epoch"])
        refunds = [a("Refund", account=it.account, proof=leaves.account_proof(index)) for index, it in payers.items()]
        shares = [a("Compensate", hub=self.hub.hub, provider=provider) for provider in {p for _, p in self.hub.kept}]
        claims, late = list(self.claims(root)) if root else [], self.presentations(leaves)[:1]
        anyone = refunds[0]["account"]
        shut = [a("Deposit", account=anyone, amount=1), a("RequestWithdrawal", account=anyone, amount=1)]
        shut += [a("Withdraw", account=anyone, epoch=1, proof=None), a("Freeze", hub=self.hub.hub)]
        await asyncio.gather(self.present_all(), self.send(*shut, *refunds, *shares, *claims[::2]))
        # These aim at the window's last block, and then at the first one after it.
        await self.reach(freeze["closes"] - 1)
        too_soon = self.send(*late, *refunds[:1])
        await self.reach(freeze["closes"])
        unproven = [{**refund, "proof": None} for refund in refunds]
        await asyncio.gather(too_soon, self.send(*late, *unproven, *refunds * 2, *shares * 2, *claims))
        queries = [a("Recovered", hub=self.hub.hub, provider=provider) for provider in self.load.providers]
        await asyncio.gather(*map(self.load.ledger.ask, [*queries, a("Hub", hub=self.hub.hub)]))
