"""What the ledger said: its blocks, its payouts and its books."""

import bisect
import itertools
import math
from collections import Counter

from books import account_of
from checks import check
from protocol import signed_by
from protocol_ledger import ROOTS_KEPT, transaction_message

BLOCK_MS, BLOCK_TRANSACTIONS = 2000, 6000


@check
def blocks_are_slow_and_small(h):
    for (before, _), (header, _) in itertools.pairwise(h.blocks):
        if header["unix_ms"] - before["unix_ms"] < BLOCK_MS or header["transactions"] > BLOCK_TRANSACTIONS:
            yield f"{header} follows {before}"
    for call, query, block in h.ledger_findings("Block"):
        if block["header"]["unix_ms"] / 1000 > h.began_unix_s + call.answered + 0.1:
            yield f"block {query['height']}, read at {call.answered}, is dated in the future: {block['header']}"


@check
def roots_do_not_queue_behind_strangers(h):
    """A live hub's go first in a block, and the listener that they come through admits nobody else."""
    for header, entries in h.blocks:
        live = [hub.key for hub in h.books[header["height"] - 1].hubs if not hub.freeze]
        from_hubs = [entry["sender"] in live and entry["id"] not in h.transactions for entry in entries]
        if from_hubs != sorted(from_hubs, reverse=True):
            yield f"a root is behind another transaction in block {header['height']}"
    for call in h.ledger_calls:
        if call.connection["address"] in h.admitted_addresses and call.reply and call.reply["is"] != "Goodbye":
            yield call


@check
def the_ledger_never_changes_its_story(h):
    for call, query, block in h.ledger_findings("Block"):
        for header, entries in h.blocks[query["height"] - 1 : query["height"]]:
            if block != {"header": header, "entries": entries[query["skip"] :][: len(block["entries"])]}:
                yield f"block {query['height']} read differently at {call.answered}"
    for call, query, posted in h.ledger_findings("Root"):
        first = h.roots.get((query["hub"], query["epoch"]))
        newest = len(h.books[: call.reply["height"] + 1][-1].hubs[query["hub"]].roots)
        if not posted and query["epoch"] <= newest - ROOTS_KEPT:
            continue
        if not posted or (posted["root"], posted["posted"]) != (first["root"], first["posted"]):
            yield call
    heard = sorted((call.answered, call.reply.get("height", 0)) for call in h.ledger_calls if call.reply)
    highest = [0, *itertools.accumulate((height for _, height in heard), max)]
    for call in h.ledger_calls:
        if call.reply and "height" in call.reply:
            hello = call.request["is"] == "Hello"
            if call.reply["height"] < (
                highest[bisect.bisect(heard, (call.sent,))] if hello else call.request["at_least"]
            ):
                yield call


@check
def a_queued_transaction_is_executed_exactly_once(h):
    executed = {}
    for header, entries in h.blocks:
        for entry in entries:
            if entry["id"] in executed:
                yield f"{entry} is in blocks {executed[entry['id']]['height']} and {header['height']}"
            executed[entry["id"]] = {"height": header["height"], "outcome": entry["outcome"]}
    for id, calls in h.transactions.items():
        body, signature = calls[0].request["transaction"].values()
        if id in executed and not signed_by(body["sender"], transaction_message(body), signature):
            yield f"a forgery was executed: {calls[0]}"
        for call in calls:
            admitted = call.reply["result"].get("value", {}) if call.reply else {}
            if "after" in admitted and executed.get(id, {"height": 0})["height"] <= admitted["after"]:
                yield call
            if "executed" in admitted and admitted["executed"] != executed.get(id):
                yield call
    for call, query, found in h.ledger_findings("Outcome"):
        truth = executed.get(query["id"])
        if found != (truth if truth and truth["height"] <= call.reply["height"] else None):
            yield call


@check
def a_transaction_that_cannot_pay_its_fee_is_dropped(h):
    """The load's senders have either plenty or nothing. `money_is_conserved` shows that all the others paid.

    A sender is funded once any connection has shown the block that funded it.
    """
    funded = {key: books.height for books in reversed(h.books) for key, amount in books.balances.items() if amount > 0}
    broke = {"is": "Err", "error": {"is": "CannotPayFee", "balance": 0, "fee": h.genesis["terms"]["fee"]}}
    for call in itertools.chain(*h.transactions.values()):
        since = funded.get(call.request["transaction"]["body"]["sender"], math.inf)
        if call.reply and (call.shown >= since if call.reply["result"] == broke else since == math.inf):
            yield call


def is_as_expected(h, height, entry, expected):
    said, due = entry["outcome"].get("error", {}), expected.get("error", {})
    if "balance" in said and {**said, "balance": due.get("balance")} == due:
        return h.could_be_balance(said["balance"], due["balance"], entry["sender"], height, h.made(height) + 0.1)
    return entry["outcome"] == expected


@check
def each_transaction_does_what_the_rules_say(h):
    for height, entry, expected in h.replay[1]:
        if not is_as_expected(h, height, entry, expected):
            yield f"block {height} has {entry}, and the rules give {expected} for {h.body_of(entry)['action']['is']}"
    for header, entries in h.blocks:
        frozen = [hub.key for hub in h.books[header["height"]].hubs if hub.freeze]
        for entry in entries:
            too_late = entry["sender"] in frozen and entry["outcome"].get("error") == {"is": "Frozen"}
            if not h.body_of(entry) and not too_late:
                yield f"block {header['height']} has {entry}, which is neither ours nor a hub's good root"


@check
def the_ledgers_books_match_its_blocks(h):
    def findings(kind):
        found = (each for each in h.ledger_findings(kind) if each[0].reply["height"] < len(h.books))
        return ((call, query, value, h.books[call.reply["height"]]) for call, query, value in found)

    for call, query, said, books in findings("Balance"):
        balance = books.balances[query["key"]]
        if said != balance and not h.could_be_balance(said, balance, query["key"], books.height, call.answered):
            yield call
    for call, query, account, books in findings("Account"):
        if account != books.accounts.get(account_of(query["account"])):
            yield call
    for call, _, hub, books in findings("Hub"):
        own = books.hubs[hub["id"]]
        newest = dict(zip(("root", "posted"), own.roots[-1])) if own.roots else None
        said = hub["pool"], hub["frozen"], hub["closed"], hub["addresses"], hub["relays"], hub["newest"]
        if said != (own.pool, own.freeze and own.freeze["height"], own.closed, own.addresses, own.relays, newest):
            yield call
    for call, query, freeze, books in findings("Freeze"):
        if freeze != books.hubs[query["hub"]].freeze:
            yield call
    for call, query, recovered, books in findings("Recovered"):
        if recovered != books.recovered[query["provider"], query["hub"]]:
            yield call


def last_word(h, kind):
    """What the ledger said at the end, for each query of this kind."""
    return {str(query): (query, value) for _, query, value in h.ledger_findings(kind)}.values()


@check
def everyone_is_paid_exactly_once(h):
    """At the end each provider has had its highest receipted totals, and each payer the rest of its deposit."""
    earned, spent, paid = Counter(), Counter(), Counter()
    for (hub, index, provider), pair in h.pairs.items():
        earned[provider, hub] += pair.totals[-1]
        spent[hub, index] += pair.totals[-1]
    for _, provider in last_word(h, "Provider"):
        paid.update({(provider["id"], each["hub"]): each["amount"] for each in provider["paid"]})
    for query, recovered in last_word(h, "Recovered"):
        paid[query["provider"], query["hub"]] += recovered
    paid = Counter({(provider, hub): amount for (provider, hub), amount in paid.items() if hub < len(h.hub_keys)})
    if paid != earned:
        yield f"by (provider, hub), {dict(paid - earned)} was overpaid and {dict(earned - paid)} is still owed"
    for _, account in last_word(h, "Account"):
        honest = account["id"]["hub"] < len(h.hub_keys)
        if honest and account["withdrawn"] != account["deposited"] - spent[account_of(account["id"])]:
            yield f"{account} spent {spent[account_of(account['id'])]}"


@check
def money_is_conserved(h):
    """At the end every pool is empty, and the balances and the burned fees add up to what genesis made."""
    made, terms = sum(each["amount"] for each in h.genesis["balances"]), h.genesis["terms"]
    registrations = sum(len(h.effects(it)) for it in ("AccountOpened", "ProviderRegistered", "ProviderKeyReplaced"))
    held = sum(balance for _, balance in last_word(h, "Balance"))
    held += terms["fee"] * sum(len(entries) for _, entries in h.blocks) + terms["registration_fee"] * registrations
    pools = [hub["pool"] for _, hubs in last_word(h, "Hubs") for hub in hubs]
    if held != made or any(pools):
        yield f"genesis made {made}; {held} is accounted for, and pools {pools}"
