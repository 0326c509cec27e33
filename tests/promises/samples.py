"""Tests the checks on small made-up records, on both sides of each limit. Every run begins with this."""

import struct
import unittest

from verdict import CHECKS, History

LEDGER, HUB = ([f"{group}-{n}" for n in range(3)] for group in ("ledger", "hub0"))
B9 = "B9 G8 G26 H9 L5"
PROVIDERS = {"single": ["single"], "capped": [], "cli": [], "shared": ["shared-a", "shared-b"]}


def holds(name, *events):
    began = dict(event="began", at=0, providers=PROVIDERS, cap=1000, until=100)
    findings = list(CHECKS[name][1](History(sorted([began, *events], key=lambda it: it["at"]))))
    assert findings, "the sample does not exercise the check"
    return all(it is True for it in findings)


def fault(name, nodes, began, undone, struck_follower=False, excuses=()):
    about = dict(fault=name, nodes=nodes, excuses=excuses, struck_follower=struck_follower, silent_until=None)
    return dict(event="fault", at=undone, began=began, undone=undone, **about)


def payment(at, outcome, **fields):
    about = dict(call="a", gateway="single", account="0/0", provider=0, total=250, wallet="w")
    answer = dict(success=outcome == "paid", errorReason=outcome)
    return dict(event="payment", began=at, at=at + 0.1, answer=answer) | about | fields


def call(began, at, **fields):
    about = dict(call="a", gateway="single", account="0/0", kind="work", cost=250, role="steady", wallet="w")
    return dict(event="call", began=began, at=at, status=200, error=None, is_whole=True, hung_up=False) | about | fields


def work(at, instance="single"):
    return dict(event="work", at=at, call="a", instance=instance)


def deposit(began, at, amount, available):
    said = dict(available=available)
    return dict(event="deposit", began=began, at=at, account="0/0", amount=amount, code=0, said=said)


def roots(at, deposited, rooted):
    return dict(event="roots", began=at - 0.1, at=at, deposited=[deposited], rooted=[rooted])


class InterruptedWork(unittest.TestCase):
    def test_a_closed_call_was_begun_only_by_an_order_that_spans_its_work_and_a_fault_of_its_instance(self):
        def own(node, began, undone):
            return fault("lose_commits", [node], began, undone, excuses=[node])

        account = dict(event="account", at=1, account="0/0", payer="steady")
        leaf = dict(event="leaf", at=99, account="0/0", provider="single", total=250)
        database = fault("crash_primary", ["store"], 12, 25, excuses=["shared", *PROVIDERS["shared"]])
        for outcome, worked, instance, struck, is_taken in [
            ("meterline_closed", 11, "shared-a", own("shared-a", 12, 25), True),
            ("meterline_short", 11, "shared-a", own("shared-a", 12, 25), False),
            ("meterline_closed", 9, "shared-a", own("shared-a", 12, 25), False),
            ("meterline_closed", 21, "shared-a", own("shared-a", 12, 25), False),
            ("meterline_closed", 11, "shared-a", own("shared-b", 12, 25), False),
            ("meterline_closed", 11, "shared-a", own("shared-a", 21, 25), False),
            ("meterline_closed", 11, "shared-a", own("shared-a", 5, 9), False),
            ("meterline_closed", 11, "shared-a", database, True),
            ("meterline_closed", 11, "single", database, False),
            ("settlement_pending", 11, "shared-a", database, False),
            ("unsaved", 11, "shared-a", database, True),
            ("unsaved", 9, "shared-a", database, False),
            ("unsaved", 11, "single", database, False),
            ("meterline_closed", 11, "single", fault("gateway_without_ledger", ["single"], 12, 25), False),
        ]:
            order = payment(10, outcome, gateway=instance) | dict(at=20)
            if outcome == "unsaved":
                why = "the provider's store did not confirm the charge"
                order["answer"] |= dict(errorReason="settlement_pending", errorMessage=why)
            events = account, order, work(worked, instance) | dict(account="0/0"), struck, leaf
            self.assertEqual(holds("B13", *events), is_taken)

    def test_the_store_must_later_know_a_call_whose_charge_it_did_not_confirm(self):
        events = payment(10, "settlement_pending"), work(10), call(10, 20, status=503)
        for charged in 0, None:
            asked = dict(event="asked", at=99, call="a", charged=charged, code="meterline_closed")
            self.assertEqual(holds("G4 G5", *events, asked), charged is not None)


class RefusalsAreTrue(unittest.TestCase):
    unconfirmed, away = deposit(10, 26, 1000, None), fault("ledger_away", LEDGER, 11, 30)

    def counts_from(self, at, *events):
        self.assertTrue(holds("H2", *events, payment(at - 0.5, "insufficient_funds")))
        self.assertFalse(holds("H2", *events, payment(at + 0.5, "insufficient_funds")))

    def test_a_confirmed_deposit_counts_at_once_whatever_the_faults(self):
        self.counts_from(26, deposit(10, 26, 1000, 1000), self.away)

    def test_an_unconfirmed_one_counts_at_once_if_the_hub_could_read_the_ledger(self):
        self.counts_from(26, self.unconfirmed)
        for name, nodes in ("pause", LEDGER[:1]), ("cut_off", HUB[:1]), ("cut_from_ledger", ["hub1-0"]):
            self.counts_from(26, self.unconfirmed, fault(name, nodes, 11, 30))
        self.counts_from(26, self.unconfirmed, fault("ledger_away", LEDGER, 27, 39))
        self.counts_from(26, self.unconfirmed, fault("cut_from_ledger", HUB[:1], 11, 30, struck_follower=True))

    def test_or_else_ten_seconds_after_the_fault(self):
        for name, nodes in ("ledger_away", LEDGER), ("kill_all", HUB), ("cut_from_ledger", HUB[:1]):
            self.counts_from(40, self.unconfirmed, fault(name, nodes, 11, 30))
        self.counts_from(46, self.unconfirmed, self.away, fault("kill_all", HUB, 32, 36))

    def test_or_sooner_from_a_root_that_holds_it(self):
        self.counts_from(35, self.unconfirmed, self.away, roots(9, 0, 0), roots(31, 1000, 0), roots(35, 1200, 1000))

    def test_or_sooner_from_a_later_deposit_that_the_hub_confirmed(self):
        self.counts_from(33, self.unconfirmed, self.away, deposit(27, 33, 1, 1001))


class RefusedIsNotCharged(unittest.TestCase):
    leaf = dict(event="leaf", at=9, account="0/0", provider="single", total=250)

    def test_a_pending_settlement_is_no_refusal_and_a_busy_one_is(self):
        refused = payment(2, "insufficient_funds", call="b", total=500)
        self.assertFalse(holds("B4", payment(1, "meterline_busy"), refused, self.leaf))
        self.assertTrue(holds("B4", payment(1, "settlement_pending"), refused, self.leaf))

    def test_and_a_wallet_may_not_call_it_one(self):
        for status in "refused", "unknown":
            told = dict(event="told", at=2, call="a", status=status, has_receipt=False)
            self.assertEqual(holds("A3", payment(1, "settlement_pending"), told, self.leaf), status == "unknown")


class VerdictsAreRepeated(unittest.TestCase):
    def test_no_verdict_may_change(self):
        for first, status in ("paid", 200), ("over_limit", 402):
            for repeat in "paid", "over_limit":
                runs = [payment(at, it, gateway="cli", said=dict(outcome=it)) for at, it in [(1, first), (3, repeat)]]
                is_allowed = holds("K13", call(1, 2, gateway="cli", status=status), *runs)
                self.assertEqual(is_allowed, first == repeat, (first, repeat))


class ChargesAreRight(unittest.TestCase):
    killed = fault("kill", ["single"], 3, 5, excuses=["single"])

    def charges(self, *events):
        """The least and the most that the checks let the call be charged."""

        def is_allowed(charged):
            asked = dict(event="asked", at=99, call="a", charged=charged)
            return all(holds(name, *events, asked) for name in ("G2 G5 G24 G25", "G4 G5"))

        allowed = list(filter(is_allowed, range(0, 1100, 10)))
        return allowed[0], allowed[-1]

    def test_a_payer_that_hangs_up_pays_only_if_the_api_worked(self):
        hung_up = call(1, 2, hung_up=True, error="hung_up")
        self.assertEqual(self.charges(hung_up), (0, 0))
        self.assertEqual(self.charges(hung_up, work(1.5)), (250, 250))
        self.assertEqual(self.charges(hung_up, work(1.5), self.killed), (0, 250))

    def test_an_answer_that_never_came_is_free_even_if_its_gateway_was_killed(self):
        self.assertEqual(self.charges(call(1, 4, error="network"), work(2), self.killed), (0, 0))

    def test_a_broken_stream_costs_what_was_released_less_the_stated_bound(self):
        about = dict(kind="stream", cost=1010, tokens=1000, seen=600)
        self.assertEqual(self.charges(call(1, 3, error="stream_broken", **about), work(1), self.killed), (500, 610))
        self.assertEqual(self.charges(call(1, 3, error="budget_spent", **about), work(1)), (610, 610))


class CapHolds(unittest.TestCase):
    """The cap is 1000. The root of epoch 9 is posted at 8 s."""

    root = dict(event="root_posted", at=8, hub=0, epoch=9)
    pending = payment(5, "settlement_pending", provider=1)

    def paid(self, at, previous, total, epoch, credit=0, hub=0):
        receipt = struct.pack("<8sHIIQQI8sHHI64x", b"", hub, 0, 1, previous, total, epoch, b"", 1, 0, 0)
        answer = dict(success=True, extra=dict(receipt=receipt.hex(), credit=str(credit)))
        return payment(at, "paid", provider=1, account=f"{hub}/0", total=total, answer=answer)

    def taken(self, amount: int, hub: int = 0) -> dict:
        return dict(event="taken", at=20, hub=hub, amount=amount)

    def allows(self, most: int, *events: dict, hub: int = 0) -> None:
        self.assertTrue(holds("K1", *events, self.taken(most, hub)))
        self.assertFalse(holds("K1", *events, self.taken(most + 1, hub)))

    def test_a_step_makes_room_once_and_only_when_a_root_pays_it(self):
        step = self.paid(5, 0, 250, epoch=9)
        self.allows(1250, self.root, step, step)
        self.allows(1000, self.root | dict(at=21), step)
        self.allows(1000, self.root | dict(hub=1), step)
        self.allows(1000, self.root, self.paid(5, 0, 250, epoch=10))

    def test_a_step_whose_receipt_is_lost_or_late_makes_room_only_if_the_root_can_hold_it(self):
        later = self.paid(10, 250, 2000, epoch=10)
        self.allows(1250, self.root, later, self.pending, self.pending)
        self.allows(1250, self.root, later, self.pending, self.paid(25, 0, 250, epoch=9))
        self.allows(1000, self.root, later, self.pending, self.paid(25, 0, 250, epoch=10))
        self.allows(1000, self.root, later, payment(9, "settlement_pending", provider=1))
        self.allows(1000, self.root, later, payment(5, "insufficient_funds", provider=1))

    def test_work_and_credit_count_whatever_the_books_say_and_the_rest_of_a_receipt_does_not(self):
        served = call(10, 11, gateway="capped", cost=900)
        for credit in 100, 101:
            steps = self.paid(10, 0, 900, epoch=10), self.paid(12, 900, 1064, epoch=10, credit=credit)
            self.assertEqual(holds("K1", self.root, self.taken(1000), served, *steps), credit == 100)
        self.assertFalse(holds("K1", self.root, self.taken(1000), served | dict(cost=1001), steps[0]))

    def test_presented_receipts_make_room_at_their_hub_once_they_are_paid(self):
        frozen, paid = fault("freeze", ["hub1-0"], 12, 13), dict(event="receipts_paid", at=15, provider=1, paid=64)
        self.allows(1064, frozen, self.paid(10, 0, 64, epoch=10, hub=1), paid, hub=1)
        self.allows(1000, frozen, self.paid(10, 0, 64, epoch=10), paid)
        for other in dict(at=21), dict(provider=0):
            self.allows(1000, frozen, self.paid(10, 0, 64, epoch=10, hub=1), paid | other, hub=1)

    def test_the_books_must_have_been_read(self):
        self.assertFalse(holds("K1", self.paid(5, 0, 250, epoch=9)))


class OutagesAreShort(unittest.TestCase):
    away, wiped = fault("ledger_away", LEDGER, 20, 32), fault("lose_folder", ["single"], 5, 15)

    def allows(self, ended, *events, line=B9):
        """Whether a payment may wait from just before the ledger goes until then, in a run that has only that wait."""
        others = (payment(at, "paid", call="b") for at in [*range(0, 19, 6), *range(ended, 100, 5)])
        return holds(line, call(19, ended), *others, payment(19, "paid") | dict(at=ended), *events)

    def receipt(self, at):
        return payment(at, "paid", call="b", answer=dict(success=True, extra=dict(receipt="00" * 118)))

    def test_a_store_that_has_been_paid_at_the_hub_has_no_need_of_the_ledger(self):
        for events in [self.receipt(1)], [self.receipt(1), self.wiped, self.receipt(16)]:
            self.assertTrue(self.allows(28, self.away, *events))
            self.assertFalse(self.allows(30, self.away, *events))

    def test_a_new_store_has_ten_seconds_from_the_ledgers_return(self):
        for events in [], [self.receipt(1), self.wiped]:
            self.assertTrue(self.allows(41, self.away, *events))
            self.assertFalse(self.allows(43, self.away, *events))

    def test_a_start_without_the_ledger_breaks_its_own_line_and_its_recovery_is_still_timed(self):
        events = self.away, self.receipt(1), fault("kill", ["single"], 20, 21, excuses=["single"]) | dict(at=33)
        self.assertTrue(self.allows(30, *events, line="B9 G7"))
        self.assertFalse(self.allows(33, *events, line="B9 G7"))
        self.assertTrue(self.allows(41, *events))
        self.assertFalse(self.allows(43, *events))

    def test_but_no_excuse_in_the_loss_of_one_replica_of_the_ledger(self):
        self.assertFalse(self.allows(30, fault("pause", LEDGER[:1], 20, 32)))

    def test_a_hub_that_was_down_has_ten_seconds_from_its_start_and_not_from_its_recovery(self):
        down = fault("kill_all", HUB, 20, 22, excuses=["hub0"]) | dict(at=40)
        self.assertTrue(self.allows(31, self.receipt(1), down))
        self.assertFalse(self.allows(33, self.receipt(1), down))

    def test_an_instance_without_its_store_excuses_only_the_calls_that_it_has_worked_for(self):
        cut = fault("cut_from_store", ["shared-a"], 20, 32, excuses=["shared-a"])
        others = [payment(at, "paid", call="b", gateway="shared") for at in range(0, 100, 5)]
        for instance in "shared-a", "shared-b":
            is_allowed = holds(B9, cut, *others, call(19, 32, gateway="shared"), work(19.5, instance))
            self.assertEqual(is_allowed, instance == "shared-a")

    def test_a_silent_instance_excuses_only_the_requests_that_end_with_its_silence(self):
        paused = fault("pause", ["shared-a"], 20, 40, excuses=["shared-a"]) | dict(silent_until=38)
        others = [payment(at, "paid", call="b", gateway="shared") for at in range(0, 100, 5)]
        for ended in 37, 39:
            waited = call(21, ended, gateway="shared"), payment(21, "paid", gateway="shared") | dict(at=ended)
            self.assertEqual(holds(B9, paused, *others, *waited, work(ended, "shared-b")), ended == 39)


if __name__ == "__main__":
    unittest.main()
