"""Getting everyone's money out of a lost hub, with the ledger, the validators and the kept receipts alone.

Beside each honest step goes every dishonest one that we could think of.
"""

import asyncio

from borsh import a


class Rescue:
    def __init__(self, load, hub):
        self.load, self.hub = load, hub

    def send(self, *actions):
        """All at once, from strangers."""
        return asyncio.gather(*(self.load.ledger.execute(self.load.stranger(), action) for action in actions))

    def reach(self, height):
        return self.load.ledger.ask(a("Freeze", hub=self.hub.hub), at_least=height)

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

    def row(self, proofs, pair, total):
        index, (submission, receipt) = pair[0], self.hub.evidence(pair, total)
        signer = self.load.payers_at(self.hub)[index].signer
        signed = {"signer": signer.public, "voucher": submission["voucher"]["signature"]}
        return {"receipt": receipt, **signed, "pair": proofs.pairs[pair], "account": proofs.accounts[index]}

    def presentation(self, proofs, provider, rows):
        proof = proofs.providers.get(provider)
        return a("Present", hub=self.hub.hub, hub_key=self.hub.key, provider=provider, proof=proof, rows=rows)

    def presentations(self, proofs, pick=max):
        """For each provider, one receipt of each of its pairs."""
        rows = {provider: [] for _, provider in self.hub.kept}
        for pair, totals in self.hub.kept.items():
            rows[pair[1]].append(self.row(proofs, pair, pick(list(totals))))
        return [self.presentation(proofs, provider, rows) for provider, rows in rows.items()]

    def frauds(self, proofs, honest):
        row, stranger = honest["rows"][0], self.load.key()
        statement = row["receipt"]["statement"]
        payer = self.load.payers_at(self.hub)[statement["account"]["index"]]
        richer = self.load.offer(payer, honest["provider"], 1 << 40)["voucher"]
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
        yield self.presentation(proofs, honest["provider"] + 1, honest["rows"])

    async def present_all(self):
        """Any receipt of each pair, and then its newest. Returns the proofs that it fetched."""
        proofs = await self.load.proofs_of(self.hub, (await self.frozen())["root"]["epoch"])
        await self.send(*self.presentations(proofs, self.load.rng.choice))
        honest = self.presentations(proofs)
        await self.send(*self.frauds(proofs, self.load.rng.choice(honest)), *honest)
        return proofs

    def claims(self, proofs, epoch):
        """Against the next root, which does not exist, an older one, and the frozen one."""
        for provider, proof in proofs.providers.items():
            if proof and proof["key"] == provider:
                rows = [{"hub": self.hub.hub, "epoch": epoch + step, "proof": proof} for step in (1, -1, 0)]
                yield a("Claim", provider=provider, rows=rows)

    def refunds(self, proofs):
        hub = self.hub.hub
        return [a("Refund", account={"hub": hub, "index": index}, proof=it) for index, it in proofs.accounts.items()]

    async def get_everyone_out(self):
        freeze, proofs = await self.frozen(), await self.present_all()
        epoch, refunds = freeze["root"]["epoch"], self.refunds(proofs)
        claims, late = list(self.claims(proofs, epoch)), self.presentations(proofs)[:1]
        anyone = refunds[0]["account"]
        shut = [a("Deposit", account=anyone, amount=1), a("RequestWithdrawal", account=anyone, amount=1)]
        shut += [a("BuyPairs", account=anyone, pairs=1), a("Withdraw", account=anyone, epoch=1, proof=None)]
        await self.send(*shut, a("Freeze", hub=self.hub.hub), *refunds, *claims[::2])
        # A payer who comes only now must find its proof too, whatever has befallen the validators since.
        await self.reach(freeze["closes"] - 4)
        refunds = self.refunds(await self.load.proofs_of(self.hub, epoch))
        self.hub.validators = []  # they may delete the leaves once the pool is empty
        # These aim at the window's last block, and then at the first one after it.
        await self.reach(freeze["closes"] - 1)
        too_soon = self.send(*late, *refunds[:1])
        await self.reach(freeze["closes"])
        unproven = [{**refund, "proof": None} for refund in refunds]
        await asyncio.gather(too_soon, self.send(*late, *unproven, *refunds * 2, *claims))
        queries = [a("Recovered", hub=self.hub.hub, provider=provider) for provider in self.load.providers]
        await asyncio.gather(*map(self.load.ledger.ask, [*queries, a("Hub", hub=self.hub.hub)]))
