"""Dishonest payers, providers and strangers, who try in every block to have an honest hub frozen."""

import asyncio

from borsh import a
from protocol import sign_receipt
from protocol_disputes import PAGE_KEYS
from rescue import Rescue


class Attacker:
    def __init__(self, load, hub, payers):
        self.load, self.rng, self.hub, self.payers = load, load.rng, hub, payers

    async def each_block(self, troupe, attempts):
        """Sends what `attempts` makes of the hub's newest epoch, without waiting for the last lot's outcomes."""
        await self.load.final_root(self.hub, seen=self.load.ledger.height, epoch=2)  # so that it has the accounts
        async with asyncio.TaskGroup() as tasks:
            while not troupe.stopping:
                info = await self.load.ledger.ask(a("Hub", hub=self.hub.hub), at_least=self.load.ledger.height + 1)
                for sender, action in attempts(*(info[name]["root"]["epoch"] for name in ("newest_final", "newest"))):
                    tasks.create_task(self.send(sender, action))

    async def send(self, sender, action):
        await self.load.ledger.execute(sender, action)
        if "demand" in action:
            await self.load.ledger.ask(a("Demand", demand=action["demand"]), at_least=self.load.ledger.height + 1)

    async def fund(self, keys):
        gifts = (a("Transfer", to=key.public, amount=10_000) for key in keys)
        await asyncio.gather(*(self.load.ledger.execute(self.load.bank, gift) for gift in gifts))

    async def demands(self, troupe):
        await self.fund([*self.load.providers.values(), *(payer.owner for payer in self.payers)])
        await self.each_block(troupe, self.some_demands)

    def some_demands(self, final, newest):
        rng, bank, pick = self.rng, self.load.bank, self.rng.choice
        for _ in range(8):
            provider = pick([0, 1, pick(list(self.load.providers))])
            payer, start = pick(self.payers[:2] * 2 + self.payers), pick([0, 0, 0, PAGE_KEYS, 2**32 - PAGE_KEYS])
            sender, subject, pages = pick([
                (bank, a("Accounts", start=start), 1),
                (bank, a("Providers", start=start), 1),
                (self.load.providers[provider], a("Pairs", provider=provider, start=start), 1),
                (payer.owner, a("Listing", account=payer.account["index"]), rng.randint(1, 3)),
            ])  # fmt: skip
            epoch = pick([final, newest, newest, rng.randint(final, newest)])
            flaw = rng.randrange(16)
            sender = self.load.key() if flaw == 0 else sender
            epoch = {1: final - 1, 2: newest + 9}.get(flaw, epoch)
            pages = {3: 0, 4: 2**32 - 1}.get(flaw, pages)
            subject = {**subject, "start": 5} if flaw == 5 and "start" in subject else subject
            demand = {"hub": self.hub.hub, "epoch": epoch, "subject": subject}
            yield sender, a("Demand", demand=demand, pages=pages)
        empty = a("Accounts", opening={"steps": [], "leaves": []})
        yield bank, a("Answer", demand=demand, page=0, answer=empty)

    async def newcomers(self, troupe):
        """Demands what no root holds, and the hub may not have heard of: a new account, and a new provider."""
        load, hub = self.load, self.hub.hub
        async for _ in troupe.rounds(4):
            payer, provider = await asyncio.gather(load.open_account(self.hub, 1), load.register_provider())
            epoch = (await load.ledger.ask(a("Hub", hub=hub)))["newest"]["root"]["epoch"]
            wanted = [
                (payer.owner, a("Listing", account=payer.account["index"])),
                (load.providers[provider], a("Pairs", provider=provider, start=0)),
            ]
            await self.fund(key for key, _ in wanted)
            demands = ((key, {"hub": hub, "epoch": epoch, "subject": subject}) for key, subject in wanted)
            await asyncio.gather(*(self.send(key, a("Demand", demand=demand, pages=1)) for key, demand in demands))

    async def slanders(self, troupe):
        await self.each_block(troupe, self.some_slanders)

    def some_slanders(self, final, newest):
        hub, stranger, pair = self.hub.hub, self.load.key(), self.rng.choice(list(self.hub.kept))
        new = self.rng.randint(final, newest)
        old = self.rng.randrange(max(1, new - 4), new)
        evidence = [*self.shorted(pair, new, stranger), *self.accounts(pair[0], old, new), *self.fell(pair, old, new)]
        actions = [a("Challenge", hub=hub, evidence=each) for each in evidence]
        leaves = self.hub.archive.leaves(new)
        actions.append(self.rng.choice(Rescue(self.load, self.hub).presentations(leaves)))
        actions.append(a("Refund", account={"hub": hub, "index": pair[0]}, proof=leaves.account_proof(pair[0])))
        actions += [a("Compensate", hub=hub, provider=0), a("Freeze", hub=hub)]
        return ((stranger, action) for action in self.rng.sample(actions, 8))

    def shorted(self, pair, epoch, stranger):
        leaves = self.hub.archive.leaves
        sealed = leaves(epoch).pairs.get(pair[1], {}).get(pair[0], {}).get("total")
        totals = self.hub.kept[pair]
        _, receipt = self.hub.evidence(pair, sealed if sealed in totals else min(totals))
        true = a("Shorted", hub_key=self.hub.key, receipt=receipt, epoch=epoch, proof=leaves(epoch).pair_proof(*pair))
        richer = {**receipt["statement"], "total": 1 << 40}
        yield true
        yield {**true, "receipt": self.hub.evidence(pair, max(totals))[1]}  # above the leaf, but of a later epoch
        yield {**true, "receipt": {**receipt, "statement": richer}}
        yield {**true, "receipt": sign_receipt(stranger, richer), "hub_key": stranger.public}
        yield {**true, "proof": leaves(1).pair_proof(*pair)}
        yield {**true, "proof": leaves(epoch).pair_proof(pair[0], pair[1] ^ 1)}  # to pass for a proof of absence
        yield {**true, "proof": {**true["proof"], "pair": None}}
        other = self.load.hubs[0]
        for foreign, totals in list(other.kept.items())[:1]:
            receipt, proof = other.evidence(foreign, max(totals))[1], leaves(epoch).pair_proof(*foreign)
            yield {**true, "receipt": receipt, "proof": proof, "hub_key": self.rng.choice([other, self.hub]).key}

    def accounts(self, index, old, new):
        leaves = self.hub.archive.leaves
        for account in (index, self.payers[2].account["index"], 1 << 20):
            yield a("Account", account=account, epoch=new, proof=leaves(new).account_proof(account))
        true = a("Account", account=index, epoch=new, proof=leaves(new).account_proof(index))
        yield {**true, "proof": {**true["proof"], "leaf": {**true["proof"]["leaf"], "released": 1 << 60}}}
        yield {**true, "proof": leaves(new).account_proof(index ^ 1)}
        yield {**true, "proof": None}
        yield {**true, "epoch": new + 1000}

    def fell(self, pair, old, new):
        index, provider = pair
        for about, prove in [
            (a("AccountFell", account=index), lambda leaves: leaves.account_proof(index)),
            (a("ProviderFell", provider=provider), lambda leaves: leaves.provider_proof(provider)),
            (a("PairFell", account=index, provider=provider), lambda leaves: leaves.pair_proof(index, provider)),
        ]:
            before, after = ({"epoch": it, "proof": prove(self.hub.archive.leaves(it))} for it in (old, new))
            yield {**about, "first": before, "second": after}
            yield {**about, "first": after, "second": before}
            yield {**about, "first": {**after, "epoch": old}, "second": {**before, "epoch": new}}
