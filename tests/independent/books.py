"""The rules of docs/protocol-ledger.md, for the actions that the load takes.

Each action is a method that returns its effect or raises its failure.
"""

import math
from collections import Counter
from dataclasses import dataclass, field

from borsh import a
from protocol import ACCOUNTS, PROVIDERS
from protocol_ledger import ledger_id

NEUTRAL_POINT = "01" + "00" * 31  # the one weak key that the load tries


class Failed(Exception):
    def __init__(self, failure, **fields):
        self.failure = a(failure, **fields)


def require(condition, failure, **fields):
    if not condition:
        raise Failed(failure, **fields)


def bad_row(why):
    return Failed("Row", row=a(why))


def account_of(account):
    return account["hub"], account["index"]


@dataclass
class Hub:
    key: str
    bond: int
    seen: int  # by its newest root, or the block that registered it
    pool: int = 0
    roots: list = field(default_factory=list)  # each with the block that posted it
    finalized: list = field(default_factory=list)  # the block in which each root became final
    freeze: dict | None = None


class Books:
    def __init__(self, genesis):
        self.ledger, self.terms, self.height = ledger_id(genesis), genesis["terms"], 0
        self.balances = Counter({each["key"]: each["amount"] for each in genesis["balances"]})
        self.hubs = [Hub(hub["key"], hub["bond"], seen=0) for hub in genesis["hubs"]]
        self.providers, self.registered = [], []  # each one's key, and its block
        self.accounts = {}  # by (hub, index)
        self.told = {}  # likewise: a tuple of (height, deposited, requested, floor), for each change
        self.paid = Counter()  # by (provider, hub)

    def execute(self, body):
        action = dict(body["action"])
        try:
            return a("Ok", value=getattr(self, action.pop("is"))(sender=body["sender"], **action))
        except Failed as failed:
            return a("Err", error=failed.failure)

    def Transfer(self, sender, to, amount, **_):
        self.debit(sender, amount)
        self.balances[to] += amount
        return a("Transferred", to=to, amount=amount)

    def RegisterHub(self, sender, bond, **_):
        self.debit(sender, bond)
        self.hubs.append(Hub(sender, bond, seen=self.height))
        return a("HubRegistered", hub=len(self.hubs) - 1)

    def RegisterProvider(self, sender, **_):
        self.providers.append(sender)
        self.registered.append(self.height)
        return a("ProviderRegistered", provider=len(self.providers) - 1)

    def OpenAccount(self, sender, hub, signer, deposit, **_):
        require(signer != NEUTRAL_POINT, "WeakKey")
        self.live(hub)
        account = {"hub": hub, "index": sum(at == hub for at, _ in self.accounts)}
        self.accounts[account_of(account)] = dict(id=account, owner=sender, signer=signer, deposited=0, withdrawn=0)
        self.Deposit(sender, account, deposit)
        return a("AccountOpened", account=account, deposit=deposit)

    def Deposit(self, sender, account, amount, **_):
        hub = self.live(account["hub"])
        self.debit(sender, amount)
        hub.pool += amount
        self.accounts[account_of(account)]["deposited"] += amount
        self.tell(account_of(account), requested=0)
        return a("Deposited", account=account, amount=amount)

    def RequestWithdrawal(self, sender, account, amount, **_):
        self.live(account["hub"])
        require(sender == self.accounts[account_of(account)]["owner"], "NotOwner")
        self.tell(account_of(account), requested=amount)
        return a("WithdrawalRequested", account=account, amount=amount)

    def PostRoot(self, sender, root, **_):
        hub = self.live(root["hub"])
        require(sender == hub.key, "NotHub")
        if root["epoch"] > len(hub.roots):
            require(root["epoch"] == len(hub.roots) + 1, "WrongEpoch", expected=len(hub.roots) + 1)
            self.keep_distance(root["hub"])
            hub.roots.append((root, self.height))
            hub.seen = max(hub.seen, root["seen"])
        return a("RootPosted", hub=root["hub"], epoch=root["epoch"])

    def PostUnseenRoot(self, hub, **_):
        """Of a hub's root that was refused as too soon, a block shows only the sender."""
        self.live(hub)
        self.keep_distance(hub)

    def keep_distance(self, hub):
        for _, posted in self.hubs[hub].roots[-1:]:
            require(self.height >= posted + self.root_gap(hub), "TooSoon", start=posted + self.root_gap(hub))

    def root_gap(self, hub):
        return self.terms["root_gap"]

    def Claim(self, provider, rows, **_):
        paid, bad_rows = 0, []
        for place, row in enumerate(rows):
            try:
                root = self.final_root(row["hub"], row["epoch"])
                leaf = present(PROVIDERS, root["providers"], provider, row["proof"])
                if self.registered[provider] > root["seen"]:
                    raise bad_row("BadProof")
            except Failed as failed:
                bad_rows.append({"place": place, "why": failed.failure["row"]})
                continue
            due = max(0, leaf["pairs"]["sum"] - self.paid[provider, row["hub"]])
            self.paid[provider, row["hub"]] += due
            paid += self.pay_out(row["hub"], self.providers[provider], due)
        return a("Claimed", provider=provider, paid=paid, bad_rows=bad_rows)

    def Withdraw(self, account, epoch, proof, **_):
        self.live(account["hub"])
        root = self.final_root(account["hub"], epoch)
        leaf = present(ACCOUNTS, root["accounts"], account["index"], proof)
        info = self.accounts[account_of(account)]
        due = max(0, min(leaf["released"], self.as_of(account_of(account), root["seen"])[0]) - info["withdrawn"])
        info["withdrawn"] += due
        return a("Withdrawn", account=account, paid=self.pay_out(account["hub"], info["owner"], due))

    def live(self, hub):
        require(not self.hubs[hub].freeze, "Frozen")
        return self.hubs[hub]

    def root(self, hub, epoch):
        if not 1 <= epoch <= len(self.hubs[hub].roots):
            raise bad_row("UnknownRoot")
        return self.hubs[hub].roots[epoch - 1][0]

    def final_root(self, hub, epoch):
        root = self.root(hub, epoch)
        if epoch > len(self.hubs[hub].finalized):
            raise bad_row("NotFinal")
        return root

    def tell(self, account, requested):
        deposited, (_, before, floor) = self.accounts[account]["deposited"], self.as_of(account, self.height)
        floor = min(floor + requested, deposited) if requested else floor
        self.told[account] = (*self.told.get(account, ()), (self.height, deposited, before + requested, floor))

    def as_of(self, account, height):
        """(deposited, requested, floor) at the end of that block."""
        return next((told[1:] for told in self.told.get(account, ())[::-1] if told[0] <= height), (0, 0, math.inf))

    def debit(self, key, amount):
        require(amount <= self.balances[key], "InsufficientFunds", balance=self.balances[key])
        self.balances[key] -= amount

    def pay_out(self, hub, key, amount):
        self.hubs[hub].pool -= amount
        self.balances[key] += amount
        return amount


def proven(tree, node, key, proof):
    """The leaf, which is all zeros if it is absent."""
    try:
        return tree.open(node, key, proof) or tree.zero
    except ValueError:
        raise bad_row("BadProof") from None


def present(tree, node, key, proof):
    leaf = proven(tree, node, key, proof)
    if leaf is tree.zero:
        raise bad_row("BadProof")
    return leaf
