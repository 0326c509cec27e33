"""What validators said and signed, and what their faults cost."""

import itertools
import math

from checks import check
from checks.service import LONGEST_GAP_S, outages, uncovered
from protocol import ACCOUNTS, PROVIDERS, open_pair, root_id

HARM_TO_A_STORE = ("wipe", "rewind", "corrupt")


def verify_proofs(query, found):
    root = found["root"]
    for key, proof in zip(query["keys"], found["proofs"], strict=True):
        if query["is"] == "Accounts":
            ACCOUNTS.open(root["accounts"], key, proof)
        elif query["is"] == "Providers":
            PROVIDERS.open(root["providers"], key, proof)
        else:
            open_pair(root, key, query["provider"], {"provider": found["provider"], "pair": proof})


@check
def proofs_hold_against_the_ledgers_roots(h):
    """The root was on the ledger by the time of the answer, and is as new as was asked."""
    for call, query, found in h.proofs():
        roots = h.books[-1].hubs[call.request["hub"]].roots
        posted = next((height for root, height in roots if root == found["root"]), None)
        try:
            if not posted or h.made(posted) > call.answered + 0.1:
                raise ValueError("the ledger had no such root")
            if found["root"]["epoch"] < call.request["at_least"]:
                raise ValueError("the root is too old")
            verify_proofs(query, found)
        except ValueError as error:
            yield f"{error}: {call}"


@check
def only_its_provider_gets_a_pairs_proof(h):
    """A key that was replaced before the root's `seen` is no longer the provider's."""
    for call, query, found in h.proofs():
        if query["is"] == "Pairs":
            since = h.books[found["root"]["seen"] :]
            keys = {key for books in since for key in books.providers[query["provider"] :][:1]}
            if call.connection["key"] not in keys:
                yield call


@check
def a_posted_root_can_be_proven_within_ten_seconds(h):
    """The time for which the ledger lacked a majority does not count, since a validator must read the root there."""
    excused = list(outages(h, None, with_recovery=True))
    return (it for it in h.events["proved"] if uncovered(it["began"], it["at"], excused) > LONGEST_GAP_S)


@check
def a_validator_signs_true_roots_and_no_others(h):
    """Each offer of the thief's gets the stated verdict. Only a validator that lost its store may sign a rival."""
    undone = {event["fault"]: event["at"] for event in h.events["undone"]}
    first_offers = {}
    for offer in h.events["offered"]:
        name, root = offer["validator"], offer["root"]
        if offer["verdict"] == "Signed":
            first = first_offers.setdefault((name, offer["hub"], root["epoch"]), offer)
            if root_id(first["root"]) != root_id(root):
                harms = (it for it in h.events["fault"] if name in it["nodes"] and it["kind"] in HARM_TO_A_STORE)
                if not any(
                    it["at"] < offer["at"] and undone.get(it["fault"], math.inf) > first["began"] for it in harms
                ):
                    yield f"{offer} follows {first}"
                continue
        if offer["verdict"] != offer["expected"]:
            yield offer


def posting_times(h, hub):
    return [h.made(it["posted"]) for (of, _), it in h.roots.items() if of == hub]


@check
def no_root_lands_without_a_quorum(h):
    """While two of four validators are away, only a root that they had signed already can land."""
    for away, hub in itertools.product(h.events["quorum was away"], range(len(h.hub_keys))):
        landed = [time for time in posting_times(h, hub) if away["began"] < time < away["at"]]
        if len(landed) > 1:
            yield f"roots of hub {hub} landed at {landed}, during {away}"


def calm_spans(h):
    """(hub, from, until) for each time in which validators failed, and neither that hub nor the ledger did."""
    for began, ended in zip(h.events["calm began"], h.events["calm ended"]):
        yield began["hub"], began["at"], ended["at"]


@check
def roots_keep_coming_while_a_quorum_is_up(h):
    """One validator's fault leaves no gap of 10 s, and after two are back the next root lands within 10 s."""
    away = [(event["began"], event["at"]) for event in h.events["quorum was away"]]
    for hub, began, ended in calm_spans(h):
        times = [began, *(time for time in posting_times(h, hub) if began < time < ended), ended]
        for start, end in itertools.pairwise(times):
            back = max((until for since, until in away if start < until and since < end), default=start)
            if end - back > LONGEST_GAP_S:
                yield f"hub {hub} had no root from {start:.1f} to {end:.1f}, and a quorum from {back:.1f}"


@check
def no_leader_is_deposed_for_its_validators_faults(h):
    for hub, began, ended in calm_spans(h):
        first_named = {}
        for call, _, found in h.hub_findings("Status"):
            if call.hub == hub and began < call.sent < ended and found["status"]["leader"] is not None:
                first_named.setdefault(found["status"]["leader"], call.answered)
        if len(first_named) != 1:
            yield f"hub {hub} named these leaders, first at these times: {first_named}"


@check
def validators_change_only_as_announced(h):
    """The old set stays until a root lands in or after the due block. From then on either set may be in force."""
    for call, _, info in h.ledger_findings("Hub"):
        hub = h.books[: call.reply["height"] + 1][-1].hubs[info["id"]]
        change = hub.replacement
        allowed = [(set(hub.validators), change.get("due") if not hub.freeze else None)]
        if change and hub.roots and hub.roots[-1][1] >= change["due"]:
            allowed.append(({*hub.validators, change["new"]} - {change["old"]}, None))
        said = {each["key"] for each in info["validators"]}, (info["pending_replacement"] or {}).get("due")
        if said not in allowed:
            yield call
