"""When a group must serve, and when it must not."""

import bisect
import functools
import itertools
import math

from checks import check
from stalls import STALL_S

LONGEST_GAP_S = 10


@check
def no_receipts_without_a_lease(h):
    """A lease runs from a root's seal, so it is over by that long after the root's block."""
    renewed = [[h.made(it["posted"]) for (of, _), it in h.roots.items() if of == hub] for hub in range(len(h.hub_keys))]
    for call in h.answers("Receipted"):
        before = bisect.bisect(renewed[call.hub], call.answered)
        if not before or call.sent > renewed[call.hub][before - 1] + h.genesis["terms"]["lease_s"]:
            yield call


def lease_lasts_until(h, hub, time):
    """A hub in epoch n has seen root n - 2 in a block, and it sealed that after root n - 3's block."""
    epoch = max((it["epoch"] for at, it in h.statements_heard if at < time and it["account"]["hub"] == hub), default=0)
    posted = h.roots.get((hub, epoch - 3))
    return (h.made(posted["posted"]) if posted else 0) + h.genesis["terms"]["lease_s"]


def outages(h, hub, with_recovery=False):
    """The spans in which a fault kept this hub, or the ledger for None, without a majority or a lease.

    The group's own 10 s run from the end of each. `with_recovery` adds what it took of those, for its dependants.
    """
    for fault in h.events["fault"]:
        if fault["group"] == ("ledger" if hub is None else f"hub{hub}") and fault["majority"]:
            powered, unpowered, undone, healed = (
                [it["at"] for it in h.events[name] if it["group"] == fault["group"] and it["at"] > fault["at"]]
                for name in ("power back", "power lost", "undone", "healed")
            )
            since = max(fault["at"], lease_lasts_until(h, hub, fault["at"]) if fault["kind"] == "isolate" else 0)
            until = min(undone, default=math.inf)
            if with_recovery:
                yield since, min([until + LONGEST_GAP_S, *healed])
            else:
                times = [since, *sorted(at for at in powered + unpowered if at < until), until]
                yield from zip(times[::2], times[1::2], strict=False)


def leases_lost_with_the_ledger(h, hub):
    """The spans in which this hub had no lease, because the ledger had lacked a majority for too long.

    A root is sealed after the block that it has seen, so its lease lasts at least that long after that block.
    Nothing is excused unless the next root would have come in time, but for the outages,
    and the hub has 10 s after the last of those to get it.
    """
    lease_s, ledger_away = h.genesis["terms"]["lease_s"], list(outages(h, None, with_recovery=True))
    away = [*ledger_away, *outages(h, hub, with_recovery=True)]
    for old, new in itertools.pairwise(posted for (of, _), posted in h.roots.items() if of == hub):
        sealed, renewed = h.made(max(1, old["root"]["seen"])), h.made(new["posted"])
        readable = max([renewed, *(until for since, until in ledger_away if since < renewed < until)])
        was_ledger_away = any(since < readable and sealed < until for since, until in ledger_away)
        if was_ledger_away and uncovered(sealed, readable, away) < lease_s:
            due = min(readable, max(until for since, until in away if since < readable) + LONGEST_GAP_S)
            if sealed + lease_s < due:
                yield sealed + lease_s, due


def recorder_stalls(h):
    """The spans in which the recorder was kept waiting for long, so that its clients could neither send nor hear."""
    return [(it["at"] - it["seconds"], it["at"]) for it in h.events["late"] if it["seconds"] >= STALL_S]


def uncovered(start, end, spans):
    """How much of the time from `start` to `end` lies in none of these spans."""
    seconds = 0
    for since, until in sorted(spans):
        if since < end and start < until:
            seconds += max(0, since - start)
            start = until
    return seconds + (end - start if start < end else 0)


def signs_of_life(h, hub):
    """When each new receipt of this hub was first heard of, or each new block for None."""
    if hub is not None:
        return [each.heard for each in h.payments if each.statement["account"]["hub"] == hub]
    heard = ((call.answered, call.reply["height"]) for call in h.ledger_calls if "height" in (call.reply or {}))
    return sorted({height: time for time, height in sorted(heard, reverse=True)}.values())


def waits(h):
    """(seconds, what for) under load, not counting outages: between signs of life, and for each verdict."""
    last = max(events[-1]["at"] for events in h.events.values() if events)  # for a run that was cut short
    began, ended = (next((event["at"] for event in h.events[name]), last) for name in ("load began", "load ended"))
    excused = {hub: list(outages(h, hub)) for hub in (None, *range(len(h.hub_keys)))}
    for hub in range(len(h.hub_keys)):
        excused[hub] += leases_lost_with_the_ledger(h, hub)

    lost = {hub: lease_lasts_until(h, hub, it["at"]) if it["alive"] else it["at"] for hub, it in h.doomed.items()}

    @functools.cache
    def wait(hub, start, end):
        return uncovered(start, max(start, min(end, lost.get(hub, end))), excused[hub])

    for hub in excused:
        what = "a new block" if hub is None else f"a new receipt of hub {hub}"
        for start, end in itertools.pairwise([began, *(t for t in signs_of_life(h, hub) if began < t < ended), ended]):
            yield wait(hub, start, end), f"{what}, from {start}"
    made = (h.made(height) for height in range(1, len(h.blocks) + 1))  # by the ledger's own clock
    for start, end in itertools.pairwise(time for time in made if began < time < ended):
        yield uncovered(start, end, excused[None]), f"the block after that of {start:.1f}"
    eavesdroppers = {event["connection"] for event in h.events["eavesdropping"]}  # who are owed no verdict
    for offer, calls in h.offers.items():
        if calls[0].connection["connection"] in eavesdroppers:
            continue
        verdicts = (call.answered for call in calls if call.reply and call.reply["is"] != "Again")
        yield wait(calls[0].hub, calls[0].sent, min(verdicts, default=math.inf)), f"a verdict on {offer}"


@check
def service_is_back_within_ten_seconds(h):
    for seconds, what in waits(h):
        if not seconds <= LONGEST_GAP_S:
            yield f"waited {seconds:.1f} s for {what}"


@check
def a_leader_that_cannot_work_is_replaced(h):
    return (event for event in h.events["reigned"] if not event["deposed"])


@check
def a_damaged_checkpoint_is_kept_until_it_is_replaced(h):
    return (event for event in h.events["damaged"] if not event["kept"])


@check
def damaged_files_go_once_the_group_is_whole(h):
    return (event for event in h.events["tidied"] if not event["is_tidy"])


@check
def a_group_that_is_damaged_everywhere_does_not_serve(h):
    return (event for event in h.events["stranded"] if event["served"])


@check
def nodes_recover_with_no_operator(h):
    healed = {event["fault"] for event in h.events["healed"]}
    yield from (f"never healed: {event}" for event in h.events["fault"] if event["fault"] not in healed)
    yield from (f"a node stopped unasked: {event}" for event in h.events["exited"])
    if not h.events["settled"]:
        yield "the run never settled"
