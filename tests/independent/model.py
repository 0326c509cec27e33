"""What the documents say should have happened: the ledger's books, and the leaves of every root.

Both are worked out from what the clients sent and the order of the blocks, never from a node's own sums.
"""

import copy
import math
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property

from books import account_of
from books_exits import ExitBooks
from borsh import a
from history import History
from protocol import Leaves


@dataclass
class Limit:
    """An account's figures from block `height` on. Its hub learnt of them between the two times."""

    height: int
    deposited: int
    released: int
    pairs: int
    possible: float
    certain: float


class Model(History):
    @cached_property
    def replay(self):
        """The books after each block from genesis on, and (height, entry, the outcome it should have had)."""
        books, outcomes = [ExitBooks(self.genesis)], []
        for height, (_, entries) in enumerate(self.blocks, 1):
            shared = {id(hub.roots): hub.roots for hub in books[-1].hubs}  # these tuples never change
            books.append(now := copy.deepcopy(books[-1], shared))
            now.height = height
            for entry in entries:
                now.balances[entry["sender"]] -= now.terms["fee"]
            for entry in entries:
                if body := self.body_of(entry):
                    outcomes.append((height, entry, now.execute(body)))
        return books, outcomes

    def could_be_balance(self, said, balance, key, height, time):
        """Whether a key that had `balance` in a block could show `said`, given the fees that it had paid in advance.

        A fee is taken when its transaction is queued, but the replay takes it only in the block that executes it.
        """
        later = (entry for _, entries in self.blocks[height:] for entry in entries if entry["sender"] == key)
        calls = (self.transactions.get(entry["id"]) for entry in later)
        queued = sum(bool(each) and each[0].sent < time for each in calls)
        return balance - said in [self.genesis["terms"]["fee"] * count for count in range(queued + 1)]

    def body_of(self, entry):
        """A transaction as we sent it, or as much of a hub's own as its effect shows."""
        if calls := self.transactions.get(entry["id"]):
            return calls[0].request["transaction"]["body"]
        effect = entry["outcome"].get("value", {})
        if effect.get("is") == "RootPosted" and (posted := self.roots.get((effect["hub"], effect["epoch"]))):
            if entry["sender"] == self.hub_keys[effect["hub"]]:
                return {"sender": entry["sender"], "action": a("PostCertifiedRoot", root=posted["root"])}

    def books_at(self, time):
        return self.books[sum(self.made(height) <= time for height in range(1, len(self.books)))]

    def frozen_since(self, hub):
        """When the block that froze this hub was made."""
        freeze = self.books[-1].hubs[hub].freeze
        return self.made(freeze["height"]) if freeze else math.inf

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
            if effect.get("is") not in ("AccountOpened", "Deposited", "PairsBought", "WithdrawalRequested"):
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
            elif effect["is"] != "PairsBought":
                deposited += effect.get("deposit", effect.get("amount"))
            times = self.transactions[entry["id"]][0].sent, self.known_to_hub(hub, height)
            pairs = self.books[height].accounts[hub, index]["pairs"]
            limits[hub, index].append(Limit(height, deposited, released, pairs, *times))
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
        """The leaves that this root should hold."""
        accounts, pairs = {}, defaultdict(dict)
        for (hub, index), limits in self.limits.items():
            if hub == root["hub"] and (seen := [limit for limit in limits if limit.height <= root["seen"]]):
                accounts[index] = {"deposited": seen[-1].deposited, "spent": 0, "released": seen[-1].released}
        for (hub, index, provider), pair in self.pairs.items():
            if hub == root["hub"] and (total := pair.in_epoch(root["epoch"])):
                pairs[provider][index] = {"total": total}
                accounts.setdefault(index, {"deposited": 0, "spent": 0, "released": 0})["spent"] += total
        return Leaves(accounts, dict(pairs))
