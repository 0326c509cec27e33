"""When the documents let a payer with money wait or fail. This file has every such case."""

import math
from functools import cache

from history import OUTAGE_S, is_ledger_away

# What a call may end with if its instance is lost.
LOST_CALL = ("meterline_closed", "stream_broken")


class Excuses:
    def __init__(self, h, judges_starts=False):
        """A start that waits for the ledger has no excuse. It has its own line, so that its bug hides no other."""
        self.h, self.faults_of, self.judges_starts = h, cache(self.find_faults), judges_starts

    def steady_calls(self):
        """Those of wallets that have money and lose no message, to providers that are far from their caps."""
        return [it for it in self.h.calls if it.role in ("steady", "node") and it.provider != "capped"]

    def find_faults(self, hub, gateway):
        """Those that strike the gateway itself, its database or the whole hub, or the ledger when that is needed."""
        h = self.h
        own = [it for it in h.faults if {gateway, f"hub{hub}"} & set(it.excuses)]
        # A store needs the ledger to find a hub for the first time.
        provider, needs = h.provider_of[gateway], []
        taken = [it for it in h.receipted if (it.pair[1], it.account[0]) == (provider, hub)]
        for new_at in h.run.at, *(it.began for name, it in h.wiped.items() if name == provider):
            needs.append((new_at, min((it.at for it in taken if it.began > new_at), default=math.inf)))
        if not self.judges_starts:
            needs += [(it.undone, it.at) for it in own if gateway in it.nodes] + [(0, math.inf)] * (gateway == "cli")
        away = [it for it in h.faults if is_ledger_away(it) or is_cut_from_ledger(it, gateway)]
        return own + [it for it in away if any(began < it.undone and it.began < ended for began, ended in needs)]

    def for_ever(self, account):
        h = self.h
        return [(h.frozen_at, math.inf)] * h.is_frozen(account) + [(h.run.until, math.inf)]

    def pauses(self, account, gateway):
        """The spans that do not count towards the 10 s. Each ends with its fault, so the recovery is timed.

        A lost folder is undone only when its new store is named on the ledger, and so is ready.
        """
        faults = self.faults_of(account[0], gateway)
        spans = [(it.began, it.at if it.fault == "lose_folder" else it.undone) for it in faults]
        return spans + self.for_ever(account)

    def lost_instances(self, call):
        """The faults of the instances to which a load balancer may have given this call."""
        h = self.h
        instances = h.run.providers[call.gateway] if h.is_balancer(call.gateway) else []
        return [it for it in h.faults if it.nodes[0] in instances and it.began < call.at and call.began < it.undone]

    def strandings(self, call):
        """The spans in which a request was inside a silent instance, or its work was at one with no store."""
        workers = {it.instance for it in self.h.work[call.call]}
        orders = self.h.by_call[call.call]
        # Before its first order, a call may have asked for the price.
        requests = [(call.began, orders[0].began if orders else call.at), *((it.began, it.at) for it in orders)]
        if call.gateway == "cli" and any({"owed", "sum"} & set(it.said) for it in orders):
            # The hub could not tell this `accept` its outcome, and a root needs the ledger.
            yield from ((it.began, it.undone) for it in self.h.faults if is_ledger_away(it))
        for fault in self.lost_instances(call):
            if end := fault.silent_until:  # a load balancer cannot take a request back from a silent instance
                held = [(call.began, call.at)] if fault.nodes[0] in workers else requests
                yield from ((max(began, fault.began), end) for began, ended in held if began < end <= ended)
            elif fault.fault in ("cut_from_store", "lose_commits") and fault.nodes[0] in workers:
                yield fault.began, fault.undone

    def may_fail(self, call):
        faults = self.faults_of(call.account[0], call.gateway)
        spans = [(it.began, it.at + 1) for it in faults] + self.for_ever(call.account)
        if any(began < call.at and call.began < ended for began, ended in spans):
            return True
        workers = {it.instance for it in self.h.work[call.call]}
        # An instance that is stopped gives its calls 10 s.
        lost = (it for it in self.lost_instances(call) if it.fault != "deploy" or call.at - call.began > OUTAGE_S)
        return call.error in LOST_CALL and any(workers <= set(it.nodes) for it in lost)


def is_cut_from_ledger(fault, gateway):
    return fault.fault == "gateway_without_ledger" and gateway in fault.nodes
