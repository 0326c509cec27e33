"""Tests the checks on small made-up records, on both sides of each limit. Every run begins with this."""

import unittest

from verdict import CHECKS, History

LEDGER, HUB = ([f"{group}-{n}" for n in range(3)] for group in ("ledger", "hub0"))


def holds(name, *events):
    began = dict(event="began", at=0, providers={"single": ["single"]}, until=1000)
    findings = list(CHECKS[name][1](History([began, *events])))
    assert findings, "the sample does not exercise the check"
    return all(it is True for it in findings)


def fault(name, nodes, began, undone):
    return dict(event="fault", at=undone, fault=name, nodes=nodes, excuses=[], began=began, undone=undone)


def payment(at, outcome, **fields):
    about = dict(call="a", gateway="single", account="0/0", provider=0, total=250, step=250, challenge=None)
    answer = dict(success=outcome == "paid", errorReason=outcome)
    return dict(event="payment", began=at, at=at + 0.1, answer=answer) | about | fields


def deposit(began, at, amount, available):
    said = dict(available=available)
    return dict(event="deposit", began=began, at=at, account="0/0", amount=amount, code=0, said=said)


def roots(at, deposited, rooted):
    return dict(event="roots", began=at - 0.1, at=at, deposited=[deposited], rooted=[rooted])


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

    def test_or_else_ten_seconds_after_the_fault(self):
        for name, nodes in ("ledger_away", LEDGER), ("kill_all", HUB), ("cut_from_ledger", HUB[:1]):
            self.counts_from(40, self.unconfirmed, fault(name, nodes, 11, 30))
        self.counts_from(46, self.unconfirmed, self.away, fault("kill_all", HUB, 32, 36))

    def test_or_sooner_from_a_root_that_holds_it(self):
        self.counts_from(35, self.unconfirmed, self.away, roots(9, 0, 0), roots(31, 1000, 0), roots(35, 1200, 1000))

    def test_or_sooner_from_a_later_deposit_that_the_hub_confirmed(self):
        self.counts_from(33, self.unconfirmed, self.away, deposit(27, 33, 1, 1001))


if __name__ == "__main__":
    unittest.main()
