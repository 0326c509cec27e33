"""The load: honest and dishonest payers and providers, all at once, with fresh random data."""

import asyncio
import contextlib
import copy
import itertools
from dataclasses import dataclass, field

import protocol_ledger
from borsh import a
from client import LOST, SILENCE_S, Group, HubLink, LedgerLink, hear
from connection import Connection
from protocol import Key, OddKey, delegate, sign_voucher, voucher_message
from protocol_ledger import attest, root_message
from stalls import patience

PROVIDERS = 9
RICH = 10**10
POCKET_MONEY = 10**7  # for fees and pairs
FLOOD = 7000  # transactions: more than a block holds
WEAK_KEY = "01" + "00" * 31  # the curve's neutral point, under which anyone can sign


@dataclass
class Payer:
    hub: Group
    owner: Key
    signer: Key
    account: dict
    totals: dict = field(default_factory=lambda: dict.fromkeys(range(PROVIDERS), 0))  # as the hub last told them


@dataclass
class Proofs:
    """What the validators have shown of one root."""

    accounts: dict
    providers: dict
    pairs: dict  # by (index, provider)

    def pair_proof(self, index, provider):
        return {"provider": self.providers[provider], "pair": self.pairs[index, provider]}


class Load:
    def __init__(self, rng, bank, strangers, ledger, hubs):
        self.rng, self.bank, self.strangers, self.hubs = rng, bank, strangers, hubs
        self.record = ledger.record
        self.ledger_links = [LedgerLink(ledger, replica) for replica in range(len(ledger.addresses))]
        self.providers, self.payees = {}, {}  # the hot and the cold key of each
        self.payers = []
        self.other_keys = []  # that may hold money at the end
        self.stopping = False

    # Small steps

    @property
    def ledger(self):
        return self.rng.choice(self.ledger_links)

    def key(self):
        return Key(self.rng.randbytes(32))

    def stranger(self):
        """A key that has money for fees, and no rights."""
        return self.rng.choice(self.strangers)

    def link(self, hub, provider=None, replica=None):
        provider = self.rng.randrange(PROVIDERS) if provider is None else provider
        relay = self.rng.choice([None, *hub.relays]) if replica is None else None
        replica = self.rng.randrange(len(hub.addresses)) if replica is None else replica
        return HubLink(hub, a("Provider", provider=provider), self.providers[provider], replica, self.providers, relay)

    def hand_over(self, voucher, price=None):
        return {"voucher": voucher, "attempt": self.rng.randbytes(8).hex(), "price": price}

    def offer(self, payer, provider, total, price=None):
        return self.hand_over(sign_voucher(payer.signer, payer.hub.ledger, payer.account, provider, total), price)

    def steps(self, payer, provider, count, priced):
        prices = [self.rng.randint(1, 200) for _ in range(count)]
        totals = (payer.totals[provider] + rise for rise in itertools.accumulate(prices))
        return [self.offer(payer, provider, total, price if priced else None) for total, price in zip(totals, prices)]

    async def pay(self, payer, link, submissions):
        if self.rng.random() < 0.2:
            link.return_to_relay()
        verdicts = await link.submit(submissions, per_frame=self.rng.choice([3, 20, 512]))
        for submission, verdict in zip(submissions, verdicts):
            provider, total = submission["voucher"]["provider"], submission["voucher"]["total"]
            if verdict["is"] == "Refused":
                total = verdict["refusal"].get("total", 0)
            if total > payer.totals.get(provider, total):
                payer.totals[provider] = total
                payer.hub.progress += 1
        return verdicts

    async def rounds(self, mean_pause_s):
        while not self.stopping:
            yield
            await asyncio.sleep(min(self.rng.expovariate(1 / mean_pause_s), 2 * mean_pause_s))

    async def pay_once(self, payer, provider, total):
        """Pays, as soon as the hub has read the block that makes it possible."""
        with contextlib.closing(self.link(payer.hub, provider)) as link:
            submission = self.offer(payer, provider, total)
            while (await self.pay(payer, link, [submission]))[0]["is"] != "Receipted":
                await asyncio.sleep(0.3)

    async def fund(self, key, amount=0):
        await self.ledger.execute(self.bank, a("Transfer", to=key.public, amount=amount + POCKET_MONEY))

    async def register_provider(self):
        key, payee = self.key(), self.key()
        await self.fund(key)
        executed = await self.ledger.execute(key, a("RegisterProvider", payee=payee.public))
        provider = executed["outcome"]["value"]["provider"]
        self.providers[provider], self.payees[provider] = key, payee
        return provider

    async def open_account(self, hub, deposit, key_type=Key):
        owner, signer = (key_type(self.rng.randbytes(32)) for _ in range(2))
        await self.fund(owner, deposit)
        executed = await self.ledger.execute(
            owner, a("OpenAccount", hub=hub.hub, signer=signer.public, deposit=deposit)
        )
        self.payers.append(payer := Payer(hub, owner, signer, executed["outcome"]["value"]["account"]))
        return payer

    def payers_at(self, hub):
        return {payer.account["index"]: payer for payer in self.payers if payer.hub is hub}

    async def posted_root(self, hub, seen=0, epoch=1):
        """Waits for a root on the ledger that has seen this block and is no older than this epoch."""
        while True:
            posted = (await self.ledger.ask(a("Hub", hub=hub.hub)))["newest"]
            if posted and posted["root"]["seen"] >= seen and posted["root"]["epoch"] >= epoch:
                return posted["root"]
            await asyncio.sleep(0.5)

    async def find(self, hub, query, epoch=1):
        """Asks one validator after another for proofs under a posted root, of this epoch or a later one."""
        began, key = self.record.now(), self.providers.get(query.get("provider"))
        while True:
            for validator in self.rng.sample(hub.validators, len(hub.validators)):
                if found := await validator.ask(hub, query, epoch, key):
                    self.record.write("proved", hub=hub.hub, began=began)
                    return found
            await asyncio.sleep(0.25)

    async def prove(self, hub, tree, key, seen=0):
        """A proof of an account's or a provider's leaf, with its root's epoch."""
        found = await self.find(hub, a(tree, keys=[key]), (await self.posted_root(hub, seen))["epoch"])
        return {"epoch": found["root"]["epoch"], "proof": found["proofs"][0]}

    async def proofs_of(self, hub, epoch):
        """Every proof that an exit needs, at a hub whose last root is of this epoch."""
        indexes, providers = list(self.payers_at(hub)), list(self.providers)
        accounts = await self.find(hub, a("Accounts", keys=indexes), epoch)
        pages = await asyncio.gather(
            *(self.find(hub, a("Pairs", provider=it, keys=indexes), epoch) for it in providers)
        )
        proofs = Proofs(dict(zip(indexes, accounts["proofs"])), {}, {})
        for provider, page in zip(providers, pages):
            proofs.providers[provider] = page["provider"]
            proofs.pairs.update({(index, provider): proof for index, proof in zip(indexes, page["proofs"])})
        return proofs

    async def ask_back(self, payer, amount):
        """Requests a withdrawal, and returns the request's block."""
        request = a("RequestWithdrawal", account=payer.account, amount=amount)
        return (await self.ledger.execute(payer.owner, request))["height"]

    async def withdraw(self, payer, amount):
        proven = await self.prove(payer.hub, "Accounts", payer.account["index"], await self.ask_back(payer, amount))
        action = a("Withdraw", account=payer.account, **proven)
        await asyncio.gather(self.ledger.execute(payer.owner, action), self.ledger.execute(self.stranger(), action))

    async def claim(self, provider, stale=(), hubs=None):
        """Claims from every hub: twice as the provider, and once as a stranger who adds bad rows."""
        rows = [{"hub": hub.hub, **await self.prove(hub, "Providers", provider)} for hub in hubs or self.hubs]
        bad = [{**rows[0], "epoch": 1 << 30}, *(inflated(row) for row in rows if row["proof"])]
        claim = self.ledger.sign(self.providers[provider], a("Claim", provider=provider, rows=rows))
        padded = self.ledger.sign(self.stranger(), a("Claim", provider=provider, rows=[*bad, *stale, *rows, *rows]))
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
                sign_voucher(payer.signer, ledger, account, provider, self.rng.randint(0, payer.totals[provider])),
                sign_voucher(payer.signer, ledger, account, provider, (1 << 64) - 1),
            ]
            unsigned = {"account": account, "provider": provider, "total": higher}
            nearly_valid = payer.signer.nearly_sign(voucher_message(ledger, unsigned))
            vouchers.append({**unsigned, "signature": self.rng.choice(nearly_valid)})
            mispriced = [self.offer(payer, provider, higher, price) for price in (49, 51)]
            await self.pay(payer, link, self.rng.sample([old, *mispriced, *map(self.hand_over, vouchers)], 8))

    async def eavesdropper(self, payer):
        """A provider that has seen vouchers for others, and submits them with no delegation or a false one."""
        # A copy of the key has its own connections to relays, on which no other link sends a delegation.
        hub, ours = payer.hub, copy.copy(self.providers[0])
        async for _ in self.rounds(0.5):
            victim = self.rng.choice([PROVIDERS - 1, PROVIDERS - 1, 1 << 31])
            theirs = self.providers[PROVIDERS - 1]
            false_delegations = [
                delegate(ours, hub.ledger, victim, ours.public),
                delegate(theirs, hub.ledger, victim, self.providers[1].public),
                delegate(theirs, self.rng.randbytes(8).hex(), victim, ours.public),
            ]
            own = self.offer(payer, 0, 0)
            with contextlib.suppress(*LOST), contextlib.closing(self.link(hub, 0)) as link:
                link.provider_keys = {0: ours}
                connection = await link.connect()
                self.record.write("eavesdropping", connection=connection.id)
                connection.send(a("Delegate", delegations=self.rng.sample(false_delegations, self.rng.randrange(2))))
                copies = [hub.stamp(each) for each in (own, self.offer(payer, victim, 1), own)]
                connection.send(a("Submit", submissions=copies))
                await hear(connection)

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
        links = [HubLink(payer.hub, a("Payer", index=index), key, index)]
        for relay in None, self.rng.choice(payer.hub.relays):
            links.append(HubLink(payer.hub, a("Provider", provider=provider), None, index, self.providers, relay))
        async for _ in self.rounds(0.15):
            whose = index if self.rng.random() < 0.8 else self.rng.choice(others).account["index"]
            about = {"index": whose, "provider": self.rng.choice([provider, self.rng.randrange(PROVIDERS)])}
            query = self.rng.choice([a("Balance", index=whose), a("Pair", **about)])
            await self.rng.choices(links, [2, 1, 1])[0].ask(query)
            if self.rng.random() < 0.1:
                links[-1].return_to_relay()
            if self.rng.random() < 0.1:
                await self.ledger.ask(a("Account", account=payer.account))
                await self.ledger.ask(a("Balance", key=self.rng.choice([self.providers, self.payees])[provider].public))

    async def proof_reader(self, payer):
        """Asks for a proof under each new root, and for a provider's pairs under keys that must not see them."""
        hub, index = payer.hub, payer.account["index"]
        async for _ in self.rounds(0.7):
            provider = self.rng.randrange(PROVIDERS)
            pairs = a("Pairs", provider=provider, keys=[index, self.rng.randrange(20)])
            queries = [pairs, a("Accounts", keys=pairs["keys"]), a("Providers", keys=[provider, 1 << 20])]
            epoch = (await self.posted_root(hub))["epoch"]
            await self.find(hub, self.rng.choice(queries), epoch)
            outsiders = [None, payer.owner, self.payees[provider], self.providers[(provider + 1) % PROVIDERS]]
            await self.rng.choice(hub.validators).ask(hub, pairs, key=self.rng.choice(outsiders))
            # The next root may be signed already, but nothing may be proven under it until it is posted.
            await self.rng.choice(hub.validators).ask(hub, queries[1], epoch + 1)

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
        """Tries to speak for a payer, a provider, an operator, a relay and a hub, and to use the ledger without paying."""
        stranger, hub = self.stranger(), payer.hub
        parties = [a("Payer", index=payer.account["index"]), a("Provider", provider=0), a("Operator"), a("Relay")]
        async for _ in self.rounds(1):
            key = self.rng.choice([stranger, None])
            await knock(hub.connect(self.rng.randrange(len(hub.addresses)), key), hub.hello(self.rng.choice(parties)))
            ledger = self.ledger.group
            private = Connection.open(
                self.record, protocol_ledger, ledger, self.rng.choice(ledger.admitted_addresses), key
            )
            await knock(private, a("Hello", version=protocol_ledger.VERSION, ledger=ledger.ledger))
            root = await self.posted_root(hub)
            root = {**root, "epoch": root["epoch"] + self.rng.randrange(4)}
            actions = [
                a("PostRoot", root=root, hub=attest(stranger, root_message(root)), validators=[]),
                a("RequestWithdrawal", account=payer.account, amount=1),
                a("Deposit", account=payer.account, amount=RICH),
                a("OpenAccount", hub=hub.hub, signer=WEAK_KEY, deposit=0),
            ]
            forged = self.ledger.sign(self.bank, a("Transfer", to=stranger.public, amount=1))
            await self.ledger.call("Submit", transaction={**forged, "signature": self.rng.randbytes(64).hex()})
            await self.ledger.call("Submit", transaction=self.ledger.sign(self.key(), self.rng.choice(actions)))
            await asyncio.gather(*(self.ledger.execute(stranger, action) for action in actions))

    async def read_block(self, link, height):
        """Reads a whole block, and the roots that it posts."""
        entries = []
        while True:
            block = await link.ask(a("Block", height=height, skip=len(entries)))
            entries += block["entries"]
            if len(entries) >= block["header"]["transactions"]:
                break
        for effect in (entry["outcome"].get("value", {}) for entry in entries):
            if effect.get("is") == "RootPosted" and effect["hub"] < len(self.hubs):  # any other is the thief's
                await link.ask(a("Root", hub=effect["hub"], epoch=effect["epoch"]))
                hub = self.hubs[effect["hub"]]
                hub.epoch = max(hub.epoch, effect["epoch"])

    async def watch_blocks(self):
        for height in itertools.count(1):
            await self.read_block(self.ledger, height)

    # The three acts

    async def prepare(self):
        """Registers the providers and opens the accounts, on the ledger. Returns the cast, ready to run."""
        deposits = [RICH, RICH, 100, 2000, 3000, 10_000]
        opening = [asyncio.gather(*(self.open_account(hub, each) for each in deposits)) for hub in self.hubs]
        odd = asyncio.gather(*(self.open_account(hub, RICH, OddKey) for hub in self.hubs))
        await asyncio.gather(*(self.register_provider() for _ in range(PROVIDERS)))
        cast = [self.streamer(payer, provider, 2, 0.5) for payer in await odd for provider in range(3)]
        for whale, trader, *poor in await asyncio.gather(*opening):
            cast += [self.streamer(whale, 0, 150, 0.5), self.streamer(whale, 1, 3, 0.02)]
            cast += [self.streamer(whale, provider, 10, 0.1 * provider) for provider in range(2, PROVIDERS)]
            cast += [self.twins(trader, 0), self.twins(trader, 1), self.cheat(trader, 2)]
            cast += [*map(self.spendthrift, poor), *map(self.inquirer, [whale, trader, poor[0]])]
            cast += [
                self.newcomer(whale.hub),
                self.intruder(trader),
                self.eavesdropper(trader),
                self.proof_reader(whale),
            ]
        return cast + [self.claimant(provider) for provider in range(0, PROVIDERS, 2)]

    async def flood(self):
        """Offers the ledger more than a block holds, just after a block."""
        link = self.ledger
        transactions = []
        for _ in range(FLOOD):
            transactions.append(link.sign(self.bank, a("Transfer", to=self.providers[0].public, amount=1)))
            await asyncio.sleep(0)
        await link.reach(link.height + 1)
        await asyncio.gather(*(link.call("Submit", transaction=transaction) for transaction in transactions))

    async def wind_up(self):
        """Everyone takes out all that is theirs, during a flood."""
        # Each withdrawal waits for a root sealed after its request, and so after the last receipt.
        await asyncio.gather(self.flood(), *(self.withdraw(payer, 2 * RICH) for payer in self.payers))
        await asyncio.gather(*map(self.claim, self.providers))

    async def cash_out(self, hub):
        """Everyone takes out all that is theirs at one live hub."""
        await asyncio.gather(*(self.withdraw(payer, 2 * RICH) for payer in self.payers_at(hub).values()))
        await asyncio.gather(*(self.claim(provider, hubs=[hub]) for provider in self.providers))

    async def read_books(self, others):
        keys = [self.bank, *self.providers.values(), *self.payees.values(), *self.other_keys, *others]
        keys += [payer.owner for payer in self.payers]
        queries = [a("Hubs", start=0), *(a("Balance", key=key.public) for key in keys)]
        queries += [a("Provider", provider=provider) for provider in self.providers]
        queries += [a("Account", account=payer.account) for payer in self.payers]
        await asyncio.gather(*map(self.ledger.ask, queries))
        last = self.ledger_links[0].group.progress
        self.record.write("settled", height=last)
        await asyncio.gather(*(self.read_block(self.ledger, height) for height in range(1, last + 1)))


async def knock(connecting, hello):
    with contextlib.suppress(*LOST):
        async with patience(SILENCE_S):
            with contextlib.closing(await connecting) as connection:
                connection.send(hello)
                await hear(connection)


def inflated(row):
    pairs = row["proof"]["leaf"]["pairs"]
    return {**row, "proof": {**row["proof"], "leaf": {"pairs": {**pairs, "sum": pairs["sum"] + 1}}}}
