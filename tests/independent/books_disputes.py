"""The rules of docs/protocol-disputes.md: freezes, challenges, demands and winding up, and the end of a block."""

import math
from collections import Counter

from books import Books, Failed, account_of, bad_row, proven, require
from borsh import a
from protocol import ACCOUNTS, PAIRS, PROVIDERS, run_is_signed, signed_by, voucher_message
from protocol_disputes import LISTED_PER_PAGE, PAGE_KEYS, Demand

PAGES_PER_BLOCK, DEMANDS_PER_BLOCK, GRACE = 8, 512, 32


def pair_total(root, index, provider, proof):
    earnings = proven(PROVIDERS, root["providers"], provider, proof["provider"])
    return proven(PAIRS, earnings["pairs"], index, proof["pair"])["total"]


def figures(root, evidence, proof):
    """Those that may never fall, of the leaf that the evidence is about."""
    if evidence["is"] == "AccountFell":
        return proven(ACCOUNTS, root["accounts"], evidence["account"], proof).values()
    if evidence["is"] == "ProviderFell":
        return [proven(PROVIDERS, root["providers"], evidence["provider"], proof)["pairs"]["sum"]]
    return [pair_total(root, evidence["account"], evidence["provider"], proof)]


class DisputedBooks(Books):
    def __init__(self, genesis):
        super().__init__(genesis)
        self.demands, self.answered = {}, {}  # a `DemandInfo`, and the pages given, by the demand's bytes
        self.stretches = {}  # likewise
        self.graces = {}  # for each hub, the blocks before which a demand was turned away
        self.presented = Counter()  # the highest total, by (hub, index, provider)
        self.charged = Counter()  # by (hub, index)
        self.recovered, self.short, self.compensated = Counter(), Counter(), Counter()  # by (provider, hub)

    def end_block(self):
        for number, hub in enumerate(self.hubs):
            if not hub.freeze and any(info["deadline"] <= self.height for info in self.open_demands(number)):
                self.freeze(number, "Unanswered")
            while not hub.freeze and self.may_be_final(number, len(hub.finalized) + 1):
                hub.finalized.append(self.height)
            if hub.freeze and (hub.freeze["closes"], hub.freeze["cause"]) == (self.height, a("Silence")):
                if not self.all_short(number):
                    self.balances[hub.key], hub.bond = self.balances[hub.key] + hub.bond, 0

    def due(self, hub, epoch):
        """The block in which a root would become final, if no demand held it."""
        posted = next((posted for _, posted in self.hubs[hub].roots[epoch - 1 :]), math.inf)
        due = posted + self.terms["finality"]
        for height in self.graces.get(hub, ()):
            due = max(due, height + GRACE) if height <= due else due
        return due

    def holds(self, hub):
        """(epoch, the block at whose end it is let go), for each demand."""
        ours = (info for info in self.demands.values() if info["demand"]["hub"] == hub)
        return ((info["demand"]["epoch"], (info["closed"] or math.inf) + self.terms["finality"]) for info in ours)

    def may_be_final(self, hub, epoch):
        holds = (until for held, until in self.holds(hub) if held <= epoch)
        return max(0, self.due(hub, epoch), *holds) <= self.height

    def root_gap(self, hub):
        held = any(epoch >= len(self.hubs[hub].finalized) and until >= self.height for epoch, until in self.holds(hub))
        return self.terms["root_gap"] * (4 if held else 1)

    def stretch(self, hub):
        """A grace that is renewed before it ends keeps its beginning."""
        began = self.height
        for height in reversed(self.graces.get(hub, ())):
            began = height if height + GRACE >= began else began
        return 1 + math.ceil((self.height - began) / self.terms["finality"])

    # Freezes

    def freeze(self, number, cause):
        hub = self.hubs[number]
        root = self.root(number, len(hub.finalized)) if hub.finalized else None
        hub.freeze = dict(
            height=self.height, cause=a(cause), root=root, closes=self.height + self.terms["presentation"]
        )
        return a("Frozen", hub=number, cause=a(cause))

    def Freeze(self, hub, **_):
        start = self.live(hub).seen + self.terms["silence"] + 1
        require(self.height >= start, "NotSilent", start=start)
        return self.freeze(hub, "Silence")

    def Challenge(self, hub, evidence, **_):
        self.live(hub)
        judge = {"Shorted": self.shorted, "Account": self.wrong_account}.get(evidence["is"], self.fell)
        cause = judge(hub, evidence)
        require(cause, "NoFault")
        return self.freeze(hub, cause)

    def shorted(self, hub, evidence):
        root = self.root(hub, evidence["epoch"])
        statement = self.statement(hub, evidence["hub_key"], evidence["receipt"])
        leaf = pair_total(root, statement["account"]["index"], statement["provider"], evidence["proof"])
        return statement["epoch"] <= root["epoch"] and statement["total"] > leaf and "Shorted"

    def wrong_account(self, hub, evidence):
        root = self.root(hub, evidence["epoch"])
        leaf = proven(ACCOUNTS, root["accounts"], evidence["account"], evidence["proof"])
        deposited, requested, floor = self.as_of((hub, evidence["account"]), root["seen"])
        if leaf["deposited"] != deposited:
            return "Misstated"
        if leaf["spent"] + leaf["released"] > deposited:
            return "Overdrawn"
        return leaf["released"] < requested and leaf["spent"] + leaf["released"] < floor and "IgnoredWithdrawal"

    def fell(self, hub, evidence):
        both = evidence["first"], evidence["second"]
        before, after = (figures(self.root(hub, each["epoch"]), evidence, each["proof"]) for each in both)
        return both[0]["epoch"] < both[1]["epoch"] and any(new < old for old, new in zip(before, after)) and "Fell"

    def statement(self, hub, hub_key, receipt):
        statement = receipt["statement"]
        ours = (statement["ledger"], statement["account"]["hub"], hub_key) == (self.ledger, hub, self.hubs[hub].key)
        if not ours or not run_is_signed(hub_key, [statement], receipt["proof"]):
            raise bad_row("BadReceipt")
        return statement

    # Demands

    def open_demands(self, hub):
        return [info for info in self.demands.values() if info["demand"]["hub"] == hub and not info["closed"]]

    def owed(self, info):
        return (info["pages"] - info["answered"]) * self.stretches[Demand.encode(info["demand"])]

    def Demand(self, sender, demand, pages, **_):
        hub, epoch, subject = demand.values()
        final = len(self.live(hub).finalized)
        self.root(hub, epoch)
        require(epoch >= final and self.height <= self.due(hub, epoch + (epoch == final)), "TooLate")
        require(subject.get("start", 0) % PAGE_KEYS == 0, "NotAPage")
        if subject["is"] == "Pairs":
            require(sender == self.providers[subject["provider"]], "NotProvider")
        if subject["is"] == "Listing":
            require(sender == self.accounts[hub, subject["account"]]["owner"], "NotOwner")
        most = len(self.providers) // LISTED_PER_PAGE + 1 if subject["is"] == "Listing" else 1
        require(1 <= pages <= most, "BadPages", most=most)
        require(Demand.encode(demand) not in self.demands, "AlreadyDemanded")
        self.debit(sender, fee := pages * self.terms["page_fee"])
        earlier, stretch = self.open_demands(hub), self.stretch(hub)
        owed = pages * stretch + sum(self.owed(info) for info in earlier)
        allowed = self.terms["answer"] * stretch + owed // PAGES_PER_BLOCK
        deadline = max(0, self.height + allowed, *(info["deadline"] for info in earlier))
        self.stretches[Demand.encode(demand)] = stretch
        self.demands[Demand.encode(demand)] = dict(
            demand=demand, pages=pages, answered=0, deadline=deadline, closed=None
        )
        return a("Demanded", demand=demand, fee=fee, deadline=deadline)

    def Answer(self, sender, demand, page, answer=None, listed=(), **_):
        """A hub's answer is taken on trust here. `listed` is what a whole listing must show, by the receipts."""
        require(not answer or answer["is"] == demand["subject"]["is"], "BadAnswer")
        require(sender == self.live(demand["hub"]).key, "NotHub")
        require(info := self.demands.get(key := Demand.encode(demand)), "NoDemand")
        self.answered[key] = {*self.answered.get(key, ()), page}
        info["answered"] = len(self.answered[key])
        if not info["closed"] and info["answered"] >= min(info["pages"], math.ceil(len(listed) / LISTED_PER_PAGE)):
            info["closed"] = self.height
        return a("Answered", demand=demand, page=page)

    # Winding up

    def frozen(self, hub, closed):
        require(freeze := self.hubs[hub].freeze, "NotFrozen")
        require(
            (self.height > freeze["closes"]) == closed,
            "WindowOpen" if closed else "WindowClosed",
            closes=freeze["closes"],
        )
        return freeze["root"]

    def in_root(self, root, account):
        return root and self.as_of(account, root["seen"])[0] > 0

    def remainder(self, root, account, proof):
        leaf = proven(ACCOUNTS, root["accounts"], account[1], proof) if self.in_root(root, account) else ACCOUNTS.zero
        info = self.accounts[account]
        return max(0, info["deposited"] - leaf["spent"] - info["withdrawn"] - self.charged[account])

    def all_short(self, hub):
        return sum(amount for (_, at), amount in self.short.items() if at == hub)

    def Present(self, hub, hub_key, provider, proof, rows, **_):
        root = self.frozen(hub, closed=False)
        if hub_key != self.hubs[hub].key:
            raise bad_row("BadReceipt")
        paid, short, bad_rows = 0, 0, []
        for place, row in enumerate(rows):
            try:
                due, covered = self.charge(hub, provider, root, proof, row)
                paid, short = paid + covered, short + due - covered
            except Failed as failed:
                bad_rows.append({"place": place, "why": failed.failure["row"]})
        self.recovered[provider, hub] += self.pay_out(hub, self.providers[provider], paid)
        self.short[provider, hub] += short
        return a("Presented", provider=provider, paid=paid, short=short, bad_rows=bad_rows)

    def charge(self, hub, provider, root, proof, row):
        """What one row is due, and how much of that its account covers."""
        statement = self.statement(hub, self.hubs[hub].key, row["receipt"])
        if statement["provider"] != provider:
            raise bad_row("BadReceipt")
        account = account_of(statement["account"])
        signer = self.accounts[account]["signer"]
        if row["signer"] != signer or not signed_by(signer, voucher_message(self.ledger, statement), row["voucher"]):
            raise bad_row("BadVoucher")
        proofs = {"provider": proof, "pair": row["pair"]}
        sealed = pair_total(root, account[1], provider, proofs) if self.in_root(root, account) else 0
        remainder = self.remainder(root, account, row["account"])
        due = max(0, statement["total"] - max(sealed, self.presented[*account, provider]))
        self.presented[*account, provider] = max(self.presented[*account, provider], statement["total"])
        self.charged[account] += min(due, remainder)
        return due, min(due, remainder)

    def Refund(self, account, proof, **_):
        due = self.remainder(self.frozen(account["hub"], closed=True), account_of(account), proof)
        info = self.accounts[account_of(account)]
        info["withdrawn"] += due
        return a("Refunded", account=account, paid=self.pay_out(account["hub"], info["owner"], due))

    def Compensate(self, hub, provider, **_):
        self.frozen(hub, closed=True)
        short = self.short[provider, hub]
        due = (short and min(short, short * self.hubs[hub].bond // self.all_short(hub))) - self.compensated[
            provider, hub
        ]
        self.compensated[provider, hub] += due
        self.balances[self.providers[provider]] += due
        return a("Compensated", provider=provider, paid=due)
