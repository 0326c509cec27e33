"""Reads a record, and arranges it for the checks: each request beside its reply, and each pair's statements."""

import bisect
import itertools
import json
import math
from collections import defaultdict, deque
from dataclasses import dataclass
from functools import cached_property

from protocol import statement_of
from protocol_ledger import ledger_id, transaction_id


def read_record(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]


@dataclass(slots=True)
class Call:
    """A request, or one submission of one, and what came back. `connection` is its "opened" event."""

    connection: dict
    request: dict
    sent: float
    number: int  # in the order of sending
    shown: int = 0  # the newest block that any connection to the ledger had shown by then
    reply: dict | None = None
    answered: float = math.inf
    resent: bool = False  # whether a relay said that it sent the submission more than once

    @property
    def hub(self):
        return self.connection["hub"]

    def __str__(self):
        where = "{group} at {address}, connection {connection}".format(**self.connection)
        return f"{where}: sent at {self.sent} {self.request}, and at {self.answered} got {self.reply}"


def pair_of(voucher):
    """(hub, account index, provider), of a voucher or a statement."""
    return voucher["account"]["hub"], voucher["account"]["index"], voucher["provider"]


def offer_of(call):
    """What a submission's retries have in common."""
    return *pair_of(call.request["voucher"]), call.request["voucher"]["total"], call.request["attempt"]


@dataclass(slots=True)
class Payment:
    """A statement, which the hub must have decided between `offered` and `heard`."""

    statement: dict
    offers: list  # the calls that carried its voucher with its attempt
    heard: float

    @property
    def offered(self):
        return self.offers[0].sent if self.offers else math.inf


class Pair:
    """A pair's payments in order of total, which bound what its total was at any time."""

    def __init__(self, payments=()):
        self.payments = sorted(payments, key=lambda payment: payment.statement["total"])
        self.by_total = {payment.statement["total"]: payment for payment in self.payments}
        self.totals = [0, *(payment.statement["total"] for payment in self.payments)]
        self.heard = lowest_from_here_on([payment.heard for payment in self.payments])
        self.offered = lowest_from_here_on([payment.offered for payment in self.payments])
        self.epochs = lowest_from_here_on([payment.statement["epoch"] for payment in self.payments])

    def at_least(self, time):
        return self.totals[bisect.bisect_left(self.heard, time)]

    def at_most(self, time):
        return self.totals[bisect.bisect_right(self.offered, time)]

    def could_be(self, total, call):
        """Whether the total could have been this at some moment of the call."""
        return (total == 0 or total in self.by_total) and self.at_least(call.sent) <= total <= self.at_most(
            call.answered
        )

    def in_epoch(self, epoch):
        return self.totals[bisect.bisect_right(self.epochs, epoch)]


def lowest_from_here_on(times):
    return list(itertools.accumulate(reversed(times), min))[::-1]


class History:
    def __init__(self, events):
        self.events = defaultdict(list)
        for event in events:
            self.events[event["event"]].append(event)
        (start,) = self.events["started"]
        self.genesis, self.began_unix_s = start["genesis"], start["unix_s"] - start["at"]
        self.story, self.seed, self.admitted_addresses = start["story"], start["seed"], start["admitted"]
        self.ledger = ledger_id(self.genesis)
        self.hub_keys = [hub["admission"]["key"] for hub in self.genesis["hubs"]]
        self.doomed = {event["hub"]: event for event in self.events["doomed"]}  # the hubs that were meant to be lost
        self.hellos, self.submissions, self.hub_asks, self.ledger_calls = [], [], [], []
        self.proof_asks, self.delegations = [], []
        self.runs = []  # (the calls that one Answers frame receipted, its proof)
        self.match_replies(events)

    def match_replies(self, events):
        connections, waiting, numbers = {}, defaultdict(deque), itertools.count()
        shown = 0
        submitted = defaultdict(list)  # on each connection, by number
        for event in events:
            if event["event"] == "opened":
                hub = int(event["group"].removeprefix("hub")) if event["group"].startswith("hub") else None
                connections[event["connection"]] = {**event, "hub": hub}
            elif "message" in event and connections[event["connection"]]["group"].startswith("validator"):
                self.match_proof(connections[event["connection"]], event, waiting[event["connection"]], next(numbers))
            elif event["event"] == "sent":
                connection, message = connections[event["connection"]], event["message"]
                for request in message.get("submissions", [message]):
                    call = Call(connection, request, event["at"], next(numbers), shown)
                    self.file(call, message)
                    if "submissions" in message:
                        submitted[event["connection"]].append(call)
                    elif message["is"] != "Delegate":
                        waiting[event["connection"], message.get("id", "Hello")].append(call)
            elif event["event"] == "received" and event["message"]["is"] == "Answers":
                self.match_answers(event, submitted[event["connection"]])
            elif event["event"] == "received":
                message = event["message"]
                if connections[event["connection"]]["group"] == "ledger":
                    shown = max(shown, message.get("height", 0))
                slot = "Hello" if message["is"] in ("Welcome", "Goodbye") else message.get("id")
                queue = waiting[event["connection"], slot]
                if queue or slot not in (None, "Hello"):  # a reply to nothing raises, and fails the run
                    call = queue.popleft()
                    call.reply, call.answered = message, event["at"]

    def match_answers(self, event, submitted):
        """An answer to nothing raises, and fails the run. So does a second answer."""
        message, run = event["message"], []
        for number, answer in enumerate(message["answers"], message["first"]):
            call = submitted[number]
            if call.reply:
                raise ValueError(f"{call}, and then {answer}")
            call.reply, call.answered, call.resent = answer, event["at"], message["resent"]
            if answer["is"] == "Receipted":
                run.append(call)
        if run:
            self.runs.append((run, message["proof"]))

    def match_proof(self, connection, event, waiting, number):
        """Only a request for proofs has a query. The thief's exchanges are summed up in "offered" events."""
        if event["event"] == "sent" and "query" in event["message"]:
            waiting.append(call := Call(connection, event["message"], event["at"], number))
            self.proof_asks.append(call)
        elif event["event"] == "received" and waiting:
            call = waiting.popleft()
            call.reply, call.answered = event["message"], event["at"]

    def file(self, call, message):
        if call.hub is None:
            self.ledger_calls.append(call)
        else:
            lists = dict(Hello=self.hellos, Submit=self.submissions, Ask=self.hub_asks, Delegate=self.delegations)
            lists[message["is"]].append(call)
        if message["is"] == "Hello":
            call.connection["party"] = message.get("party")

    def answers(self, kind):
        return [call for call in self.submissions if call.reply and call.reply["is"] == kind]

    def statement(self, call):
        return statement_of(self.ledger, call.request["voucher"], call.reply)

    def hub_findings(self, kind):
        """(call, query, finding) for each query of this kind that a hub granted."""
        for call in self.hub_asks:
            if call.reply and call.request["query"]["is"] == kind and call.reply["result"]["is"] == "Ok":
                yield call, call.request["query"], call.reply["result"]["value"]

    def proofs(self):
        """(call, query, finding) for each request for proofs that a validator granted."""
        for call in self.proof_asks:
            if call.reply and call.reply["is"] == "Ok" and call.request["query"]["is"] != "Status":
                yield call, call.request["query"], call.reply["value"]

    def rejections(self, kind):
        """The calls that submitted a transaction, and were rejected for this reason."""
        submissions = (call for call in self.ledger_calls if call.request["is"] == "Submit" and call.reply)
        return [call for call in submissions if call.reply["result"].get("error", {}).get("is") == kind]

    def ledger_findings(self, kind):
        """(call, query, value) for each query of this kind that the ledger answered."""
        for call in self.ledger_calls:
            if call.reply and call.reply["is"] == "Found" and call.request["query"]["is"] == kind:
                yield call, call.request["query"], call.reply["finding"]["value"]

    @cached_property
    def statements_heard(self):
        """(time, statement) for each time that a hub made a statement, in order."""
        heard = [(call.answered, self.statement(call)) for call in self.answers("Receipted")]
        newest = [(call, found["newest"]) for call, _, found in self.hub_findings("Pair") if found["newest"]]
        heard += [(call.answered, found["receipt"]["statement"]) for call, found in newest]
        return sorted(heard, key=lambda each: each[0])

    @cached_property
    def offers(self):
        offers = defaultdict(list)
        for call in self.submissions:
            offers[offer_of(call)].append(call)
        return dict(offers)

    @cached_property
    def pairs(self):
        """A `Pair` for any (hub, account index, provider). Of two statements for one total, it holds the first."""
        payments = defaultdict(dict)
        for time, statement in self.statements_heard:
            offers = self.offers.get((*pair_of(statement), statement["total"], statement["attempt"]), [])
            payments[pair_of(statement)].setdefault(statement["total"], Payment(statement, offers, time))
        return defaultdict(Pair, {pair: Pair(by_total.values()) for pair, by_total in payments.items()})

    @cached_property
    def payments(self):
        return sorted((each for pair in self.pairs.values() for each in pair.payments), key=lambda each: each.heard)

    @cached_property
    def transactions(self):
        """The calls that submitted each transaction, by its id."""
        calls = defaultdict(list)
        for call in self.ledger_calls:
            if call.request["is"] == "Submit":
                calls[transaction_id(call.request["transaction"]["body"])].append(call)
        return dict(calls)

    @cached_property
    def blocks(self):
        """(header, entries) of blocks 1, 2, ... as first read, as far as they were read whole."""
        headers, entries = {}, defaultdict(dict)
        for _, query, block in self.ledger_findings("Block"):
            headers.setdefault(query["height"], block["header"])
            for place, entry in enumerate(block["entries"], query["skip"]):
                entries[query["height"]].setdefault(place, entry)

        def whole(height):
            return height in headers and len(entries[height]) == headers[height]["transactions"]

        heights = itertools.takewhile(whole, itertools.count(1))
        return [(headers[height], [entry for _, entry in sorted(entries[height].items())]) for height in heights]

    def effects(self, kind):
        found = (entry["outcome"].get("value", {}) for _, entries in self.blocks for entry in entries)
        return [effect for effect in found if effect.get("is") == kind]

    def made(self, height):
        """When a block says that it was made. One that was never read is taken to be the newest that was."""
        return self.blocks[:height][-1][0]["unix_ms"] / 1000 - self.began_unix_s

    @cached_property
    def roots(self):
        """For each (hub, epoch): the root, the block that `posted` it, and when it was first `heard` of."""
        roots = {}
        for call, query, posted in sorted(self.ledger_findings("Root"), key=lambda found: found[0].answered):
            if posted:
                roots.setdefault((query["hub"], query["epoch"]), {**posted, "heard": call.answered})
        return dict(sorted(roots.items()))
