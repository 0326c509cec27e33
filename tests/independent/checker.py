"""Checks a record against PROMISES.md, and reads nothing else: `python checker.py RECORD`."""

import gc
import sys
from collections import Counter

from checks import CHECKS, exits, hub, ledger, service, validators  # noqa: F401 (each module enrols its checks)
from history import read_record
from model import Model


def summary(h):
    refusals = Counter(call.reply["refusal"]["is"] for call in h.answers("Refused"))
    unknown = sum(not call.reply or call.reply["is"] == "Again" for call in h.submissions)
    faults = Counter(event["kind"] for event in h.events["fault"])
    stalls = service.recorder_stalls(h)
    longest, what = max(service.waits(h))
    syncs = sorted(((event["seconds"], round(event["at"])) for event in h.events["slow sync"]), reverse=True)
    fullest = max((header["transactions"] for header, _ in h.blocks), default=0)
    relayed = [call for call in h.submissions if call.reply and "relay" in call.connection]
    stalled = sum(until - since for since, until in stalls)
    late = [event["seconds"] for event in h.events["late"]]
    return (
        f"{len(h.submissions)} submissions: {len(h.payments)} payments, {unknown} unknown, refused {dict(refusals)}\n"
        f"{len(relayed)} were answered through a relay, which had sent {sum(call.resent for call in relayed)} twice\n"
        f"{len(h.hub_asks)} hub queries, {len(h.events['proved'])} proofs, {len(h.roots)} roots,"
        f" {len(h.transactions)} transactions in {len(h.blocks)} blocks (the fullest held {fullest})\n"
        f"{faults.total()} faults: {dict(faults)}\n"
        f"longest wait with a majority up: {longest:.1f} s, for {what}\n"
        f"{len(syncs)} slow syncs on this machine's disk; the worst, as (seconds, at): {syncs[:5]}\n"
        f"the recorder was kept waiting for {sum(late):.0f} s in all, and {max(late, default=0)} s at worst;"
        f" {stalled:.0f} s of that were stalls; the host stalled a core in {len(h.events['stolen'])} s"
    )


def main(path):
    gc.disable()  # nothing here is garbage, and looking for it takes half the time
    h, broken = Model(read_record(path)), 0
    for each in CHECKS:
        violations = list(each(h))
        broken += bool(violations)
        verdict = f"BROKEN {len(violations)} times by {h.story} with --seed {h.seed}:" if violations else "kept:"
        print(verdict, each.__name__.replace("_", " "))
        for violation in violations[:3]:
            print("   ", violation)
    print(summary(h))
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
