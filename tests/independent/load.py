"""The load: honest and dishonest payers and providers, all at once, with fresh random data."""

import asyncio
import contextlib
import itertools
from dataclasses import dataclass, field

from borsh import a
from client import LOST, SILENCE_S, Group, HubLink, LedgerLink, hear
from protocol import Key, sign_voucher

PROVIDERS = 9
RICH = 10**10
FLOOD = 7000  # transactions: more than a block holds
WEAK_KEY = "01" + "00" * 31  # the curve's neutral point, under which anyone can sign


@dataclass
class Payer:
    hub: Group
    owner: Key
    signer: Key
    account: dict
    totals: dict = field(default_factory=lambda: dict.fromkeys(range(PROVIDERS), 0))  # as the hub last told them


class Load:
    def __init__(self, rng, bank, ledger, hubs):
        self.rng, self.bank, self.hubs, self.record = rng, bank, hubs, ledger.record
        self.ledger_links = [LedgerLink(ledger, replica) for replica in range(len(ledger.addresses))]
        self.providers, self.payers = {}, []
        self.doubtful = []  # (hub, submission) that were refused once, though a lost copy might yet be accepted
        self.stopping = False

    # Small steps

    @property
    def ledger(self):
        return self.rng.choice(self.ledger_links)

    def key(self):
        return Key(self.rng.randbytes(32))

    def link(self, hub, provider=None, replica=None):
        provider = self.rng.randrange(PROVIDERS) if provider is None else provider
        replica = self.rng.randrange(len(hub.addresses)) if replica is None else replica
        return HubLink(hub, a("Provider", provider=provider), self.providers[provider], replica)

    def hand_over(self, voucher, price=None):
        return {"voucher": voucher, "attempt": self.rng.randbytes(8).hex(), "price": price}

    def offer(self, payer, provider, total, price=None):
        return self.hand_over(sign_voucher(payer.signer, payer.hub.ledger, payer.account, provider, total), price)

    def steps(self, payer, provider, count, priced):
        prices = [self.rng.randint(1, 200) for _ in range(count)]
        totals = (payer.totals[provider] + rise for rise in itertools.accumulate(prices))
        return [self.offer(payer, provider, total, price if priced else None) for total, price in zip(totals, prices)]

    async def pay(self, payer, link, submissions):
        verdicts = await link.submit(submissions, per_frame=self.rng.choice([3, 20, 512]))
        for submission, verdict in zip(submissions, verdicts):
            provider, total = submission["voucher"]["provider"], submission["voucher"]["total"]
            if verdict["is"] == "Refused":
                self.doubtful.append((link.group, submission))
                total = verdict["refusal"].get("total", 0)
            if total > payer.totals.get(provider, total):
                payer.totals[provider] = total
                payer.hub.progress += 1
        return verdicts

    async def rounds(self, mean_pause_s):
        while not self.stopping:
            yield
            await asyncio.sleep(min(self.rng.expovariate(1 / mean_pause_s), 2 * mean_pause_s))

    async def register_provider(self):
        key = self.key()
        executed = await self.ledger.execute(key, a("RegisterProvider"))
        self.providers[provider := executed["outcome"]["value"]["provider"]] = key
        return provider

    async def open_account(self, hub, deposit):
        owner, signer = self.key(), self.key()
        await self.ledger.execute(self.bank, a("Transfer", to=owner.public, amount=deposit))
        executed = await self.ledger.execute(
            owner, a("OpenAccount", hub=hub.hub, signer=signer.public, deposit=deposit)
        )
        self.payers.append(payer := Payer(hub, owner, signer, executed["outcome"]["value"]["account"]))
        return payer

    async def final_root(self, hub, seen=0, epoch=1):
        """Waits for a final root that has seen this block and is no older than this epoch."""
        while True:
            posted = (await self.ledger.ask(a("Hub", hub=hub.hub)))["newest_final"]
            if posted and posted["root"]["seen"] >= seen and posted["root"]["epoch"] >= epoch:
                return posted["root"]
            await asyncio.sleep(0.5)

    async def prove(self, hub, query, seen=0):
        """A proof from the hub against a final root, with that root's epoch."""
        with contextlib.closing(HubLink(hub, a("Anyone"), None, self.rng.randrange(len(hub.addresses)))) as link:
            while True:
                epoch = (await self.final_root(hub, seen))["epoch"]
                if finding := await link.ask({**query, "epoch": epoch}):
                    return {"epoch": epoch, "proof": finding["proof"]}

    async def withdraw(self, payer, amount):
        request = a("RequestWithdrawal", account=payer.account, amount=amount)
        height = (await self.ledger.execute(payer.owner, request))["height"]
        proven = await self.prove(payer.hub, a("AccountProof", index=payer.account["index"]), seen=height)
        action = a("Withdraw", account=payer.account, **proven)
        await asyncio.gather(self.ledger.execute(payer.owner, action), self.ledger.execute(self.key(), action))

    async def claim(self, provider, stale=(), hubs=None):
        """Claims from every hub: twice as the provider, and once as a stranger who adds bad rows."""
        query = a("ProviderProof", provider=provider)
        rows = [{"hub": hub.hub, **await self.prove(hub, query)} for hub in hubs or self.hubs]
        bad = [{**rows[0], "epoch": 1 << 30}, *(inflated(row) for row in rows if row["proof"])]
        claim = self.ledger.sign(self.providers[provider], a("Claim", provider=provider, rows=rows))
        padded = self.ledger.sign(self.key(), a("Claim", provider=provider, rows=[*bad, *stale, *rows, *rows]))
        await asyncio.gather(*(self.ledger.settle(transaction) for transaction in (claim, claim, padded)))
        await self.ledger.settle(claim)
        return rows

    # The cast

    async def streamer(self, payer, provider, burst, pause_s):
        """Pipelines one pair's vouchers."""
        link = self.link(payer.hub, provider)
        async for _ in self.rounds(pause_s):
            count = self.rng.randint(1, burst)
            await self.pay(payer, link, self.steps(payer, provider, count, priced=self.rng.random() < 0.5))
            if self.rng.random() < 0.02:
                await link.move_on()  # or else all would end up at the replicas that failed least lately

    async def twins(self, payer, provider):
        """Provider instances that share nothing, racing with one voucher or with neighbouring ones."""
        links = [self.link(payer.hub, provider, replica) for replica in range(3)]
        async for _ in self.rounds(0.15):
            first, second, third = self.steps(payer, provider, 3, priced=self.rng.random() < 0.7)
            replayed = self.hand_over(first["voucher"], first["price"])
            race = self.rng.choice([(first, first, first), (first, replayed, second), (third, second, first)])
            await asyncio.gather(*(self.pay(payer, link, [each]) for link, each in zip(links, race)))

    async def cheat(self, payer, provider):
        """Pays, and then tries everything that must not count as a payment."""
        link, paid = self.link(payer.hub, provider), []
        ledger, account = payer.hub.ledger, payer.account
        async for _ in self.rounds(0.3):
            paid += self.steps(payer, provider, 2, priced=False)
            await self.pay(payer, link, paid[-2:])
            old, newest, higher = self.rng.choice(paid), paid[-1], payer.totals[provider] + 50
            elsewhere = {**account, "hub": (account["hub"] + 1) % len(self.hubs)}
            vouchers = [
                old["voucher"],
                newest["voucher"],
                {**newest["voucher"], "total": higher},
                {**newest["voucher"], "provider": (provider + 1) % PROVIDERS},
                {**newest["voucher"], "signature": self.rng.randbytes(64).hex()},
                sign_voucher(payer.owner, ledger, account, provider, higher),
                sign_voucher(payer.signer, self.rng.randbytes(8).hex(), account, provider, higher),
                sign_voucher(payer.signer, ledger, elsewhere, provider, higher),
                sign_voucher(payer.signer, ledger, {**account, "index": 1 << 31}, provider, higher),
                sign_voucher(payer.signer, ledger, account, 1 << 31, 1),
                sign_voucher(payer.signer, ledger, account, provider, self.rng.randint(0, payer.totals[provider])),
                sign_voucher(payer.signer, ledger, account, provider, (1 << 64) - 1),
            ]
            mispriced = [self.offer(payer, provider, higher, price) for price in (49, 51)]
            await self.pay(payer, link, self.rng.sample([old, *mispriced, *map(self.hand_over, vouchers)], 8))

    async def spendthrift(self, payer):
        """Runs into its deposit from every provider at once, at times racing its own withdrawal, and tops up."""
        links = [self.link(payer.hub, provider) for provider in range(PROVIDERS)]

        async def spend(provider, pause_s):
            while not self.stopping:
                verdicts = await self.pay(payer, links[provider], self.steps(payer, provider, 3, priced=False))
                if (available := verdicts[0].get("refusal", {}).get("available")) is not None:
                    last = payer.totals[provider] + available
                    exact = [self.offer(payer, provider, total) for total in (last + 1, last, last + 1)]
                    return await self.pay(payer, links[provider], exact)
                await asyncio.sleep(pause_s)

        async for _ in self.rounds(0.2):
            amount = self.rng.randint(5_000, 30_000)
            await self.ledger.execute(self.bank, a("Deposit", account=payer.account, amount=amount))
            await asyncio.sleep(self.rng.random())
            # The next top-up waits for this withdrawal's root. That lets the checker work out `released` exactly.
            race = [self.withdraw(payer, self.rng.randint(1, amount))] if self.rng.random() < 0.3 else []
            await asyncio.gather(*race, *(spend(provider, 0.4 if race else 0) for provider in range(PROVIDERS)))

    async def inquirer(self, payer):
        """Asks a hub about its own money and about other people's, and asks the ledger too."""
        index, others = payer.account["index"], [other for other in self.payers if other.hub is payer.hub]
        key, provider = self.rng.choice([payer.owner, payer.signer]), self.rng.randrange(3)
        links = HubLink(payer.hub, a("Payer", index=index), key, index), self.link(payer.hub, provider)
        async for _ in self.rounds(0.15):
            whose = index if self.rng.random() < 0.8 else self.rng.choice(others).account["index"]
            about = {"index": whose, "provider": self.rng.choice([provider, self.rng.randrange(PROVIDERS)])}
            query = self.rng.choice([a("Balance", index=whose), a("Pair", **about), a("PairProof", **about)])
            await self.rng.choice(links).ask(query)
            if self.rng.random() < 0.1:
                await self.ledger.ask(a("Account", account=payer.account))
                await self.ledger.ask(a("Balance", key=self.providers[provider].public))

    async def claimant(self, provider):
        rows = []
        async for _ in self.rounds(1):
            rows = await self.claim(provider, stale=rows)

    async def newcomer(self, hub):
        """Opens accounts while the faults go on, and pays from each without waiting for the hub to hear of it."""
        link = self.link(hub)
        async for _ in self.rounds(0.5):
            payer = await self.open_account(hub, self.rng.randint(1, 1000))
            for provider in self.rng.sample(range(PROVIDERS), 4):
                await self.pay(payer, link, self.steps(payer, provider, 2, priced=True))
                await asyncio.sleep(0.1)

    async def intruder(self, payer):
        """Tries to speak for a payer, for a provider and for a hub."""
        stranger, hub = self.key(), payer.hub
        async for _ in self.rounds(1):
            party = self.rng.choice([a("Payer", index=payer.account["index"]), a("Provider", provider=0)])
            with contextlib.suppress(*LOST):
                async with asyncio.timeout(SILENCE_S):
                    replica, key = self.rng.randrange(len(hub.addresses)), self.rng.choice([stranger, None])
                    with contextlib.closing(await hub.connect(replica, key)) as connection:
                        connection.send(hub.hello(party))
                        await hear(connection)
            root = await self.final_root(hub)
            actions = [
                a("PostRoot", root={**root, "epoch": root["epoch"] + self.rng.randrange(4)}),
                a("RequestWithdrawal", account=payer.account, amount=1),
                a("Deposit", account=payer.account, amount=RICH),
                a("OpenAccount", hub=hub.hub, signer=WEAK_KEY, deposit=0),
            ]
            forged = self.ledger.sign(self.bank, a("Transfer", to=stranger.public, amount=1))
            await self.ledger.call("Submit", transaction={**forged, "signature": self.rng.randbytes(64).hex()})
            await asyncio.gather(*(self.ledger.execute(stranger, action) for action in actions))

    async def read_block(self, link, height):
        """Reads a whole block, the roots and answers that it posts, and what the archive has of those roots."""
        entries = []
        while True:
            block = await link.ask(a("Block", height=height, skip=len(entries)))
            entries += block["entries"]
            if len(entries) >= block["header"]["transactions"]:
                break
        for effect in (entry["outcome"].get("value", {}) for entry in entries):
            if effect.get("is") == "Answered":
                await link.ask(a("Answer", demand=effect["demand"], page=effect["page"]))
            if effect.get("is") == "RootPosted" and effect["hub"] < len(self.hubs):  # the rest are our own liars
                self.read_archive(self.hubs[effect["hub"]], effect["epoch"])
                await link.ask(a("Root", hub=effect["hub"], epoch=effect["epoch"]))

    def read_archive(self, hub, epoch):
        self.record.write("archived", hub=hub.hub, epoch=epoch, **hub.archive.report(epoch))

    async def watch_blocks(self):
        for height in itertools.count(1):
            await self.read_block(self.ledger, height)

    # The three acts

    async def prepare(self):
        """Registers the providers and opens the accounts, on the ledger. Returns the cast, ready to run."""
        deposits = [RICH, RICH, 100, 2000, 3000, 10_000]
        opening = [asyncio.gather(*(self.open_account(hub, each) for each in deposits)) for hub in self.hubs]
        await asyncio.gather(*(self.register_provider() for _ in range(PROVIDERS)))
        cast = []
        for whale, trader, *poor in await asyncio.gather(*opening):
            cast += [self.streamer(whale, 0, 150, 0.5), self.streamer(whale, 1, 3, 0.02)]
            cast += [self.streamer(whale, provider, 10, 0.1 * provider) for provider in range(2, PROVIDERS)]
            cast += [self.twins(trader, 0), self.twins(trader, 1), self.cheat(trader, 2)]
            cast += [*map(self.spendthrift, poor), *map(self.inquirer, [whale, trader, poor[0]])]
            cast += [self.newcomer(whale.hub), self.intruder(trader)]
        return cast + [self.claimant(provider) for provider in range(0, PROVIDERS, 2)]

    async def resolve_doubts(self, hubs):
        """Sends again all that was refused, so that every statement a hub has made is in the record."""
        for hub in hubs:
            with contextlib.closing(self.link(hub)) as link:
                await link.submit([submission for group, submission in self.doubtful if group is hub])

    async def flood(self):
        """Offers the ledger more than a block holds, just after a block."""
        link = self.ledger
        transactions = []
        for _ in range(FLOOD):
            transactions.append(link.sign(self.bank, a("Transfer", to=self.providers[0].public, amount=1)))
            await asyncio.sleep(0)
        await link.ask(a("Hubs"), at_least=link.height + 1)
        await asyncio.gather(*(link.call("Submit", transaction=transaction) for transaction in transactions))

    async def wind_up(self):
        """Everyone takes out all that is theirs, and then the books are read."""
        await self.resolve_doubts(self.hubs)
        # Each withdrawal waits for a root sealed after its request, and so after the last receipt.
        await asyncio.gather(self.flood(), *(self.withdraw(payer, 2 * RICH) for payer in self.payers))
        await asyncio.gather(*map(self.claim, self.providers))
        await self.read_books()

    async def read_books(self, others=()):
        keys = [self.bank, *self.providers.values(), *(payer.owner for payer in self.payers), *others]
        queries = [a("Hubs"), *(a("Balance", key=key.public) for key in keys)]
        queries += [a("Provider", provider=provider) for provider in self.providers]
        queries += [a("Account", account=payer.account) for payer in self.payers]
        await asyncio.gather(*map(self.ledger.ask, queries))
        last = self.ledger_links[0].group.progress
        self.record.write("settled", height=last)
        await asyncio.gather(*(self.read_block(self.ledger, height) for height in range(1, last + 1)))


def inflated(row):
    pairs = row["proof"]["leaf"]["pairs"]
    return {**row, "proof": {**row["proof"], "leaf": {"pairs": {**pairs, "sum": pairs["sum"] + 1}}}}
