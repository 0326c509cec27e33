"""What a hub said: its receipts, refusals, roots and answers to queries."""

import functools
import math
from collections import Counter, defaultdict

from books import account_of
from checks import check
from history import pair_of
from protocol import ACCOUNTS, PROVIDERS, delegation_message, root_id, run_is_signed, signed_by, voucher_message


def genuine(h, voucher):
    account = h.books[-1].accounts.get(account_of(voucher["account"]))
    return bool(account) and signed_by(account["signer"], voucher_message(h.ledger, voucher), voucher["signature"])


# Receipts


@check
def receipts_are_signed_by_the_hub(h):
    for run, proof in h.runs:
        if not (proof and run_is_signed(h.hub_keys[run[0].hub], [h.statement(call) for call in run], proof)):
            yield run[0]
    for call, _, found in h.hub_findings("Pair"):
        if receipt := found["newest"] and found["newest"]["receipt"]:
            if not run_is_signed(h.hub_keys[call.hub], [receipt["statement"]], receipt["proof"]):
                yield call


@check
def only_genuine_vouchers_are_receipted(h):
    for call in h.answers("Receipted"):
        hub, _, provider = pair_of(call.request["voucher"])
        if hub != call.hub or provider >= len(h.books[-1].providers) or not genuine(h, call.request["voucher"]):
            yield call
    for payment in h.payments:
        if payment.offered > payment.heard:
            yield f"no one had offered {payment.statement}"


@check
def each_total_has_one_statement(h):
    for time, statement in h.statements_heard:
        if statement != (first := h.pairs[pair_of(statement)].by_total[statement["total"]]).statement:
            yield f"at {first.heard} {first.statement}, and at {time} {statement}"


@check
def statements_form_a_rising_chain(h):
    """A receipt that was lost, or an amount that was paid for twice, breaks its pair's chain."""
    for pair in h.pairs.values():
        before = {"total": 0, "epoch": 1}
        for payment in pair.payments:
            now = payment.statement
            if not before["total"] == now["previous"] < now["total"] or now["epoch"] < before["epoch"]:
                yield f"at {payment.heard} {now} follows {before}"
            elif pair.at_least(payment.offered) > now["previous"]:
                yield f"{now} was first offered at {payment.offered}, after a higher receipt"
            before = now


@check
def a_priced_voucher_pays_its_price(h):
    for payment in h.payments:
        step = payment.statement["total"] - payment.statement["previous"]
        if payment.offers and payment.offers[0].request["price"] not in (None, step):
            yield payment.offers[0]


@check
def retries_and_replays_are_told_apart(h):
    """A retry gets its statement again. A replay gets another's statement only while that is the newest."""
    for call in h.submissions:
        voucher, answer = call.request["voucher"], call.reply
        pair = h.pairs[pair_of(voucher)]
        if not answer or not (payment := pair.by_total.get(voucher["total"])):
            continue
        retry = payment.statement["attempt"] == call.request["attempt"]
        if answer["is"] == "Receipted" and not retry and pair.at_least(call.sent) > voucher["total"]:
            yield call
        if answer["is"] == "Refused" and retry and answer["refusal"]["is"] != "Frozen":
            if answer["refusal"]["is"] == "Superseded" or payment.heard < call.sent:
                yield call


@check
def a_connection_keeps_its_order(h):
    """No verdict shows a lower total than an earlier one, or the effect of a voucher that was sent later.

    A relay that sends vouchers twice may break the second rule, so it must then say that it did. A hub never says so.
    """
    reached = Counter()
    for call in h.submissions:
        if not call.reply:
            continue
        if call.resent and "relay" not in call.connection:
            yield call
        pair = pair_of(call.request["voucher"])
        where, total = (call.connection["connection"], pair), call.reply.get("refusal", {}).get("total")
        if total is not None:
            offers = payment.offers if (payment := h.pairs[pair].by_total.get(total)) else []
            later = [offer.connection is call.connection and offer.number > call.number for offer in offers]
            if total < reached[where] or (later and all(later) and not call.resent):
                yield call
        elif call.reply["is"] == "Receipted":
            total = call.request["voucher"]["total"]
        reached[where] = max(reached[where], total or 0)


# Refusals and deposits


def closed_door_is_true(h, call):
    """For the refusals of a voucher that would raise its total, but for a drain or a limit on pairs."""
    (hub, index, _), refusal = pair_of(call.request["voucher"]), call.reply["refusal"]
    before = h.pairs[pair_of(call.request["voucher"])].at_least(call.sent)
    if refusal["is"] == "Retired":
        drains = (it for it in h.hub_asks if it.request["query"]["is"] == "Drain" and it.hub == hub)
        drained = any(it.sent < call.answered and it.connection["party"]["is"] == "Operator" for it in drains)
        successor = h.books_at(call.answered).hubs[hub].closed == {"successor": refusal["successor"]}
        return drained and successor and before < call.request["voucher"]["total"]
    held = [key for key, pair in h.pairs.items() if key[0] == hub and pair.at_most(call.answered)]
    if refusal["is"] == "HubFull":
        return not before and len(held) >= h.books[-1].hubs[hub].max_pairs
    allowed = refusal["allowance"] in [limit.pairs for limit in h.limits_during(hub, index, call)]
    return not before and allowed and sum(key[1] == index for key in held) >= refusal["allowance"]


def refusal_is_true(h, call):
    voucher, price, refusal = call.request["voucher"], call.request["price"], call.reply["refusal"]
    hub, index, provider = pair_of(voucher)
    pair, kind = h.pairs[hub, index, provider], refusal["is"]
    if hub != call.hub or kind == "WrongHub":
        return hub != call.hub and refusal == {"is": "WrongHub", "this": call.hub}
    if kind == "UnknownAccount":
        opened = any(limit.certain < call.sent for limit in h.limits[hub, index])
        return not opened and not any(each.at_least(call.sent) for each in h.pairs_of(hub, index))
    if kind == "BadSignature" or not genuine(h, voucher):
        return kind == "BadSignature" and not genuine(h, voucher)
    if kind == "Frozen":
        return h.frozen_since(hub) < call.answered
    if kind == "UnknownProvider":
        registered = next((books.height for books in h.books if provider < len(books.providers)), math.inf)
        return call.sent <= h.known_to_hub(hub, registered)
    if kind in ("Retired", "HubFull", "AllowanceUsed"):
        return closed_door_is_true(h, call)
    if kind == "OverLimit":
        spents = (
            limit.deposited - limit.released - refusal["available"] for limit in h.limits_during(hub, index, call)
        )
        too_much = (price or voucher["total"] - pair.at_least(call.sent)) > refusal["available"]
        return too_much and any(h.could_have_spent(hub, index, spent, call) for spent in spents)
    if kind not in ("Superseded", "Early", "Underpaid") or not pair.could_be(refusal["total"], call):
        return False
    step = voucher["total"] - refusal["total"]
    if kind == "Superseded":
        return step < 0 or voucher["total"] == 0
    return price is not None and (step > price if kind == "Early" else 0 < step < price)


@check
def refusals_are_true(h):
    return (call for call in h.answers("Refused") if not refusal_is_true(h, call))


@check
def a_refused_attempt_is_never_charged(h):
    """Every call is repeated until it has a verdict. So one of them has the receipt, unless the hub was frozen."""
    for payment in h.payments:
        verdicts = [call.reply for call in payment.offers if call.reply and call.reply["is"] != "Again"]
        reasons = [verdict.get("refusal", {}).get("is") for verdict in verdicts]
        if reasons and None not in reasons and "Frozen" not in reasons:
            yield f"{payment.statement} was only ever refused: {verdicts}"


@check
def no_payer_spends_more_than_its_deposit(h):
    """Neither at any moment, nor in any root once what was released is counted."""
    spent = Counter()
    for payment in h.payments:
        account = account_of(payment.statement["account"])
        spent[account] += payment.statement["total"] - payment.statement["previous"]
        deposited = max((each.deposited for each in h.limits[account] if each.possible < payment.heard), default=0)
        if spent[account] > deposited:
            yield f"at {payment.heard} {payment.statement} made {spent[account]} spent, of {deposited}"
    for posted in h.roots.values():
        for index, leaf in h.leaves(posted["root"]).accounts.items():
            if leaf["spent"] + leaf["released"] > leaf["deposited"]:
                yield f"account {index} is {leaf} in {posted}"


@check
def pairs_stay_within_allowances_and_the_hubs_limit(h):
    held = Counter()  # by hub, and by account
    for payment in h.payments:
        if payment.statement["previous"] == 0:
            hub, _ = account = account_of(payment.statement["account"])
            held.update([hub, account])
            allowance = max((each.pairs for each in h.limits[account] if each.possible < payment.heard), default=0)
            if held[account] > allowance or held[hub] > h.books[-1].hubs[hub].max_pairs:
                yield f"{payment.statement} made pair {held[account]} of {allowance}, and the hub's pair {held[hub]}"


# Roots


@check
def roots_follow_from_the_receipts(h):
    for (hub, epoch), posted in h.roots.items():
        root, before = posted["root"], h.roots.get((hub, epoch - 1))
        leaves = h.leaves(root)
        overdrawn = any(leaf["spent"] > leaf["deposited"] for leaf in leaves.accounts.values())
        expected = {
            **dict(ledger=h.ledger, hub=hub, epoch=epoch, seen=root["seen"]),
            "previous": root_id(before["root"]) if before else "00" * 32,
            "accounts": None if overdrawn else ACCOUNTS.root(leaves.accounts),
            "providers": PROVIDERS.root(leaves.providers),
        }
        if root != expected or not (before["root"]["seen"] if before else 0) <= root["seen"] < posted["posted"]:
            yield f"the ledger has {posted}, and the receipts give {expected}"


@check
def a_receipt_is_in_the_next_sealed_root(h):
    """Its epoch has a root, and was the open one at some moment between the offer and the receipt."""
    opened = defaultdict(dict)  # when each hub's epochs were first named in a receipt
    for payment in h.payments:
        hub, epoch = payment.statement["account"]["hub"], payment.statement["epoch"]
        opened[hub].setdefault(epoch, payment.heard)
        own, earlier = h.roots.get((hub, epoch)), h.roots.get((hub, epoch - 2))
        if not own:
            if hub not in h.doomed:
                yield f"no root holds {payment.statement}"
        elif min(own["heard"], opened[hub].get(epoch + 1, math.inf)) < payment.offered:
            yield f"{payment.statement} was offered at {payment.offered}, when its epoch was over"
        elif earlier and h.made(earlier["posted"]) > payment.heard:
            yield f"{payment.statement} came at {payment.heard}, before its epoch could have begun"


# Queries


@check
def reads_reflect_every_earlier_receipt(h):
    for call, query, found in h.hub_findings("Balance"):
        leaf, limits = found["leaf"], h.limits_during(call.hub, query["index"], call)
        held = (leaf["deposited"], leaf["released"]) in [(limit.deposited, limit.released) for limit in limits]
        if not held or not h.could_have_spent(call.hub, query["index"], leaf["spent"], call):
            yield call
    for call, query, found in h.hub_findings("Pair"):
        pair, newest = (call.hub, query["index"], query["provider"]), found["newest"]
        if not h.pairs[pair].could_be(newest["voucher"]["total"] if newest else 0, call):
            yield call
        elif newest:
            voucher, statement = newest["voucher"], newest["receipt"]["statement"]
            agree = pair_of(voucher) == pair_of(statement) == pair and voucher["total"] == statement["total"]
            if not agree or not genuine(h, voucher):
                yield call


def keys_of(h, hub, party):
    books = h.books[-1]
    if party["is"] == "Operator":
        return books.hubs[hub].key, books.hubs[hub].owner
    if party["is"] == "Relay":
        return [relay["key"] for each in h.books for it in each.hubs[hub:][:1] for relay in it.relays]
    if party["is"] == "Provider":
        return [key for each in h.books for key in each.providers[party["provider"] :][:1]]
    return [books.accounts[hub, party["index"]][name] for name in ("owner", "signer")]


@check
def only_its_provider_submits_a_voucher(h):
    """A voucher gets an answer only on a connection that has proved its provider's key, or a delegation by it."""
    delegations = defaultdict(list)
    for call in h.delegations:
        for each in call.request["delegations"]:
            delegations[call.connection["connection"], each["provider"]].append(each["signature"])

    @functools.cache
    def has_proved(connection, ours, provider):
        keys = set(keys_of(h, None, {"is": "Provider", "provider": provider}))
        message = delegation_message(h.ledger, provider, ours)
        return ours in keys or any(
            signed_by(key, message, it) for key in keys for it in delegations[connection, provider]
        )

    for call in h.submissions:
        connection, provider = call.connection, call.request["voucher"]["provider"]
        if call.reply and not (connection["key"] and has_proved(connection["connection"], connection["key"], provider)):
            yield call


@check
def only_its_parties_read_a_pair(h):
    """And only its operator drains a hub."""
    for call in h.hellos:
        party = call.request["party"]
        if call.reply == {"is": "Welcome"} and party["is"] != "Anyone":
            if call.connection["key"] not in keys_of(h, call.hub, party):
                yield call
    for call in h.hub_asks:
        query, party = call.request["query"], call.connection["party"]
        payer = party == {"is": "Payer", "index": query.get("index")}
        provider = party == {"is": "Provider", "provider": query.get("provider")}
        rights = {"Balance": payer, "Pair": payer or provider, "Drain": party["is"] == "Operator"}
        result = call.reply["result"] if call.reply else {}
        if result.get("error") == {"is": "NotYours"} if rights.get(query["is"], True) else "value" in result:
            yield call
