"""Dishonest providers and strangers, who try in every block to have an honest hub frozen."""

import asyncio

from borsh import a
from protocol import sign_receipt


class Attacker:
    def __init__(self, load, hub):
        self.load, self.rng, self.hub = load, load.rng, hub

    async def slanders(self, troupe):
        """Sends some in each block, without waiting for the outcomes of those before."""
        load = self.load
        await load.posted_root(self.hub, seen=load.ledger.height, epoch=2)  # so that it has the accounts
        first_proofs = {}  # by pair
        async with asyncio.TaskGroup() as tasks:
            while not troupe.stopping:
                await load.ledger.reach(load.ledger.height + 1)
                index, provider = pair = self.rng.choice(list(self.hub.kept))
                found = await load.find(self.hub, a("Pairs", provider=provider, keys=[index, index ^ 1]))
                proof, neighbours = ({"provider": found["provider"], "pair": each} for each in found["proofs"])
                wrong_proofs = [first_proofs.setdefault(pair, proof), neighbours, {**proof, "pair": None}]
                actions = [*self.fraud_proofs(pair, found["root"]["epoch"], proof, wrong_proofs), *self.takeovers(pair)]
                for action in self.rng.sample(actions, 8):
                    tasks.create_task(load.ledger.execute(load.stranger(), action))

    def fraud_proofs(self, pair, epoch, proof, wrong_proofs):
        sealed = proof["pair"] and proof["pair"]["leaf"]["total"]
        totals, stranger = self.hub.kept[pair], self.load.key()
        _, receipt = self.hub.evidence(pair, sealed if sealed in totals else min(totals))
        true = a("ProveFraud", hub_key=self.hub.key, receipt=receipt, epoch=epoch, proof=proof)
        richer = {**receipt["statement"], "total": 1 << 40}
        yield true
        yield {**true, "receipt": self.hub.evidence(pair, max(totals))[1]}  # above the leaf, but of a later epoch
        yield {**true, "receipt": {**receipt, "statement": richer}}
        yield {**true, "receipt": sign_receipt(stranger, richer), "hub_key": stranger.public}
        yield {**true, "epoch": epoch + 1000}
        for wrong in wrong_proofs:
            yield {**true, "proof": wrong}

    def takeovers(self, pair):
        """Actions that only the hub's owner may take, or that need a frozen hub."""
        hub = self.hub.hub
        yield a("Freeze", hub=hub)
        yield a("CloseHub", hub=hub, successor=None)
        yield a("SetHubAddresses", hub=hub, addresses=["thief:1"])
        yield a("SetHubRelays", hub=hub, relays=[])
        yield a("Present", hub=hub, hub_key=self.hub.key, provider=pair[1], proof=None, rows=[])
        yield a("Refund", account={"hub": hub, "index": pair[0]}, proof=None)
