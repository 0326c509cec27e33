"""How long a fault may keep a payer waiting."""

from itertools import pairwise

from excuses import Excuses, is_cut_from_ledger
from history import OUTAGE_S, by, promise


@promise("B9 G8 G26 H9 L5", "no fault of a minority, an instance, a relay, a validator or the ledger costs over 10 s")
def outages_are_short(h):
    waits = list(time_waits(h, Excuses(h)))
    h.longest = max((seconds for seconds, _ in waits), default=0)
    yield from (finding for _, finding in waits)


@promise("B9 G7", "those 10 s hold, and no call fails, even where a gateway or `accept` starts without the ledger")
def starts_need_no_ledger(h):
    excuses = Excuses(h, judges_starts=True)
    yield from (finding for _, finding in time_waits(h, excuses))
    yield from judge_outcomes(h, excuses)


def time_waits(h, excuses):
    """Times each call from one sign of progress to the next, and each wallet between its sales at a gateway."""
    sales = by((it for it in h.payments if it.outcome == "paid"), lambda it: (it.wallet, it.gateway))
    for (wallet, gateway), calls in by(excuses.steady_calls(), lambda it: (it.wallet, it.gateway)).items():
        pauses, waits = excuses.pauses(calls[0].account, gateway), []
        for call in calls:
            progress = [it.at for it in h.by_call[call.call] if it.outcome == "paid"]
            waits.append((call.call, [call.began, *progress, call.at], list(excuses.strandings(call))))
        if gateway != "cli":  # where the time between two sales also has the payer's own command
            times = [h.run.at, *(it.at for it in sales[wallet, gateway]), h.run.until]
            waits.append((wallet, times, [span for *_, spans in waits for span in spans]))
        for name, times, spans in waits:
            spans = sorted(pauses + spans)
            for began, ended in (part for wait in pairwise(sorted(times)) for part in parts_outside(spans, *wait)):
                seconds = ended - began
                wait = f"{name} of {calls[0].account} waited {seconds:.1f} s at {gateway}"
                yield seconds, seconds <= OUTAGE_S or f"{wait}, {h.when(began, ended)}"


def parts_outside(spans, began, ended):
    """The spans are sorted, and the last never ends."""
    for start, end in spans:
        if began < min(start, ended):
            yield began, min(start, ended)
        began = max(began, end)


@promise("B10", "every node recovers with no operator, none stops unasked, and no command hangs")
def nodes_recover(h):
    yield from (True for _ in h.faults)
    yield from (f"{it.node} ended with {it.code} {h.when(it.at - 1, it.at)}: {it.said!r}" for it in h.of["exited"])
    yield from (it.what for it in h.of["stuck"])


@promise("G7", "payments go on while a gateway cannot reach the ledger")
def no_ledger_is_needed(h):
    excuses = Excuses(h)
    for call in excuses.steady_calls():
        if any(is_cut_from_ledger(it, call.gateway) and it.began < call.began < it.undone for it in h.faults):
            if not excuses.may_fail(call):
                yield not call.error or h.describe(call)


@promise("G9 A4 A5 A11 R9", "a failover is only a pause: a wallet with money gets no error, on a shared account too")
def failover_is_a_pause(h):
    yield from judge_outcomes(h, Excuses(h))


def judge_outcomes(h, excuses):
    for it in excuses.steady_calls():
        if not excuses.may_fail(it):
            yield (not it.error and it.status == (500 if it.kind == "fail" else 200)) or h.describe(it)
