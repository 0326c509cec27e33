"""The archive, and hubs that are lost, attacked or lying. None of these leans on the model of a payout."""

import itertools
import math
from collections import Counter

from checks import check
from checks.hub import genuine
from protocol import ACCOUNTS, PAIRS, PROVIDERS, by_key, climb
from protocol_disputes import LISTED_PER_PAGE, PAGE_KEYS, Demand


def freezes(h):
    return {query["hub"]: freeze for _, query, freeze in h.ledger_findings("Freeze") if freeze}


@check
def a_posted_root_is_in_the_archive(h):
    """It is read as soon as its block is, and a frozen root once more. Its leaves must give the root."""
    yield from (f"root {key} was never looked for" for key in h.roots.keys() - {*map(root_of, h.events["archived"])})
    for event in h.events["archived"]:
        root = h.roots[root_of(event)]["root"]
        nodes = {side: root[side] for side in ("accounts", "providers")}
        if (event.get("root"), event.get("rebuilt"), event.get("listed")) != (root, nodes, root["providers"]):
            yield f"the ledger has {root}, and the archive {event}"


def root_of(event):
    return event["hub"], event["epoch"]


@check
def a_lost_hub_is_frozen_and_owes_nothing(h):
    """Nothing is short, and a silent hub has its bond back. `everyone_is_paid_exactly_once` does the sums."""
    balances = {query["key"]: balance for _, query, balance in h.ledger_findings("Balance")}
    for hub, doom in h.doomed.items():
        cause, bond = ("Unanswered", 0) if doom["alive"] else ("Silence", h.genesis["hubs"][hub]["bond"])
        if (found := (freezes(h).get(hub, {}).get("cause"), balances.get(h.hub_keys[hub]))) != ({"is": cause}, bond):
            yield f"hub {hub} should be frozen for {cause} and get {bond} back, and not {found}"
    for call, query, recovered in h.ledger_findings("Recovered"):
        if query["hub"] in h.doomed and (recovered["short"] or recovered["compensated"]):
            yield call


@check
def a_frozen_hub_that_comes_back_returns_no_receipt(h):
    """Not for a new voucher, a retry or a replay, nor to a query, whether or not it has heard of its freeze."""
    back = {event["hub"]: event["at"] for event in reversed(h.events["came back"])}
    for time, statement in h.statements_heard:
        if time > back.get(statement["account"]["hub"], time):
            yield f"at {time} {statement}"


@check
def an_honest_hub_that_is_up_is_never_frozen(h):
    told = [hub for _, _, hub in h.ledger_findings("Hub")]
    told += [hub for _, _, hubs in h.ledger_findings("Hubs") for hub in hubs]
    for hub, height in {(hub["id"], hub["frozen"]) for hub in told if hub["frozen"] and hub["id"] < len(h.hub_keys)}:
        if h.made(height) < h.doomed.get(hub, {"at": math.inf})["at"]:
            yield f"hub {hub} was frozen in block {height}"


def page_is_true(tree, leaves, start, opening):
    shown = by_key(opening["leaves"])
    in_page = [{key: leaf for key, leaf in each.items() if 0 <= key - start < PAGE_KEYS} for each in (shown, leaves)]
    return in_page[0] == in_page[1] and climb(tree.root(shown), start, opening["steps"]) == tree.root(leaves)


def answer_is_true(h, demand, page, answer):
    subject, leaves = demand["subject"], h.leaves(h.roots[demand["hub"], demand["epoch"]]["root"])
    if not answer or answer["is"] != subject["is"]:
        return False
    if subject["is"] == "Listing":
        account = {"hub": demand["hub"], "index": subject["account"]}
        listed = h.listing(demand)[page * LISTED_PER_PAGE :][:LISTED_PER_PAGE]
        return len(answer["rows"]) == len(listed) and all(
            (row["provider"], row["proof"]) == (provider, leaves.pair_proof(account["index"], provider))
            and row["signed"] >= total
            and genuine(h, dict(account=account, provider=provider, total=row["signed"], signature=row["voucher"]))
            for row, (provider, total) in zip(answer["rows"], listed)
        )
    tree, under = {
        "Accounts": (ACCOUNTS, leaves.accounts),
        "Providers": (PROVIDERS, leaves.providers),
        "Pairs": (PAIRS, leaves.pairs.get(subject.get("provider"), {})),
    }[subject["is"]]
    return page_is_true(tree, under, subject["start"], answer["opening"])


@check
def every_demand_is_answered_with_the_truth(h):
    """The truth is what follows from the receipts. Missing answers come first: without them, it may not add up."""
    answered = {Demand.encode(effect["demand"]) for effect in h.effects("Answered")}
    for effect in h.effects("Demanded"):
        real = effect["demand"]["hub"] < len(h.hub_keys)
        if real and effect["demand"]["hub"] not in h.doomed and Demand.encode(effect["demand"]) not in answered:
            yield f"never answered: {effect}"
    for call, query, answer in h.ledger_findings("Answer"):
        if not answer_is_true(h, query["demand"], query["page"], answer):
            yield call


@check
def a_proven_lie_freezes_its_hub(h):
    for event in h.events["lied"]:
        if (freeze := freezes(h).get(event["hub"], {})).get("cause") != {"is": event["cause"]}:
            yield f"{event} led to {freeze}"


def situations(h):
    """Whether each thing that the story is there to test came about."""
    for hub, freeze in freezes(h).items():
        if hub not in h.doomed or not freeze["root"]:
            continue
        leaves = h.leaves(freeze["root"]).accounts
        now = {index: limits[-1] for (at, index), limits in h.limits.items() if at == hub and limits}
        spent = {index: sum(pair.totals[-1] for pair in h.pairs_of(hub, index)) for index in now}
        paid = {index: h.books[freeze["height"]].accounts[hub, index]["withdrawn"] for index in now}
        late = [it for it in h.payments if it.statement["account"]["hub"] == hub and it.offered > h.frozen_since(hub)]
        yield "receipts in no final root", any(spent[index] > leaf["spent"] for index, leaf in leaves.items())
        yield "a top-up spent, but in no root", any(spent[index] > leaf["deposited"] for index, leaf in leaves.items())
        yield "an account that spent, but is in no root", any(spent[index] for index in now.keys() - leaves.keys())
        yield "a withdrawal in no root", any(now[index].released > leaf["released"] for index, leaf in leaves.items())
        yield "a withdrawal not collected", any(leaf["released"] > paid[index] for index, leaf in leaves.items())
        yield "a root that the freeze made void", (hub, freeze["root"]["epoch"] + 1) in h.roots
        yield "a receipt after the freeze", bool(late)
    refused = {call.hub for call in h.answers("Refused") if call.reply["refusal"]["is"] == "Frozen"}
    yield "each lost hub said that it was frozen", refused == h.doomed.keys()
    yield "every kind of answer", len({it["demand"]["subject"]["is"] for it in h.effects("Answered")}) == 4
    yield "a share of a bond", any(effect["paid"] for effect in h.effects("Compensated"))


def flood_situations(h):
    books, failures = h.books[-1], [entry["outcome"].get("error", {}) for _, entry, _ in h.replay[1]]
    gaps = {books.terms["root_gap"] * times for times in (1, 4)}
    apart = {new - old for hub in books.hubs for (_, old), (_, new) in itertools.pairwise(hub.roots)}
    yield "a root that came too soon", any(failure.get("is") == "TooSoon" for failure in failures)
    yield "a root just far enough from the last, both held and not", gaps <= apart
    yield "a demand turned away", bool(h.turned_away)
    yield "a deadline for each of five stretches", len({*books.stretches.values()}) >= 5
    yield "a demand after grace", books.graces and [*books.stretches.values()][-1] == 1


@check
def the_story_tested_what_it_is_for(h):
    seen = Counter()
    for what, happened in situations(h) if h.doomed else flood_situations(h) if h.story == "floods" else ():
        seen[what] += happened
    return (f"there was never {what}" for what, count in seen.items() if not count)
