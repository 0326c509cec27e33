"""How long a fault may keep a payer waiting."""

from itertools import pairwise

from history import OUTAGE_S, by, promise


@promise("B9 G8 H9 L5", "no fault of a minority, a relay, a validator or the ledger costs over 10 s")
def outages_are_short(h):
    """Measures each payment's wait, and the time between two that were taken. `h.longest` is printed."""
    calls, h.longest = {it.call for it in h.steady_calls()}, 0
    steady = (it for it in h.of["payment"] if it.call in calls)
    for (account, gateway), payments in by(steady, lambda it: (it.account, it.gateway)).items():
        excuses = sorted(h.excuses(account, gateway))
        taken = [h.run.at, *(it.at for it in payments if it.outcome == "paid"), h.run.until]
        for wait in [*pairwise(taken), *((it.began, it.at) for it in payments)]:
            for began, ended in parts_outside(excuses, *wait):
                seconds = ended - began
                h.longest = max(h.longest, seconds)
                yield seconds <= OUTAGE_S or f"{account} waited {seconds:.1f} s at {gateway}, {h.when(began, ended)}"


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
    for fault in h.without_ledger():
        calls = [it for it in h.steady_calls() if it.gateway in fault.nodes and fault.began < it.began < fault.undone]
        for it in calls:
            if not h.is_excused(it):
                began = f"{it.call} began {it.began - fault.began:.0f} s after {it.gateway} lost the ledger"
                yield not it.error or f"{began}, and ended with {it.error}: {it.message}"


@promise("G9 A4 A5 R9", "a failover is only a pause: a payer with money gets no error from a gateway that is up")
def failover_is_a_pause(h):
    for it in h.steady_calls():
        if not h.is_excused(it):
            is_right = not it.error and it.status == (500 if it.kind == "fail" else 200)
            yield (
                is_right
                or f"{it.call} of {it.account} at {it.gateway} ended with {it.status} {it.error}, {h.when(it.began, it.at)}"
            )
