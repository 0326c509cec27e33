"""Every check can fail: each test doctors a real record in one way, and one check must then object.

RECORD names the record, of any story, which must be one that the checker passes. `run` sets it.
"""

import copy
import functools
import gc
import multiprocessing
import os
import unittest
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace

import checker
from borsh import a
from history import read_record
from model import Model


@functools.cache
def genuine():
    gc.disable()
    return read_record(os.environ["RECORD"])


def parts(value):
    """Every dict within a message."""
    if isinstance(value, dict):
        yield value
    for inner in value.values() if isinstance(value, dict) else value if isinstance(value, list) else ():
        yield from parts(inner)


def doctor(wanted, change, event="received", every=False):
    """The record, with `change` made to the last part of a message that is `wanted`, or to every one."""
    events = list(genuine())
    for place in reversed(range(len(events))):
        if events[place]["event"] == event and any(map(wanted, parts(events[place]))):
            events[place] = copy.deepcopy(events[place])
            for part in [part for part in parts(events[place]) if wanted(part)][: None if every else 1]:
                change(part)
            if not every:
                break
    return events


def kind(name, field="is"):
    return lambda part: part.get("is") == name and field in part


def having(*fields):
    return lambda part: all(part.get(field) for field in fields)


def add(field, amount=1):
    return lambda part: part.update({field: part[field] + amount})


def put(**fields):
    return lambda part: part.update(fields)


def stall(seconds):
    """The record with time standing still for a while, just before the first fault."""
    first = next(event["at"] for event in genuine() if event["event"] == "fault")
    return [{**event, "at": event["at"] + seconds * (event["at"] >= first)} for event in genuine()]


def outage_within_a_stall():
    events = stall(10.1)
    first = next(event["at"] for event in events if event["event"] == "fault")
    return [*events, {"at": first, "event": "late", "seconds": 10.1}]


@functools.cache
def some_payment():
    """A payment in the middle of a long chain, made at its first and only offer, with a price.

    Its hub is never frozen, and only one answer shows it. Otherwise a doctored answer might still be true.
    """
    model = Model(genuine())
    pairs = (pair for (hub, *_), pair in model.pairs.items() if hub not in model.doomed)
    pair = max(pairs, key=lambda pair: len(pair.payments))
    heard = Counter(statement["attempt"] for _, statement in model.statements_heard)
    payments = (each for each in pair.payments[len(pair.payments) // 2 :] if heard[each.statement["attempt"]] == 1)
    return next(each for each in payments if len(each.offers) == 1 and each.offers[0].request["price"])


def its_answer(part):
    return part == some_payment().offers[0].reply


def its_offer(part):
    return part == some_payment().offers[0].request


def its_voucher(part):
    return part == some_payment().offers[0].request["voucher"]


def superseded_by(rise):
    total = some_payment().statement["previous"] + rise
    return put(**a("Refused", refusal=a("Superseded", total=total)))


def refused_and_charged():
    """The record with a refusal in place of a receipt that a query has shown too."""
    model = Model(genuine())
    newest = (found["newest"] for _, _, found in model.hub_findings("Pair"))
    attempt = next(each for each in newest if each)["receipt"]["statement"]["attempt"]
    refusal = a("Refused", refusal=a("OverLimit", available=0))
    return doctor(
        lambda part: part.get("is") == "Receipted" and part["attempt"] == attempt, replace(refusal), every=True
    )


def replace(value):
    return lambda part: (part.clear(), part.update(value))


def entry_of_repeated_claim(part):
    return "sender" in part and repeated_claim(part["outcome"].get("value", {}))


def repeated_claim(part):
    return part.get("is") == "Claimed" and not part["paid"]


def frozen_answer(part):
    return part == a("Refused", refusal=a("Frozen"))


def hub_1(part):
    return part.get("id") == 1 and "frozen" in part


def without(name):
    return [event for event in genuine() if event["event"] != name]


def verdict(name):
    return lambda part: part.get("verdict") == name


def queued(part):
    return isinstance(part.get("value"), dict) and part["value"].get("is") == "Queued"


def pairs_denied(part):
    return part.get("error") == a("WrongKey")


def some_pairs():
    return next(found for _, query, found in Model(genuine()).proofs() if query["is"] == "Pairs")


def signed_a_rival_with_a_sound_store():
    events = doctor(verdict("SignedAnother"), put(verdict="Signed"), "offered")
    return [event for event in events if event["event"] != "fault"]


def status_of_replica_1(part):
    return part.get("replica") == 1 and "retirement" in part


def root_behind_a_stranger(block):
    entries = block.get("entries", [])
    return any(entry["outcome"].get("value", {}).get("is") == "RootPosted" for entry in entries[:1]) and any(
        "error" in entry["outcome"] for entry in entries
    )


FAULTS = {
    "receipts_are_signed_by_the_hub": [lambda: doctor(its_answer, put(attempt="00" * 8))],
    "only_genuine_vouchers_are_receipted": [lambda: doctor(its_voucher, put(signature="11" * 64), "sent")],
    "each_total_has_one_statement": [lambda: doctor(having("previous", "total"), add("epoch"), every=True)],
    "statements_form_a_rising_chain": [
        lambda: doctor(its_answer, add("previous", -1)),  # a millionth paid for twice
        lambda: doctor(its_answer, put(**a("Again"))),  # a receipt missing from the record
    ],
    "a_priced_voucher_pays_its_price": [lambda: doctor(its_offer, add("price"), "sent")],
    "retries_and_replays_are_told_apart": [
        lambda: doctor(kind("Refused"), put(**a("Receipted", previous=0, epoch=1, attempt="00" * 8)), every=True)
    ],
    "a_connection_keeps_its_order": [
        lambda: doctor(kind("Superseded"), put(total=0), every=True),
        lambda: doctor(kind("Answers"), put(resent=True), every=True),
    ],
    "a_refused_attempt_is_never_charged": [refused_and_charged],
    "refusals_are_true": [
        lambda: doctor(its_answer, superseded_by(0)),
        lambda: doctor(its_answer, put(**a("Refused", refusal=a("BadSignature")))),
        lambda: doctor(kind("OverLimit"), add("available"), every=True),
    ],
    "no_payer_spends_more_than_its_deposit": [
        lambda: doctor(its_answer, add("previous", -(10**10))),
    ],
    "roots_follow_from_the_receipts": [
        lambda: doctor(its_answer, add("epoch", -1), every=True),
        lambda: doctor(having("seen", "previous"), put(previous="00" * 32), every=True),
    ],
    "a_receipt_is_in_the_next_sealed_root": [lambda: doctor(its_answer, add("epoch", 10))],
    "reads_reflect_every_earlier_receipt": [
        lambda: doctor(kind("Balance", "leaf"), lambda part: part["leaf"].update(spent=0)),
        lambda: doctor(kind("Pair", "newest"), put(newest=None), every=True),
    ],
    "proofs_hold_against_the_ledgers_roots": [
        lambda: doctor(having("sibling"), lambda step: add("sum")(step["sibling"])),
        lambda: doctor(kind("Accounts", "root"), lambda found: add("seen")(found["root"])),  # a root never posted
        lambda: doctor(having("at_least", "version"), add("at_least", 1000), "sent", every=True),
    ],
    "only_its_provider_gets_a_pairs_proof": [lambda: doctor(pairs_denied, replace(a("Ok", value=some_pairs())))],
    "a_posted_root_can_be_proven_within_ten_seconds": [
        lambda: doctor(having("began"), add("began", -10.1), "proved")
    ],
    "roots_do_not_queue_behind_strangers": [
        lambda: doctor(root_behind_a_stranger, lambda block: block["entries"].reverse(), every=True),
        lambda: doctor(lambda part: part.get("why") == a("NotAdmitted"), replace(a("Welcome", height=1))),
    ],
    "a_transaction_that_cannot_pay_its_fee_is_dropped": [
        lambda: doctor(kind("CannotPayFee"), replace(a("BadSignature")), every=True),
        lambda: doctor(queued, replace(a("Err", error=a("CannotPayFee", balance=0, fee=1000)))),
    ],
    "only_its_parties_read_a_pair": [
        lambda: doctor(lambda part: part.get("why") == a("WrongKey"), replace(a("Welcome"))),
        lambda: doctor(lambda part: part.get("error") == a("NotYours"), put(value=a("Pair", newest=None)), every=True),
    ],
    "only_its_provider_submits_a_voucher": [
        lambda: doctor(its_voucher, add("provider"), "sent"),
        lambda: doctor(
            lambda part: {"provider", "signature"} == set(part), put(signature="11" * 64), "sent", every=True
        ),
    ],
    "blocks_are_slow_and_small": [
        lambda: doctor(lambda part: part.get("height") == 5 and "unix_ms" in part, add("unix_ms", -60_000), every=True)
    ],
    "the_ledger_never_changes_its_story": [lambda: doctor(having("sender", "outcome"), put(sender="00" * 32))],
    "a_queued_transaction_is_executed_exactly_once": [
        lambda: doctor(entry_of_repeated_claim, put(id="00" * 32), every=True)
    ],
    "each_transaction_does_what_the_rules_say": [
        lambda: doctor(repeated_claim, put(paid=1), every=True),
        lambda: doctor(kind("InsufficientFunds"), add("balance", -1), every=True),
    ],
    "the_ledgers_books_match_its_blocks": [lambda: doctor(having("pool"), add("pool"), every=True)],
    "everyone_is_paid_exactly_once": [
        lambda: doctor(having("hub", "amount"), add("amount")),
        lambda: doctor(having("withdrawn"), add("withdrawn", -1)),
    ],
    "money_is_conserved": [
        lambda: doctor(kind("Balance", "value"), add("value")),
        lambda: doctor(having("fee", "lease_s"), add("fee"), "started"),
    ],
    "no_receipts_without_a_lease": [lambda: doctor(having("lease_s"), add("lease_s", -20), "started")],
    "service_is_back_within_ten_seconds": [lambda: stall(10.1), outage_within_a_stall],
    "nodes_recover_with_no_operator": [lambda: without("healed")],
}
EXITS = {
    "a_lost_hub_is_frozen_and_owes_nothing": [
        lambda: doctor(kind("Presented"), add("short"), every=True),
        lambda: doctor(kind("Silence"), replace(a("Fraud")), every=True),
    ],
    "everyone_is_paid_exactly_once": [
        lambda: doctor(lambda part: kind("Recovered")(part) and part["value"], add("value", -1), every=True),
        lambda: doctor(lambda part: "withdrawn" in part and part["id"] == {"hub": 0, "index": 5}, add("withdrawn")),
    ],
    "each_transaction_does_what_the_rules_say": [
        lambda: doctor(kind("Presented"), add("paid"), every=True),
        lambda: doctor(kind("Refunded"), add("paid"), every=True),
        lambda: doctor(kind("NoQuorum"), add("signed"), every=True),
        lambda: doctor(kind("NotSilent"), add("start", -1), every=True),
        lambda: doctor(kind("WindowClosed"), add("closes", -1), every=True),
    ],
    "the_ledgers_books_match_its_blocks": [lambda: doctor(having("cause", "closes"), add("closes"))],
    "refusals_are_true": [lambda: doctor(its_answer, put(**a("Refused", refusal=a("Frozen"))))],
    "a_frozen_hub_that_comes_back_returns_no_receipt": [
        lambda: doctor(frozen_answer, put(**a("Receipted", previous=0, epoch=1, attempt="00" * 8)))
    ],
    "an_honest_hub_that_is_up_is_never_frozen": [lambda: doctor(hub_1, put(frozen=50))],
    "a_validator_signs_true_roots_and_no_others": [
        lambda: doctor(verdict("BadVoucher"), put(verdict="WrongTrees"), "offered"),
        lambda: doctor(lambda part: part.get("expected") == "Signed", put(verdict="BadVoucher"), "offered"),
        lambda: doctor(verdict("Overdrawn"), put(verdict="Signed"), "offered"),
        signed_a_rival_with_a_sound_store,
    ],
    "a_thief_does_no_more_harm_than_is_allowed": [
        lambda: doctor(kind("Fraud"), replace(a("Silence")), every=True),
        lambda: doctor(lambda part: "withdrawn" in part and part["id"] == {"hub": 3, "index": 1}, add("withdrawn", -1)),
        lambda: doctor(lambda part: part.get("hub") == 3 and "amount" in part, add("amount", -1)),
    ],
    "a_leader_that_cannot_work_is_replaced": [lambda: doctor(having("deposed"), put(deposed=False), "reigned")],
    "the_story_tested_what_it_is_for": [lambda: doctor(kind("Presented"), put(short=0), every=True)],
}
UPKEEP = {
    "pairs_stay_within_allowances_and_the_hubs_limit": [
        lambda: doctor(having("opening_pairs"), add("opening_pairs", -1), "started"),
        lambda: doctor(having("max_pairs"), add("max_pairs", -1), "started", every=True),
    ],
    "refusals_are_true": [
        lambda: doctor(kind("AllowanceUsed"), add("allowance")),
        lambda: doctor(kind("AllowanceUsed"), replace(a("HubFull")), every=True),
        lambda: doctor(kind("Retired"), put(successor=None)),
    ],
    "a_drained_hub_has_every_receipt_in_a_root": [lambda: doctor(kind("Receipted"), add("epoch", 1000), every=True)],
    "no_root_lands_without_a_quorum": [lambda: doctor(having("began"), add("began", -15), "quorum was away")],
    "roots_keep_coming_while_a_quorum_is_up": [lambda: doctor(having("at"), add("at", 1000), "calm ended")],
    "no_leader_is_deposed_for_its_validators_faults": [
        lambda: doctor(status_of_replica_1, put(leader=7), every=True),
    ],
    "validators_change_only_as_announced": [
        lambda: doctor(having("pending_replacement"), put(pending_replacement=None)),
        lambda: doctor(having("replacements"), lambda info: info["validators"].pop(), every=True),
    ],
    "a_damaged_checkpoint_is_kept_until_it_is_replaced": [lambda: doctor(having("kept"), put(kept=False), "damaged")],
    "the_story_tested_what_it_is_for": [lambda: without("quorum was away")],
}
STORAGE = {
    "damaged_files_go_once_the_group_is_whole": [lambda: doctor(having("is_tidy"), put(is_tidy=False), "tidied")],
    "a_group_that_is_damaged_everywhere_does_not_serve": [lambda: doctor(having("at"), put(served=True), "stranded")],
    "the_story_tested_what_it_is_for": [lambda: without("interrupted")],
}


def doctored():
    return {"faults": FAULTS, "exits": EXITS, "upkeep": UPKEEP, "storage": STORAGE}[genuine()[0]["story"]]


def objects(case):
    check, number = case
    return any(check(Model(doctored()[check.__name__][number]())))


def outage(group, *steps):
    events = defaultdict(list)
    for name, at in steps:
        events[name].append(dict(at=at, group=group, majority=True, kind="kill_all"))
    return events


class Doctored(unittest.TestCase):
    def test_every_check_is_tried(self):
        self.assertEqual({check.__name__ for check in checker.CHECKS}, {*FAULTS, *EXITS, *UPKEEP, *STORAGE})

    def test_a_lease_is_excused_only_for_what_the_ledgers_outage_cost(self):
        def excused(group, since, until, renewed):
            """A lease of 30 s begins at 1, there is one outage, and block n is made at n."""
            events = outage(group, ("fault", since), ("undone", until - 1), ("healed", until))
            roots = {(0, 1): {"root": {"seen": 1}}, (0, 2): {"posted": renewed}}
            h = SimpleNamespace(genesis={"terms": {"lease_s": 30}}, events=events, roots=roots, made=float)
            return list(checker.service.leases_lost_with_the_ledger(h, 0))

        self.assertEqual(excused("ledger", 5, 40, renewed=44), [(31, 44)])
        self.assertEqual(excused("ledger", 5, 40, renewed=60), [(31, 50)])
        self.assertEqual(excused("ledger", 5, 11, renewed=36), [])
        self.assertEqual(excused("hub0", 5, 40, renewed=44), [])

    def test_a_majoritys_recovery_is_not_excused(self):
        def excused(*steps, **options):
            return list(checker.service.outages(SimpleNamespace(events=outage("ledger", *steps)), None, **options))

        restart = ("fault", 5), ("undone", 6), ("healed", 30)
        self.assertEqual(excused(*restart), [(5, 6)])
        self.assertEqual(excused(*restart, with_recovery=True), [(5, 16)])
        power_cuts = ("fault", 5), ("power back", 6), ("power lost", 20), ("undone", 21)
        self.assertEqual(excused(*power_cuts), [(5, 6), (20, 21)])

    def test_every_check_objects_to_a_doctored_record(self):
        cases = [(check, n) for check in checker.CHECKS for n in range(len(doctored().get(check.__name__, ())))]
        if doctored() is FAULTS:
            some_payment()  # worked out once, before the workers fork, as are the verdicts on signatures
        list(checker.hub.only_genuine_vouchers_are_receipted(Model(genuine())))
        with ProcessPoolExecutor(4, multiprocessing.get_context("fork")) as workers:
            verdicts = zip(cases, workers.map(objects, cases))
            missed = [f"{check.__name__}[{number}]" for (check, number), caught in verdicts if not caught]
        self.assertFalse(missed, "these checks passed a doctored record")
