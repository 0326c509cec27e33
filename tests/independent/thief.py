"""A thief who holds a hub's hot key. The load plays that hub itself, against the real validators and the real ledger.

The thief offers every kind of false root and posts every kind of false certificate. It then does what the documents
say that it can do: it gives receipts that no root honours. That also shows that its other offers were well formed.
"""

import asyncio
import contextlib

import protocol_validator
from borsh import a
from client import LOST, Group, hear
from protocol import Leaves, OddKey, root_id, sign_receipt, sign_voucher, voucher_message
from protocol_ledger import attest, root_message
from rescue import Rescue

DEPOSIT, ASKED, MAX_PAIRS, NOBODY = 1000, 50, 3, 1 << 20
FIRST = {(0, 0): 100, (0, 1): 200}  # the totals of root 1, by (account, provider)
SECOND = {(0, 0): 150, (0, 1): 200}
PASSING = ("UnknownHub", "LedgerBehind", "Refilling")  # refusals that end once the validator has caught up


def leaves(totals, released=2 * ASKED, **changes):
    """The true leaves for these totals, except that `changes` adds a pair of amounts to a field of the two accounts."""
    accounts = {index: dict(deposited=DEPOSIT, spent=0, released=0) for index in (0, 1)}
    accounts[0]["released"] = released
    pairs = {}
    for (index, provider), total in totals.items():
        pairs.setdefault(provider, {})[index] = {"total": total}
        accounts[min(index, 1)]["spent"] += total
    for name, amounts in changes.items():
        for index, amount in enumerate(amounts):
            accounts[index][name] += amount
    return Leaves(accounts, pairs)


class Thief:
    def __init__(self, load, validators):
        self.load, self.validators = load, validators
        self.key = OddKey(load.rng.randbytes(32))
        self.hub, self.payers = None, None
        self.header = dict(epoch=1, previous="00" * 32)

    async def steal(self):
        load = self.load
        await self.have_hub_admitted()
        opened = await asyncio.gather(*(load.open_account(self.hub, DEPOSIT) for _ in range(2)))
        self.payers = sorted(opened, key=lambda payer: payer.account["index"])
        self.header["seen"] = first_seen = await load.ask_back(self.payers[0], ASKED)
        first = self.offer(FIRST, released=ASKED)
        await self.post(first["root"], await self.certify(first))

        seen = await load.ask_back(self.payers[0], ASKED)
        self.header = dict(epoch=2, previous=root_id(first["root"]), seen=seen)
        await asyncio.gather(*(self.lie_to(each, first_seen) for each in self.validators))
        # It receipts more than the payer has, and then has a root certified that leaves those receipts out.
        signed = sum(self.receipt(provider, load.rng.randint(800, 1700)) for provider in (0, 1))
        short = self.offer(SECOND)
        certificate = await self.certify(short)
        rival = self.offer({**SECOND, (0, 0): 151})
        await asyncio.gather(*(self.send(each, rival, "SignedAnother") for each in self.validators))
        await self.post_false_certificates(short["root"], rival["root"], certificate)
        await self.post(short["root"], certificate[:3])

        proofs = await load.proofs_of(self.hub, 2)
        _, receipt = self.hub.evidence((0, 0), *self.hub.kept[0, 0])
        fraud = a("ProveFraud", hub_key=self.hub.key, receipt=receipt, epoch=2, proof=proofs.pair_proof(0, 0))
        await load.ledger.execute(load.stranger(), fraud)
        load.record.write("robbed", hub=self.hub.hub, signed=[signed, 0], rooted=[*SECOND.values()])
        if await load.ledger.ask(a("Freeze", hub=self.hub.hub)):
            await Rescue(load, self.hub).get_everyone_out()

    async def have_hub_admitted(self):
        load, owner = self.load, self.load.key()
        load.other_keys.append(owner)
        keys = [each.key for each in self.validators]
        admission = dict(key=self.key.public, owner=owner.public, addresses=["nowhere:1"], relays=[], validators=keys)
        admit = a("AdmitHub", admission={**admission, "quorum": 3, "max_pairs": MAX_PAIRS})
        executed, *_ = await asyncio.gather(
            load.ledger.execute(load.bank, admit),
            load.ledger.execute(load.stranger(), admit),
            load.ledger.execute(load.bank, a("AdmitHub", admission={**admit["admission"], "quorum": 2})),
        )
        hub = executed["outcome"]["value"]["hub"]
        self.hub = Group(load.record, load.hubs[0].ledger, hub, self.key.public, [], validators=self.validators)

    def offer(self, totals, header=(), **changes):
        """A root, and the changes that go with it. The payers have signed every total."""
        under = leaves(totals, **changes)
        root = {"ledger": self.hub.ledger, "hub": self.hub.hub, **self.header, **under.nodes(), **dict(header)}
        accounts = [{"key": index, "leaf": leaf} for index, leaf in under.accounts.items()]
        pairs = [{"total": total, "voucher": self.voucher(*pair, total)} for pair, total in sorted(totals.items())]
        return {"root": root, "accounts": accounts, "pairs": pairs, "key": self.key}

    def voucher(self, index, provider, total):
        account = {"hub": self.hub.hub, "index": index}
        return sign_voucher(self.payers[min(index, 1)].signer, self.hub.ledger, account, provider, total)

    def lies(self, first_seen):
        """Yields the refusal that each false offer of root 2 should get, and the offer."""
        true = self.offer(SECOND)
        yield "WrongKey", {**true, "key": self.load.stranger()}
        yield "WrongHub", self.offer(SECOND, {"hub": 0})
        yield "Stale", self.offer(SECOND, {"epoch": 1})
        yield "LedgerBehind", self.offer(SECOND, {"epoch": 3})
        yield "LedgerBehind", self.offer(SECOND, {"seen": 1 << 40})
        yield "WrongPrevious", self.offer(SECOND, {"previous": "00" * 32})
        yield "SeenFell", self.offer(SECOND, {"seen": first_seen - 1})
        yield "WrongSum", self.offer(SECOND, deposited=(1, 0))
        yield "Malformed", {**true, "accounts": true["accounts"][::-1]}
        yield "UnknownProvider", self.offer({**SECOND, (0, NOBODY): 1})
        yield "UnknownAccount", self.offer({**SECOND, (NOBODY, 0): 1})
        yield "PairFell", self.offer({(0, 0): 150, (0, 1): 199})
        yield "TooManyPairs", self.offer({**SECOND, (1, 0): 1, (1, 1): 1})
        yield "WrongDeposited", self.offer(SECOND, deposited=(-1, 1))
        yield "WrongSpent", self.offer(SECOND, spent=(-1, 1))
        yield "Overdrawn", self.offer({**SECOND, (0, 0): DEPOSIT - 200 - 2 * ASKED + 1})
        yield "WrongReleased", self.offer(SECOND, released=2 * ASKED - 1)
        yield "WrongReleased", self.offer(SECOND, released=2 * ASKED + 1)
        yield "WrongTrees", {**true, "root": self.offer({(0, 0): 350})["root"]}  # one pair has swallowed the other
        risen, unchanged = true["pairs"]
        message = voucher_message(self.hub.ledger, risen["voucher"])
        forgeries = [self.key.sign(message), self.voucher(0, 0, 149)["signature"], self.voucher(0, 1, 150)["signature"]]
        for signature in forgeries + self.payers[0].signer.nearly_sign(message):
            forged = {**risen, "voucher": {**risen["voucher"], "signature": signature}}
            yield "BadVoucher", {**true, "pairs": [forged, unchanged]}

    async def lie_to(self, validator, first_seen):
        for refusal, offer in self.lies(first_seen):
            await self.send(validator, offer, refusal)

    async def certify(self, offer):
        replies = await asyncio.gather(*(self.send(each, offer, "Signed") for each in self.validators))
        return [{"key": each.key, "signature": reply["signature"]} for each, reply in zip(self.validators, replies)]

    async def send(self, validator, offer, expected):
        """Makes an offer until the validator gives its verdict, and records that."""
        while True:
            began = self.load.record.now()
            with contextlib.suppress(*LOST):
                reply = await self.converse(validator, offer)
                refusal = reply.get("refusal", reply)
                verdict = refusal.get("flaw", refusal)["is"]
                if verdict == expected or verdict not in PASSING:
                    about = dict(validator=validator.name, hub=self.hub.hub, root=offer["root"], began=began)
                    self.load.record.write("offered", **about, expected=expected, verdict=verdict)
                    return reply
            await asyncio.sleep(0.25)

    async def converse(self, validator, offer):
        with contextlib.closing(await validator.connect_as_peer(offer["key"])) as connection:
            connection.send(a("Hello", version=protocol_validator.VERSION, ledger=self.hub.ledger, hub=self.hub.hub))
            connection.send(a("Offer", root=offer["root"]))
            while (reply := await hear(connection))["is"] in ("Working", "SendChanges"):
                if reply["is"] == "SendChanges":
                    connection.send(a("Accounts", leaves=offer["accounts"]))
                    connection.send(a("Pairs", changes=offer["pairs"]))
                    connection.send(a("OfferEnd"))
            return reply

    def post(self, root, certificate, key=None):
        action = a("PostRoot", root=root, hub=attest(key or self.key, root_message(root)), validators=certificate)
        return self.load.ledger.execute(self.load.stranger(), action)

    async def post_false_certificates(self, root, rival, certificate):
        two, stranger = certificate[:2], self.load.key()
        await asyncio.gather(
            self.post(root, two),
            self.post(root, [*two, two[0]]),
            self.post(root, [*two, attest(stranger, root_message(root))]),
            self.post(root, [*two, attest(self.key, root_message(root))]),
            self.post(root, [*two, {**certificate[2], "signature": certificate[3]["signature"]}]),
            self.post(root, certificate, key=stranger),
            self.post(rival, certificate),
        )

    def receipt(self, provider, total):
        submission = self.load.offer(self.payers[0], provider, total)
        answer = a("Receipted", previous=0, epoch=2, attempt=submission["attempt"])
        statement = {"ledger": self.hub.ledger, **submission["voucher"], **answer}
        self.hub.keep([submission], {"answers": [answer], "proof": sign_receipt(self.key, statement)["proof"]})
        return total
