"""A record, arranged for the checks, and the register of those checks."""

import bisect
import json
import math
import struct
from collections import Counter, defaultdict, namedtuple
from functools import cached_property
from hashlib import sha256
from itertools import accumulate
from types import SimpleNamespace

OUTAGE_S, CHECKS = 10, {}
Statement = namedtuple("Statement", "account provider previous total epoch attempt")
# The answers that do not say that the voucher was left unpaid.
NO_REFUSAL = {
    "paid",
    "unknown",
    "settlement_pending",
    "meterline_short",
    "meterline_queued",
    "meterline_running",
    "meterline_closed",
}
# How the answers of docs/x402.md begin.
OUR_ANSWERS = ("paid", "meterline_", "invalid_", "insufficient_funds", "settlement_pending", "not_sent")


def promise(name, words):
    return lambda check: CHECKS.setdefault(name, (words, check))[1]


def read(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


def read_receipt(receipt):
    """A receipt's statement, ledger, signature and signed message, by docs/protocol.md."""
    if isinstance(receipt, dict):
        said, proof = receipt["statement"], receipt["proof"]
        numbers = (
            *map(int, said["account"].split("/")),
            said["provider"],
            said["previous"],
            said["total"],
            said["epoch"],
        )
        head = (
            struct.pack("<HIIQQI", *numbers)
            + bytes.fromhex(said["attempt"])
            + struct.pack("<HHI", proof["size"], proof["first"], 0)
        )
        receipt = said["ledger"] + head.hex() + "".join(proof["flanks"]) + proof["signature"]
    data = bytes.fromhex(receipt)
    ledger, hub, index, *rest, size, place, _ = struct.unpack_from("<8sHIIQQI8sHHI", data)
    flanks = (data[at : at + 32] for at in range(54, len(data) - 64, 32))
    node, width = sha256(b"\x10" + data[:46]).digest(), size
    while width > 1:
        if place % 2:
            node = sha256(b"\x11" + next(flanks, b"") + node).digest()
        elif place + 1 < width:
            node = sha256(b"\x11" + node + next(flanks, b"")).digest()
        place, width = place // 2, (width + 1) // 2
    return Statement(f"{hub}/{index}", *rest), ledger.hex(), data[-64:], b"\x04MLr1" + struct.pack("<H", size) + node


def by(items, key):
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


class Rising:
    """A sum over time."""

    def __init__(self, changes):
        changes = sorted(changes)
        self.times, self.sums = [at for at, _ in changes], [0, *accumulate(amount for _, amount in changes)]

    def by(self, time):
        return self.sums[bisect.bisect(self.times, time)]


def rises(totals):
    """From (time, pair, total), the changes in the sum of each pair's highest total."""
    highest = Counter()
    for at, pair, total in sorted(totals):
        if total > highest[pair]:
            yield at, total - highest[pair]
            highest[pair] = total


class History:
    def __init__(self, events):
        self.of = by((SimpleNamespace(**event) for event in events), lambda event: event.event)
        self.run = self.of["began"][0]
        self.providers = list(self.run.providers)
        # A load balancer, and `accept`, count as a gateway with their provider's name.
        self.provider_of = {gateway: name for name, all in self.run.providers.items() for gateway in [name, *all]}
        self.accounts = {it.account: it for it in self.of["account"]}
        self.calls, self.payments, self.faults = self.of["call"], self.of["payment"], self.of["fault"]
        self.frozen_at = next((it.began for it in self.faults if it.fault.startswith("freeze")), None)
        self.wiped = {it.nodes[0]: it for it in self.faults if it.fault == "lose_folder"}
        for it in self.payments:
            self.interpret(it)
        self.receipted = [it for it in self.payments if it.statement]
        self.by_call = by(self.payments, lambda it: it.call)
        self.by_voucher = by((it for it in self.payments if it.total), lambda it: (it.pair, it.total))
        self.chains = by({it.statement for it in self.receipted}, lambda it: (it.account, self.providers[it.provider]))
        self.work = by(self.of["work"], lambda it: it.call)
        self.asked = {it.call: it for it in self.of["asked"]}
        self.books = {it.provider: it for it in self.of["provider"]}
        self.on_ledger = {account["id"]: account for it in self.of["payer"] for account in it.accounts}
        # What each pair has paid in the end: its leaf in the last root, or a higher total that was presented.
        totals = by(self.of["leaf"] + self.of["presented"], lambda it: (it.account, it.provider))
        self.final = {pair: max(it.total for it in all) for pair, all in totals.items()}
        self.credit = {(it.payer, self.provider_of[it.gateway]): it.credit for it in self.of["credit"]}
        self.charged = Counter()  # by account, provider and route
        for sales in self.of["sales"]:
            for it in sales.sold:
                self.charged[it["payer"], sales.provider, it["route"]] += int(it["charged"])
        for it in self.calls:
            it.is_named = getattr(it, "is_named", False)
            it.provider = self.provider_of[it.gateway]
            it.route = "/v1/chat/completions" if it.kind in ("chat", "stream") else f"/{it.kind}"
            it.sale = (it.account, it.provider, "facilitator" if it.provider == "facilitator" else it.route)

    def interpret(self, it):
        vars(it).update(dict(is_lost=False, is_repeated=False) | vars(it))
        it.pair, it.extra = (it.account, self.providers[it.provider]), (it.answer or {}).get("extra") or {}
        it.outcome = "unknown" if not it.answer else "paid" if it.answer["success"] else it.answer["errorReason"]
        if it.gateway == "facilitator" and not it.outcome.startswith(OUR_ANSWERS):
            it.outcome = "unknown"  # the middleware has had no answer, and reports its own error
        it.statement, *it.signed = read_receipt(it.extra["receipt"]) if it.extra.get("receipt") else [None]

    def is_frozen(self, account):
        return self.frozen_at is not None and account.startswith("1/")

    def is_balancer(self, gateway):
        return len(self.run.providers.get(gateway, [])) > 1

    def is_in_lost_store(self, call):
        return call.provider in self.wiped and call.began < self.wiped[call.provider].undone

    def payer_of(self, account):
        return self.accounts[account].payer

    def refunded(self, payer: str, provider: str) -> int:
        """By the ledger's blocks, with the fees."""
        ours = (it for it in self.of["repaid"] if (self.payer_of(it.account), it.provider) == (payer, provider))
        return sum(it.amount + self.run.terms["fee"] for it in ours)

    def fees_of(self, key):
        """By the blocks. After a window, an owner that settles a reservation gets that fee back."""
        effects = Counter(next(it.effects for it in self.of["sent"] if it.key == key))
        terms = SimpleNamespace(**self.run.terms)
        opening = terms.registration_fee + terms.opening_pairs * terms.pair_price
        return terms.fee * (effects.total() - effects["Presented"]) + opening * effects["AccountOpened"]

    def when(self, began, ended):
        """A span of the run, and the faults within it."""
        faults = [f"{it.fault} {'+'.join(it.nodes)}" for it in self.faults if it.began < ended and it.undone > began]
        stalls = (it for it in self.of["stall"] if it.began < ended and it.at > began)
        faults += [f"a stall of {it.of} for {it.at - it.began:.1f} s" for it in stalls]
        return f"at {began - self.run.at:.1f} to {ended - self.run.at:.1f} s, during {', '.join(faults) or 'no fault'}"

    def describe(self, call):
        outcomes = list(dict.fromkeys(it.outcome for it in self.by_call[call.call]))
        words = f"{call.kind} {call.call} of {call.account} at {call.gateway} had {outcomes}"
        return f"{words}, and ended with {call.status} {call.error}, {self.when(call.began, call.at)}"

    @cached_property
    def accepted(self):
        """The vouchers that a hub is known to have accepted, with all the payments that carried each."""
        totals = {
            (pair, total) for pair, chain in self.chains.items() for it in chain for total in (it.previous, it.total)
        }
        vouchers = sorted(totals | set(self.final.items()))
        return {voucher: self.by_voucher.get(voucher, []) for voucher in vouchers if voucher[1]}

    def gaps(self, pair):
        """The rises of a pair's total whose receipts nobody saw. The last has no end."""
        chain = sorted(self.chains[pair], key=lambda it: it.total)
        lows, highs = [0, *(it.total for it in chain)], [*(it.previous for it in chain), math.inf]
        return [(low, high) for low, high in zip(lows, highs, strict=True) if low < high]


def may_have_begun(payment):
    """Whether the request may have begun its call. A load balancer, and a middleware, may have sent it twice."""
    is_repeated = payment.is_repeated or (payment.gateway, payment.outcome) == ("facilitator", "meterline_replay")
    return is_repeated or payment.outcome in ("paid", "unknown")


def may_be_paid(payment):
    has_own_receipt = bool(payment.statement) and payment.gateway != "cli"  # `accept` shows a replay its original
    return has_own_receipt or payment.outcome in NO_REFUSAL or may_have_begun(payment)


def is_ledger_away(fault):
    return fault.nodes[0].startswith("ledger") and len(fault.nodes) == 3


def is_served(call):
    return call.status == 200 and not call.error and call.is_whole
