"""What the documents say should have happened: the ledger's books, and the leaves of every root.

Both are worked out from what the clients sent and the order of the blocks, never from a node's own sums.
"""

import copy
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import cached_property

from borsh import a
from history import History
from protocol import ACCOUNTS, PAIRS, PROVIDERS

NEUTRAL_POINT = "01" + "00" * 31  # the one weak key that the load tries


def done(effect, **fields):
    return a("Ok", value=a(effect, **fields))


def failed(failure, **fields):
    return a("Err", error=a(failure, **fields))


def account_of(account):
    return account["hub"], account["index"]


@dataclass
class Books:
    """The ledger's rules, for the actions that the load takes. Each is a method that returns its outcome."""

    finality: int
    balances: Counter
    height: int = 0
    providers: list = field(default_factory=list)
    accounts: dict = field(default_factory=dict)  # by (hub, index)
    pools: Counter = field(default_factory=Counter)
    paid: Counter = field(default_factory=Counter)  # by (provider, hub)

    def execute(self, body, roots):
        action = dict(body["action"])
        return getattr(self, action.pop("is"))(sender=body["sender"], roots=roots, **action)

    def Transfer(self, sender, to, amount, **_):
        if amount > self.balances[sender]:
            return failed("InsufficientFunds", balance=self.balances[sender])
        self.balances[sender] -= amount
        self.balances[to] += amount
        return done("Transferred", to=to, amount=amount)

    def RegisterProvider(self, sender, **_):
        self.providers.append(sender)
        return done("ProviderRegistered", provider=len(self.providers) - 1)

    def OpenAccount(self, sender, hub, signer, deposit, **_):
        if signer == NEUTRAL_POINT:
            return failed("WeakKey")
        account = {"hub": hub, "index": sum(at == hub for at, _ in self.accounts)}
        self.accounts[account_of(account)] = dict(id=account, owner=sender, signer=signer, deposited=0, withdrawn=0)
        outcome = self.Deposit(sender, account, deposit)
        return outcome if outcome["is"] == "Err" else done("AccountOpened", account=account, deposit=deposit)

    def Deposit(self, sender, account, amount, **_):
        if amount > self.balances[sender]:
            return failed("InsufficientFunds", balance=self.balances[sender])
        self.balances[sender] -= amount
        self.pools[account["hub"]] += amount
        self.accounts[account_of(account)]["deposited"] += amount
        return done("Deposited", account=account, amount=amount)

    def RequestWithdrawal(self, sender, account, amount, **_):
        if sender != self.accounts[account_of(account)]["owner"]:
            return failed("NotOwner")
        return done("WithdrawalRequested", account=account, amount=amount)

    def PostRoot(self, **_):
        return failed("NotHub")  # the load holds no hub's key

    def Claim(self, provider, rows, roots, **_):
        paid, bad_rows = 0, []
        for place, row in enumerate(rows):
            leaf, bad = self.open(roots.get((row["hub"], row["epoch"])), PROVIDERS, "providers", provider, row["proof"])
            if bad:
                bad_rows.append({"place": place, "why": bad})
            else:
                due = max(0, leaf["pairs"]["sum"] - self.paid[provider, row["hub"]])
                self.paid[provider, row["hub"]] += due
                paid += self.pay_out(row["hub"], self.providers[provider], due)
        return done("Claimed", provider=provider, paid=paid, bad_rows=bad_rows)

    def Withdraw(self, account, epoch, proof, roots, **_):
        leaf, bad = self.open(roots.get((account["hub"], epoch)), ACCOUNTS, "accounts", account["index"], proof)
        if bad:
            return failed("Row", row=bad)
        info = self.accounts[account_of(account)]
        due = max(0, leaf["released"] - info["withdrawn"])
        info["withdrawn"] += due
        return done("Withdrawn", account=account, paid=self.pay_out(account["hub"], info["owner"], due))

    def open(self, posted, tree, side, key, proof):
        if not posted or posted["posted"] > self.height:
            return None, a("UnknownRoot")
        if posted["posted"] + self.finality >= self.height:
            return None, a("NotFinal")
        try:
            leaf = tree.open(posted["root"][side], key, proof)
        except ValueError:
            leaf = None
        return leaf, None if leaf else a("BadProof")

    def pay_out(self, hub, key, amount):
        self.pools[hub] -= amount
        self.balances[key] += amount
        return amount


@dataclass
class Limit:
    """An account's `deposited` and `released` from block `height` on. Its hub learnt of them between the two times."""

    height: int
    deposited: int
    released: int
    possible: float
    certain: float


class Model(History):
    @cached_property
    def replay(self):
        """The books after each block from genesis on, and (height, entry, the outcome it should have had)."""
        balances = Counter({each["key"]: each["amount"] for each in self.genesis["balances"]})
        books, outcomes = [Books(self.genesis["terms"]["finality"], balances)], []
        for height, (_, entries) in enumerate(self.blocks, 1):
            books.append(now := copy.deepcopy(books[-1]))
            now.height = height
            for entry in entries:
                if calls := self.transactions.get(entry["id"]):
                    outcomes.append((height, entry, now.execute(calls[0].request["transaction"]["body"], self.roots)))
        return books, outcomes

    @property
    def books(self):
        return self.replay[0]

    def known_to_hub(self, hub, height):
        """When a root first showed that the hub had read this block."""
        roots = (posted for (of, _), posted in self.roots.items() if of == hub and posted["root"]["seen"] >= height)
        return min((posted["heard"] for posted in roots), default=math.inf)

    def pairs_of(self, hub, index):
        return [self.pairs[hub, index, provider] for provider in range(len(self.books[-1].providers))]

    @cached_property
    def limits(self):
        """Each account's successive `Limit`s."""
        limits = defaultdict(list)
        for height, entry, outcome in self.replay[1]:
            effect = outcome.get("value", {})
            if effect.get("is") not in ("AccountOpened", "Deposited", "WithdrawalRequested"):
                continue
            hub, index = account_of(effect["account"])
            deposited, released = next(((old.deposited, old.released) for old in limits[hub, index][-1:]), (0, 0))
            if effect["is"] == "WithdrawalRequested":
                # If less is released than was asked, nothing is left to spend in the rest of that epoch, as
                # the load makes no top-up so soon. So the epoch's final `spent` gives the same answer.
                epochs = (e for (of, e), posted in self.roots.items() if of == hub and posted["root"]["seen"] >= height)
                epoch = min(epochs, default=math.inf)
                spent = sum(pair.in_epoch(epoch) for pair in self.pairs_of(hub, index))
                released += max(0, min(effect["amount"], deposited - spent - released))
            else:
                deposited += effect.get("deposit", effect.get("amount"))
            times = self.transactions[entry["id"]][0].sent, self.known_to_hub(hub, height)
            limits[hub, index].append(Limit(height, deposited, released, *times))
        return limits

    def limits_during(self, hub, index, call):
        """The limits that the hub may have held for this account at some moment of the call."""
        possible = [limit for limit in self.limits[hub, index] if limit.possible <= call.answered]
        certain = sum(limit.certain < call.sent for limit in possible)
        return possible[max(0, certain - 1) :]

    def could_have_spent(self, hub, index, spent, call):
        pairs = self.pairs_of(hub, index)
        return sum(p.at_least(call.sent) for p in pairs) <= spent <= sum(p.at_most(call.answered) for p in pairs)

    def leaves(self, root):
        """The account leaves and the provider leaves that this root should hold."""
        accounts, pairs = {}, defaultdict(dict)
        for (hub, index), limits in self.limits.items():
            if hub == root["hub"] and (seen := [limit for limit in limits if limit.height <= root["seen"]]):
                accounts[index] = {"deposited": seen[-1].deposited, "spent": 0, "released": seen[-1].released}
        for (hub, index, provider), pair in self.pairs.items():
            if hub == root["hub"] and (total := pair.in_epoch(root["epoch"])):
                pairs[provider][index] = {"total": total}
                accounts.setdefault(index, {"deposited": 0, "spent": 0, "released": 0})["spent"] += total
        return accounts, {provider: {"pairs": PAIRS.root(leaves)} for provider, leaves in pairs.items()}
