"""Clients of a hub, a validator and the ledger. They carry on through faults and judge nothing: the checker does."""

import asyncio
import contextlib
import itertools
import random
from collections import defaultdict
from dataclasses import dataclass, field

import protocol
import protocol_ledger
import protocol_validator
from borsh import a
from connection import LOST, Connection, Record
from stalls import patience

SILENCE_S = 2
PAUSE_S = 0.05
VALIDATOR_WAIT_S = 2  # how long a validator may wait for a root before it answers


@dataclass
class Group:
    """How to reach the ledger (`hub` is None) or a hub."""

    record: Record
    ledger: str
    hub: int | None
    key: str
    addresses: list[str]
    progress: int = 0  # rises with each new receipt or block, so that a fault can last until service is back
    epoch: int = 0  # of the hub's newest root that we have seen in a block
    validators: list = field(default_factory=list)  # those that should hold the hub's leaves
    relays: list = field(default_factory=list)
    admitted_addresses: list = field(default_factory=list)  # of the ledger's listener for hubs and validators
    kept: dict = field(default_factory=lambda: defaultdict(dict))  # each receipt, by (index, provider) and by total
    voids: int = 0  # the most that the hub has told any of our connections of
    attempts: set = field(default_factory=set)  # all that have been sent

    def stamp(self, submission):
        """A copy to send now."""
        is_repeat = submission["attempt"] in self.attempts
        self.attempts.add(submission["attempt"])
        return {**submission, "voids": self.voids, "is_repeat": is_repeat}

    def keep(self, submissions, reply):
        answered = [each for each in zip(submissions, reply["answers"]) if each[1]["is"] == "Receipted"]
        run = [protocol.statement_of(self.ledger, submission["voucher"], answer) for submission, answer in answered]
        for place, (submission, _) in enumerate(answered):
            voucher = submission["voucher"]
            pair = voucher["account"]["index"], voucher["provider"]
            self.kept[pair][voucher["total"]] = submission, (run, reply["proof"], place)

    def evidence(self, pair, total):
        """The submission that earned a kept receipt, and that receipt."""
        submission, within = self.kept[pair][total]
        return submission, protocol.receipt_from(*within)

    @property
    def name(self):
        return "ledger" if self.hub is None else f"hub{self.hub}"

    async def connect(self, replica, key=None):
        wire = protocol_ledger if self.hub is None else protocol
        return await Connection.open(self.record, wire, self, self.addresses[replica], key)

    def hello(self, party):
        return a("Hello", version=protocol.VERSION, ledger=self.ledger, hub=self.hub, party=party)

    async def status(self, replica):
        """What one replica says of itself, or None if it does not answer."""
        with contextlib.suppress(*LOST):
            async with patience(SILENCE_S):
                with contextlib.closing(await self.connect(replica)) as connection:
                    if self.hub is None:
                        connection.send(a("Status", id=0))
                        return (await hear(connection))["status"]
                    connection.send(self.hello(a("Anyone")))
                    await hear(connection)
                    connection.send(a("Ask", id=0, query=a("Status")))
                    result = (await hear(connection))["result"]
                    return result["value"]["status"] if result["is"] == "Ok" else None


@dataclass(eq=False)
class Validator:
    """How to reach a validator."""

    record: Record
    name: str
    key: str
    address: str
    proof_address: str

    async def connect_as_peer(self, key):
        async with patience(SILENCE_S):
            return await Connection.open(self.record, protocol_validator.PEERS, self, self.address, key)

    async def ask(self, hub, query, at_least=0, key=None):
        """The finding, or None if it is denied or does not come."""
        request = dict(version=protocol_validator.VERSION, ledger=hub.ledger, hub=hub.hub, at_least=at_least)
        with contextlib.suppress(*LOST):
            async with patience(SILENCE_S):
                connection = await Connection.open(
                    self.record, protocol_validator.PROOFS, self, self.proof_address, key
                )
            with contextlib.closing(connection):
                connection.send({**request, "query": query})
                async with patience(VALIDATOR_WAIT_S + SILENCE_S):
                    return (await connection.receive()).get("value")


async def hear(connection, hub=None):
    while True:
        async with patience(SILENCE_S):
            reply = await connection.receive()
        if reply["is"] == "Goodbye":
            raise ConnectionResetError(reply["why"]["is"])
        if reply["is"] == "Voids" and hub:
            hub.voids = max(hub.voids, reply["count"])
        if reply["is"] not in ("SlowDown", "HoldBack", "CutOff", "Pong", "Voids"):
            return reply


class HubLink:
    """One party's connection to a hub, for one call at a time. It moves on when a replica fails it."""

    def __init__(self, group, party, key, replica, provider_keys=None, relay=None):
        self.group, self.party, self.key, self.replica = group, party, key, replica
        self.provider_keys = provider_keys  # the current ones, of its own provider and those that it may carry too
        self.relay = relay  # which it prefers to the replicas
        self.is_relayed = bool(relay)
        self.connection = None
        self.next_number = 0  # of a submission on this connection
        self.delegated = set()

    async def submit(self, submissions, per_frame=512):
        """Sends them all without waiting, and returns their verdicts."""
        verdicts = [None] * len(submissions)
        while places := [place for place, verdict in enumerate(verdicts) if not verdict]:
            try:
                connection = await self.connect()
                awaited = dict(enumerate(places, self.next_number))
                self.send([submissions[place] for place in places], per_frame)
                while awaited:
                    reply = await hear(connection, self.group)
                    answered = [awaited.pop(reply["first"] + offset) for offset in range(len(reply["answers"]))]
                    self.group.keep([submissions[place] for place in answered], reply)
                    for place, answer in zip(answered, reply["answers"]):
                        if answer["is"] == "Again":
                            raise ConnectionResetError("Again")
                        verdicts[place] = answer
            except LOST:
                await self.move_on()
        return verdicts

    def send(self, submissions, per_frame):
        providers = {submission["voucher"]["provider"] for submission in submissions}
        for provider in sorted(providers - self.delegated - {self.party["provider"]}):
            delegation = protocol.delegate(self.provider_keys[provider], self.group.ledger, provider, self.key.public)
            self.connection.send(a("Delegate", delegations=[delegation]))
            self.delegated.add(provider)
        copies = [self.group.stamp(submission) for submission in submissions]
        for first in range(0, len(copies), per_frame):
            self.connection.send(a("Submit", submissions=copies[first : first + per_frame]))
        self.next_number += len(submissions)

    async def ask(self, query):
        """The finding, or None if it is denied."""
        while True:
            try:
                connection = await self.connect()
                connection.send(a("Ask", id=0, query=query))
                result = (await hear(connection))["result"]
                if result.get("error") != a("Again"):
                    return result.get("value")
                await self.move_on()
            except LOST:
                await self.move_on()

    async def connect(self):
        if not self.connection:
            if self.provider_keys:
                # Its key may have been replaced, and the hub would refuse the old one for ever.
                self.key = self.provider_keys[self.party["provider"]]
            async with patience(SILENCE_S):
                if self.is_relayed:
                    await self.greet(self.relay.open_channel(self.group, self.key))
                else:
                    await self.greet(await self.group.connect(self.replica % len(self.group.addresses), self.key))
        return self.connection

    async def greet(self, connection):
        self.connection = connection
        connection.send(self.group.hello(self.party))
        await hear(connection)

    def return_to_relay(self):
        if self.relay and not self.is_relayed:
            self.close()
            self.is_relayed = True

    async def move_on(self):
        self.close()
        self.replica += 1
        self.is_relayed = False
        await asyncio.sleep(PAUSE_S)

    def close(self):
        if self.connection:
            self.connection.close()
        self.connection = None
        self.next_number = 0
        self.delegated.clear()


class LedgerLink:
    """A connection to the ledger that any number of calls share, for as long as `run` runs."""

    def __init__(self, group, replica):
        self.group, self.replica = group, replica
        self.connection, self.height = None, 0
        self.ids, self.unanswered = itertools.count(), {}

    async def run(self):
        for turn in itertools.count(self.replica):
            with contextlib.suppress(*LOST):
                async with patience(SILENCE_S):
                    connection = await self.group.connect(turn % len(self.group.addresses))
                with contextlib.closing(connection):
                    await self.converse(connection)
            self.connection = None
            await asyncio.sleep(PAUSE_S)

    async def converse(self, connection):
        connection.send(a("Hello", version=protocol_ledger.VERSION, ledger=self.group.ledger))
        reply = await hear(connection)
        self.connection = connection
        for request, _ in self.unanswered.values():
            connection.send(request)
        while True:
            self.height = max(self.height, reply.get("height", 0))
            self.group.progress = max(self.group.progress, self.height)
            is_answer = "id" in reply and reply["is"] != "Waiting"
            if is_answer and not (answer := self.unanswered.pop(reply["id"])[1]).cancelled():
                answer.set_result(reply)
            reply = await hear(connection)

    def call(self, kind, **fields):
        request, answer = a(kind, id=next(self.ids), **fields), asyncio.Future()
        self.unanswered[request["id"]] = request, answer
        if self.connection:
            self.connection.send(request)
        return answer

    async def ask(self, query, at_least=0):
        while True:
            reply = await self.call("Ask", at_least=max(at_least, self.group.progress), query=query)
            if reply["is"] == "Found":
                return reply["finding"]["value"]

    async def reach(self, height):
        """Waits for this block."""
        await self.ask(a("Hubs", start=0), at_least=height)

    def sign(self, key, action):
        expires, nonce = self.height + 150, random.getrandbits(64)
        return protocol_ledger.sign_transaction(key, self.group.ledger, expires, nonce, action)

    async def settle(self, transaction):
        """Sends it until it is in a block, and returns that block's height and the outcome."""
        while True:
            result = (await self.call("Submit", transaction=transaction))["result"]
            if result["is"] == "Ok":
                break
            await self.reach(self.height + 1)
        query = a("Outcome", id=protocol_ledger.transaction_id(transaction["body"]))
        executed = result["value"].get("executed")
        while not executed:
            executed = await self.ask(query) or await self.ask(query, at_least=self.height + 1)
        return executed

    async def execute(self, key, action):
        return await self.settle(self.sign(key, action))
