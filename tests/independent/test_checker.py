"""Every check can fail: each test doctors a real record in one way, and one check must then object.

RECORD names the record, of any story, which must be one that the checker passes. `run` sets it.
"""

import copy
import functools
import gc
import multiprocessing
import os
import unittest
from concurrent.futures import ProcessPoolExecutor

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


@functools.cache
def some_payment():
    """A payment in the middle of a long chain, made at its first and only offer, with a price."""
    pair = max(Model(genuine()).pairs.values(), key=lambda pair: len(pair.payments))
    payments = pair.payments[len(pair.payments) // 2 :]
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
    "a_connection_keeps_its_order": [lambda: doctor(kind("Superseded"), put(total=0), every=True)],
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
        lambda: doctor(having("sibling"), lambda step: add("sum")(step["sibling"]))
    ],
    "only_its_parties_read_a_pair": [
        lambda: doctor(lambda part: part.get("why") == a("WrongKey"), replace(a("Welcome"))),
        lambda: doctor(lambda part: part.get("error") == a("NotYours"), put(value=a("Pair", newest=None)), every=True),
    ],
    "blocks_are_slow_and_small": [
        lambda: doctor(lambda part: part.get("height") == 5 and "unix_ms" in part, add("unix_ms", -60_000), every=True)
    ],
    "the_ledger_never_changes_its_story": [lambda: doctor(having("sender", "outcome"), put(sender="00" * 32))],
    "a_queued_transaction_is_executed_exactly_once": [
        lambda: doctor(entry_of_repeated_claim, put(id="00" * 32), every=True)
    ],
    "each_transaction_does_what_the_rules_say": [lambda: doctor(repeated_claim, put(paid=1), every=True)],
    "the_ledgers_books_match_its_blocks": [lambda: doctor(having("pool"), add("pool"), every=True)],
    "everyone_is_paid_exactly_once": [
        lambda: doctor(having("hub", "amount"), add("amount")),
        lambda: doctor(having("withdrawn"), add("withdrawn", -1)),
    ],
    "money_is_conserved": [lambda: doctor(kind("Balance", "value"), add("value"))],
    "no_receipts_without_a_lease": [lambda: doctor(having("lease_s"), add("lease_s", -20), "started")],
    "service_is_back_within_ten_seconds": [lambda: stall(10.1)],
    "nodes_recover_with_no_operator": [lambda: [event for event in genuine() if event["event"] != "healed"]],
}
EXITS = {
    "a_posted_root_is_in_the_archive": [
        lambda: doctor(having("rebuilt"), replace({"at": 0, "event": "archived", "hub": 1, "epoch": 2}), "archived"),
        lambda: doctor(having("rebuilt"), lambda event: add("sum")(event["rebuilt"]["providers"]), "archived"),
    ],
    "a_lost_hub_is_frozen_and_owes_nothing": [
        lambda: doctor(lambda part: part.get("paid") and "compensated" in part, add("short"), every=True),
        lambda: doctor(lambda part: part == a("Balance", value=10**9), put(value=0)),  # the bond is not returned
    ],
    "everyone_is_paid_exactly_once": [
        lambda: doctor(lambda part: part.get("paid") and part.get("compensated") == 0, add("paid", -1), every=True),
        lambda: doctor(lambda part: "withdrawn" in part and part["id"] == {"hub": 0, "index": 5}, add("withdrawn")),
    ],
    "each_transaction_does_what_the_rules_say": [
        lambda: doctor(kind("Presented"), add("paid"), every=True),
        lambda: doctor(kind("Refunded"), add("paid"), every=True),
        lambda: doctor(kind("Compensated"), add("paid"), every=True),
        lambda: doctor(kind("Demanded"), add("deadline", -1), every=True),
        lambda: doctor(kind("NotSilent"), add("start", -1), every=True),
        lambda: doctor(kind("WindowClosed"), add("closes", -1), every=True),
    ],
    "the_ledgers_books_match_its_blocks": [lambda: doctor(having("finalized"), add("finalized", -1), every=True)],
    "money_is_conserved": [lambda: doctor(hub_1, add("bond"))],
    "refusals_are_true": [lambda: doctor(its_answer, put(**a("Refused", refusal=a("Frozen"))))],
    "a_frozen_hub_that_comes_back_returns_no_receipt": [
        lambda: doctor(frozen_answer, put(**a("Receipted", previous=0, epoch=1, attempt="00" * 8)))
    ],
    "an_honest_hub_that_is_up_is_never_frozen": [lambda: doctor(hub_1, put(frozen=50))],
    "every_demand_is_answered_with_the_truth": [
        lambda: doctor(having("signed"), add("signed")),
        lambda: doctor(kind("Listing", "rows"), lambda answer: answer["rows"].clear(), every=True),
        lambda: doctor(having("leaves"), lambda opening: opening["leaves"].pop()),
        lambda: doctor(kind("Answered"), replace(a("Transferred")), every=True),
    ],
    "a_proven_lie_freezes_its_hub": [lambda: doctor(kind("Overdrawn"), replace(a("Silence")), every=True)],
    "the_story_tested_what_it_is_for": [lambda: doctor(kind("Compensated"), put(paid=0), every=True)],
}
FLOODS = {
    "a_demand_is_turned_away_only_by_paid_ones": [
        lambda: doctor(kind("Demanded"), put(**a("Transferred")), every=True)
    ],
    "each_transaction_does_what_the_rules_say": [
        lambda: doctor(kind("TooSoon"), add("start", -1), every=True),
        lambda: doctor(kind("QueueFull"), put(**a("Expired")), every=True),  # grace for no reason
    ],
    "the_ledgers_books_match_its_blocks": [lambda: doctor(having("finalized"), add("finalized", -1), every=True)],
    "the_story_tested_what_it_is_for": [lambda: doctor(kind("TooSoon"), put(**a("NotHub")), every=True)],
}


def doctored():
    return {"faults": FAULTS, "exits": EXITS, "floods": FLOODS}[genuine()[0]["story"]]


def objects(case):
    check, number = case
    return any(check(Model(doctored()[check.__name__][number]())))


class Doctored(unittest.TestCase):
    def test_every_check_is_tried(self):
        self.assertEqual({check.__name__ for check in checker.CHECKS}, {*FAULTS, *EXITS, *FLOODS})

    def test_every_check_objects_to_a_doctored_record(self):
        cases = [(check, n) for check in checker.CHECKS for n in range(len(doctored().get(check.__name__, ())))]
        some_payment()  # worked out once, before the workers fork
        with ProcessPoolExecutor(4, multiprocessing.get_context("fork")) as workers:
            missed = [case for case, caught in zip(cases, workers.map(objects, cases)) if not caught]
        self.assertEqual(missed, [])
