"""Hubs that are lost, retired, attacked or robbed. None of these checks leans on the model of a payout."""

import math
from collections import Counter

from checks import check
from checks.ledger import last_word
from zip215 import KINDS


def freezes(h):
    return {query["hub"]: freeze for _, query, freeze in h.ledger_findings("Freeze") if freeze}


@check
def a_lost_hub_is_frozen_and_owes_nothing(h):
    """No presented receipt is paid short. `everyone_is_paid_exactly_once` does the sums."""
    for hub, doom in h.doomed.items():
        if (cause := freezes(h).get(hub, {}).get("cause")) != {"is": doom["cause"]}:
            yield f"hub {hub} should be frozen for {doom['cause']}, and not for {cause}"
    for _, entry, _ in h.replay[1]:
        if entry["outcome"].get("value", {}).get("short") and h.body_of(entry)["action"]["hub"] in h.doomed:
            yield entry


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


@check
def a_drained_hub_has_every_receipt_in_a_root(h):
    """Only a closed hub drains. Once it says `Drained`, the ledger has a root for all that it ever receipts."""
    for call, _, found in h.hub_findings("Drain"):
        hub = h.books_at(call.answered).hubs[call.hub]
        epochs = (each.statement["epoch"] for each in h.payments if each.statement["account"]["hub"] == call.hub)
        if not hub.closed or (found["status"]["retirement"]["is"] == "Drained" and max(epochs) > len(hub.roots)):
            yield call


@check
def a_thief_does_no_more_harm_than_is_allowed(h):
    """Its short root freezes the hub. A payer loses at most what it signed, and a provider nothing in a root."""
    for robbery in h.events["robbed"]:
        hub = robbery["hub"]
        if (freeze := freezes(h).get(hub, {})).get("cause") != {"is": "Fraud"}:
            yield f"{robbery} led to {freeze}"
        for _, account in last_word(h, "Account"):
            lost = account["deposited"] - account["withdrawn"]
            if account["id"]["hub"] == hub and not 0 <= lost <= robbery["signed"][account["id"]["index"]]:
                yield f"{robbery} left {account}"
        paid = {
            it["id"]: row["amount"] for _, it in last_word(h, "Provider") for row in it["paid"] if row["hub"] == hub
        }
        if paid != dict(enumerate(robbery["rooted"])):
            yield f"{robbery} paid providers {paid}"


def failures(h):
    return {entry["outcome"].get("error", {}).get("is") for _, entry, _ in h.replay[1]}


def refusals(h):
    return {call.reply["refusal"]["is"] for call in h.answers("Refused")}


def fault_situations(h):
    dealt = {event["kind"] for event in h.events["fault"] if event["group"] == "validators"}
    yield "every fault of a validator", len(dealt) == 6
    yield "a stranger who was denied a pair's proof", any(it.reply and "error" in it.reply for it in h.proof_asks)
    yield (
        "every fault of a relay",
        len({event["kind"] for event in h.events["fault"] if event["group"] == "relays"}) == 6,
    )
    yield "a receipt through a relay", any("relay" in call.connection for call in h.answers("Receipted"))
    yield "a voucher that a relay sent twice", any(call.resent for call in h.submissions)
    yield "a pair that was read through a relay", any("relay" in call.connection for call, *_ in h.hub_findings("Pair"))
    yield "a transaction that could not pay", any(h.rejections("CannotPayFee"))


def exit_situations(h):
    for hub, freeze in freezes(h).items():
        if hub not in h.doomed or not freeze["root"]:
            continue
        leaves = h.leaves(freeze["root"]).accounts
        now = {index: limits[-1] for (at, index), limits in h.limits.items() if at == hub and limits}
        spent = {index: sum(pair.totals[-1] for pair in h.pairs_of(hub, index)) for index in now}
        paid = {index: h.books[freeze["height"]].accounts[hub, index]["withdrawn"] for index in now}
        late = [it for it in h.payments if it.statement["account"]["hub"] == hub and it.offered > h.frozen_since(hub)]
        epoch = freeze["root"]["epoch"]
        split = ([0 < pair.in_epoch(epoch) < pair.totals[-1] for pair in h.pairs_of(hub, index)] for index in now)
        yield "receipts in no root", any(spent[index] > leaf["spent"] for index, leaf in leaves.items())
        yield "a top-up spent, but in no root", any(spent[index] > leaf["deposited"] for index, leaf in leaves.items())
        yield "an account that spent, but is in no root", any(spent[index] for index in now.keys() - leaves.keys())
        yield "a withdrawal in no root", any(now[index].released > leaf["released"] for index, leaf in leaves.items())
        yield "a withdrawal not collected", any(leaf["released"] > paid[index] for index, leaf in leaves.items())
        yield "a receipt after the freeze", bool(late)
        yield "each kind of signature both in a root and presented", any(sum(pairs) == KINDS for pairs in split)
    refused = {call.hub for call in h.answers("Refused") if call.reply["refusal"]["is"] == "Frozen"}
    yield "each lost hub said that it was frozen", refused == h.doomed.keys()
    yield "a thief's receipt that was paid short", any(effect["short"] for effect in h.effects("Presented"))
    yield "every kind of false certificate", {"NoQuorum", "RepeatedSigner", "BadAttestation", "NotHub"} <= failures(h)
    yield "a false fraud proof", "NoFraud" in failures(h)


def upkeep_situations(h):
    hubs = [info for _, _, info in h.ledger_findings("Hub")]
    yield "every refusal of a full or retired hub", {"AllowanceUsed", "HubFull", "Retired"} <= refusals(h)
    yield "a deposit at a closed hub", "Closed" in failures(h)
    yield "a quorum away in five ways", len(h.events["quorum was away"]) == 5
    yield "a validator replaced", any(info["replacements"] and not info["pending_replacement"] for info in hubs)
    yield "a provider's key replaced", bool(h.effects("ProviderKeyReplaced"))


def storage_situations(h):
    relayed = {event["connection"] for event in h.events["opened"] if "relay" in event}
    held = {event["connection"] for event in h.events["received"] if event["message"].get("is") == "HoldBack"}
    yield "a payer that a hub held back", bool(held - relayed)
    yield "a payer that a relay held back", bool(held & relayed)
    yield "a checkpoint that was interrupted", any(event["found"] for event in h.events["interrupted"])
    yield "a transfer that resumed", any(event["resumed"] for event in h.events["transferred"])


SITUATIONS = dict(faults=fault_situations, exits=exit_situations, upkeep=upkeep_situations, storage=storage_situations)


@check
def the_story_tested_what_it_is_for(h):
    seen = Counter()
    for what, happened in SITUATIONS[h.story](h):
        seen[what] += happened
    return (f"there was never {what}" for what, count in seen.items() if not count)
