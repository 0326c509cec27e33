"""What the documents say should have happened: the ledger's books, and the leaves of every root.

Both are worked out from what the clients sent and the order of the blocks, never from a node's own sums.
"""

import copy
import math
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property

from archive import Leaves
from books import account_of
from books_disputes import DEMANDS_PER_BLOCK, DisputedBooks
from borsh import a
from history import History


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
        books, outcomes = [DisputedBooks(self.genesis)], []
        for height, (_, entries) in enumerate(self.blocks, 1):
            books.append(now := copy.deepcopy(books[-1]))
            now.height = height
            for hub in {hub for _, hub, before in self.turned_away if before == height}:
                now.graces.setdefault(hub, []).append(height)
            for entry in entries:
                if body := self.body_of(entry):
                    outcomes.append((height, entry, now.execute(body)))
            now.end_block()
        return books, outcomes

    @cached_property
    def turned_away(self):
        """(call, hub, block) for each demand that found its lane full. The block is None if it was not full."""
        demanded = (sum(it["outcome"].get("value", {}).get("is") == "Demanded" for it in all) for _, all in self.blocks)
        full = [height for height, count in enumerate(demanded, 1) if count >= DEMANDS_PER_BLOCK]
        found = []
        for call in self.ledger_calls:
            if call.request["is"] == "Submit" and call.reply and call.reply["result"].get("error") == a("QueueFull"):
                if demand := call.request["transaction"]["body"]["action"].get("demand"):
                    later = (height for height in full if call.sent < self.made(height) + 0.1)
                    during = (height for height in later if self.made(height - 1) < call.answered)
                    found.append((call, demand["hub"], max(during, default=None)))
        return found

    def body_of(self, entry):
        """A transaction as we sent it, or as much of a hub's own as its effect shows."""
        if calls := self.transactions.get(entry["id"]):
            return calls[0].request["transaction"]["body"]
        effect = entry["outcome"].get("value", {})
        if effect.get("is") == "RootPosted" and (posted := self.roots.get((effect["hub"], effect["epoch"]))):
            return {"sender": entry["sender"], "action": {"is": "PostRoot", "root": posted["root"]}}
        if entry["outcome"].get("error", {}).get("is") == "TooSoon" and entry["sender"] in self.hub_keys:
            return {"sender": entry["sender"], "action": a("PostUnseenRoot", hub=self.hub_keys.index(entry["sender"]))}
        if effect.get("is") == "Answered":
            listed = self.listing(effect["demand"]) if effect["demand"]["subject"]["is"] == "Listing" else ()
            return {"sender": entry["sender"], "action": {**effect, "is": "Answer", "listed": listed}}

    def listing(self, demand):
        """The providers and totals that the answer to a demand for a listing should show."""
        account = demand["hub"], demand["subject"]["account"]
        totals = ((key[2], pair.in_epoch(demand["epoch"])) for key, pair in self.pairs.items() if key[:2] == account)
        return sorted((provider, total) for provider, total in totals if total)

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
