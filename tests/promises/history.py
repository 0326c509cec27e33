"""A record, arranged for the checks, and the register of those checks."""

import bisect
import json
import re
import struct
from collections import Counter, defaultdict, namedtuple
from hashlib import sha256
from itertools import accumulate
from types import SimpleNamespace

OUTAGE_S, CHECKS = 10, {}
Statement = namedtuple("Statement", "account provider previous total epoch attempt")
# The answers after which the payer knows, or must assume, that its voucher may have been taken.
MAY_BE_CHARGED = {"paid", "meterline_short", "settlement_pending", "meterline_inconclusive", "unknown"}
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
        self.provider_of = {gateway: name for name, gateways in self.run.providers.items() for gateway in gateways} | {
            "cli": "cli"
        }
        self.accounts = {it.account: it for it in self.of["account"]}
        self.calls, self.payments, self.faults = self.of["call"], self.of["payment"], self.of["fault"]
        self.frozen_at = next((it.began for it in self.faults if it.fault.startswith("freeze")), None)
        self.wiped = {it.nodes[0] for it in self.faults if it.fault == "lose_folder"}
        for it in self.payments:
            it.pair, it.extra = (it.account, self.providers[it.provider]), (it.answer or {}).get("extra", {})
            it.outcome = "unknown" if not it.answer else "paid" if it.answer["success"] else it.answer["errorReason"]
            if it.gateway == "facilitator" and not it.outcome.startswith(OUR_ANSWERS):
                it.outcome = "unknown"  # the middleware has had no answer, and reports its own error
            if it.extra.get("inconclusive"):  # a `meterline_superseded` of a hub that may have forgotten the attempt
                it.outcome = "meterline_inconclusive"
            it.statement, *it.signed = read_receipt(it.extra["receipt"]) if it.extra.get("receipt") else [None]
        # A step of 0 is an inquiry, or pays from credit alone. It raises no total, and has no receipt.
        self.stepless = by((it for it in self.payments if not it.step), lambda it: it.call)
        self.payments = [it for it in self.payments if it.step]
        self.receipted = [it for it in self.payments if it.statement]
        self.by_call = by(self.payments, lambda it: it.call)
        self.by_voucher = by(self.payments, lambda it: (it.pair, it.total))
        self.chains = by({it.statement for it in self.receipted}, lambda it: (it.account, self.providers[it.provider]))
        self.first_lookups = {
            (gateway, hub): list(self.waits_for_ledger(gateway, hub)) for gateway in self.provider_of for hub in "01"
        }
        self.books = {it.provider: it for it in self.of["provider"]}
        self.on_ledger = {account["id"]: account for it in self.of["payer"] for account in it.accounts}
        # What each pair has paid in the end: its leaf, or at the frozen hub what its payer did not get back.
        self.final = {(it.account, it.provider): it.total for it in self.of["leaf"]}
        for account, it in self.on_ledger.items():
            if self.is_frozen(account):
                self.final[account, self.accounts[account].providers[0]] = it["deposited"] - it["withdrawn"]
        self.credit = {}  # by payer and gateway
        for call in self.calls:
            if call.kind == "probe" and call.status == 200:
                last = max(self.by_call[call.call] + self.stepless[call.call], key=lambda it: it.at)
                self.credit[self.accounts[call.account].payer, call.gateway] = int(last.extra["credit"])
        self.charged = Counter()  # by account, gateway and route
        for sales in self.of["sales"]:
            for it in sales.sold:
                self.charged[it["payer"], sales.gateway, it["route"]] += int(it["charged"])

    def is_frozen(self, account):
        return self.frozen_at is not None and account.startswith("1/")

    def when(self, began, ended):
        """A span of the run, and the faults within it."""
        faults = [f"{it.fault} {'+'.join(it.nodes)}" for it in self.faults if it.began < ended and it.undone > began]
        stalls = (it for it in self.of["stall"] if it.began < ended and it.at > began)
        faults += [f"a stall of {it.of} for {it.at - it.began:.1f} s" for it in stalls]
        return f"at {began - self.run.at:.1f} to {ended - self.run.at:.1f} s, during {', '.join(faults) or 'no fault'}"

    def excuses(self, account, gateway):
        """The spans in which the documents let this gateway not serve this account. All others are held to B9 and G9."""
        spans = [(it.began, it.at + 1) for it in self.faults if {gateway, f"hub{account[0]}"} & set(it.excuses)]
        spans += self.first_lookups[gateway, account[0]]
        return spans + [(self.frozen_at, float("inf"))] * self.is_frozen(account) + [(self.run.until, float("inf"))]

    def waits_for_ledger(self, gateway, hub):
        """By docs/providers.md, a store needs the ledger to find a hub for the first time.

        These are the spans in which it had no ledger, and which began before it had taken a payment at that hub.
        """
        lost = [it.began for it in self.faults if it.fault == "lose_folder" and gateway in it.nodes]
        taken = [it for it in self.receipted if (it.gateway, it.account[0]) == (gateway, hub)]
        outages = [it for it in self.faults if is_ledger_away(it)]
        outages += [it for it in self.without_ledger() if gateway in it.nodes]
        for new_at in self.run.at, *lost:
            found_at = min((it.at for it in taken if it.began > new_at), default=float("inf"))
            yield from ((it.began, it.at + 1) for it in outages if new_at < it.undone and it.began < found_at)

    def without_ledger(self):
        return [it for it in self.faults if it.fault == "gateway_without_ledger"]

    def steady_calls(self):
        """Those of payers that have money and lose no message, to providers that are far from their caps."""
        calls = (it for it in self.calls if it.kind != "probe" and self.provider_of[it.gateway] != "capped")
        return [it for it in calls if self.accounts[it.account].role in ("steady", "node")]

    def is_excused(self, call):
        spans = self.excuses(call.account, call.gateway)
        return any(began < call.at and call.began < ended for began, ended in spans)

    def accepted(self):
        """The vouchers that a hub is known to have accepted, with all the payments that carried each."""
        totals = {
            (pair, total) for pair, chain in self.chains.items() for it in chain for total in (it.previous, it.total)
        }
        return {voucher: self.by_voucher[voucher] for voucher in sorted(totals | set(self.final.items())) if voucher[1]}

    def was_killed_at_its_end(self, call):
        """The open bug needs a gateway that was killed, not stopped, when the API had given it the whole answer."""
        if call.kind == "stream" and not any(it.call == call.call for it in self.of["streamed"]):
            return False
        kills = (it for it in self.faults if call.gateway in it.nodes and re.search("kill|power_cut", it.fault))
        return any(it.began < call.at and call.began < it.undone for it in kills)

    def bounds(self, is_lost_answer_charged=False):
        """The least and the most that each account can rightly have been charged, by gateway and route."""
        least, most, worked = Counter(), Counter(), {it.call for it in self.of["work"]}
        for call in self.calls:
            route = "/v1/chat/completions" if call.kind in ("chat", "stream") else f"/{call.kind}"
            key = (call.account, call.gateway, "facilitator" if call.gateway == "facilitator" else route)
            least[key] += call.cost * is_served(call)
            if call.hung_up and call.kind in ("work", "fail", "cost"):  # docs/x402.md: one that hangs up has still paid
                most[key] += 500 if call.kind == "cost" else 250
            elif is_lost_answer_charged and call.error and call.call in worked and self.was_killed_at_its_end(call):
                most[key] += call.cost
            elif (
                call.error in ("stream_broken", "network", "unreachable") and not call.hung_up
            ):  # its gateway has ended
                most[key] += call.cost - call.tokens + call.seen if call.kind == "stream" else 0
            elif call.call in worked:
                most[key] += call.cost
        return least, most


def is_ledger_away(fault):
    return fault.nodes[0].startswith("ledger") and len(fault.nodes) == 3


def is_served(call):
    return call.status == 200 and not call.error and call.is_whole
