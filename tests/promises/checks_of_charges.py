"""What each call may be charged.

A whole answer costs its price. The store is asked about every other call that the API worked for, and must name a
charge within that call's bounds. `meterline sales` must then add up to those charges, so no wrong one can hide.
"""

from collections import Counter

from api import PROMPT_TOKENS, TOKENS_AN_EVENT
from history import by, is_served, promise

# By docs/providers.md: what a killed gateway's stream may be given, and the bound on work that is withheld.
FREE_TOKENS, WITHHELD_PER_PAID = 100 + TOKENS_AN_EVENT, 10
# A gateway may take this long after a call's end to save that its answer has left.
SAVING_S = 2


def struck_at(h, call, but=None):
    """When a fault first struck the call's own instance or its store, if one did before the call was safely over."""
    work = h.work[call.call][-1]
    faults = (it for it in h.faults if work.instance in it.excuses and it.nodes != but)
    ended = max(call.at, work.at) + SAVING_S
    return min((it.began for it in faults if it.began < ended and call.began < it.undone), default=None)


def lost_answers(h, call):
    return [it for it in h.by_call[call.call] if it.outcome == "paid" and it.is_lost]


def bounds(h, call):
    """The least and the most that the documents let this call be charged."""
    runs = len(h.work[call.call])  # two only if a lost store and its successor have each run it
    if not runs:
        return 0, 0
    if call.is_named:  # it is made again only if it cost nothing
        runs = 1
    if is_served(call):
        return call.cost, runs * call.cost
    struck, has_hung_up = struck_at(h, call), call.hung_up or bool(lost_answers(h, call))
    if struck is not None and h.is_in_lost_store(call):  # nothing is left to take a charge back
        return 0, runs * call.cost
    if call.kind == "stream":
        released = PROMPT_TOKENS + call.seen if call.seen else 0
        # The gateway reads on to the next report, and a payer that hangs up leaves events unread.
        most = call.cost if has_hung_up else released
        if struck_at(h, call, but=["store"]) is None:
            return released, most
        return max(0, released - FREE_TOKENS), most
    # The wallet fetches a lost answer again if it can. One that it gave up on has still been sent.
    is_earned = has_hung_up and struck is None and call.kind != "chat"  # a model's answer may have been due
    return call.cost * is_earned, call.cost * has_hung_up


def sums(h):
    """The least and the most that each account can have been charged, by provider and route."""
    least, most = Counter(), Counter()
    for call in h.calls:
        if call.gateway != "cli":
            charged = h.asked[call.call].charged if call.call in h.asked else None
            low, high = bounds(h, call) if charged is None else (charged, charged)
            least[call.sale] += low
            most[call.sale] += high
    return least, most


def charges(h):
    """Each call whose charge is known, from the settlement of its answer or from asking afterwards."""
    for call in h.calls:
        if call.call in h.asked and h.asked[call.call].charged is not None:
            yield call, h.asked[call.call].charged
        if not call.error and call.kind not in ("stream", "accept") and h.by_call[call.call]:
            if (last := h.by_call[call.call][-1]).outcome == "paid":
                yield call, int(last.extra.get("bill", {}).get("charged", last.answer["amount"]))


@promise("G2 G5 G24 G25", "no call is charged more than the price of what its payer got, or hung up on")
def no_call_is_overcharged(h):
    for call, charged in charges(h):
        _, most = bounds(h, call)
        yield charged <= most or f"{charged} was charged for at most {most}: {h.describe(call)}"


@promise("G4 G5", "no call is charged less than the price of what its payer got, but for a killed stream's last tokens")
def no_call_is_undercharged(h):
    for call, charged in charges(h):
        least, _ = bounds(h, call)
        yield charged >= least or f"{charged} was charged for at least {least}: {h.describe(call)}"
    for call in h.calls:
        if call.call in h.asked and h.asked[call.call].charged is None:
            yield f"the store says {h.asked[call.call].code} of a call that was worked for: {h.describe(call)}"


@promise("G2 G20 G27", "a provider's sales hold nothing beyond those charges")
def sales_hold_no_more(h):
    _, most = sums(h)
    for key, charged in h.charged.items():
        yield charged <= most[key] or f"{key} was charged {charged}, for calls that cost at most {most[key]}"


@promise("G4 G28", "a provider's sales hold all of those charges, after every kill and promotion")
def no_sale_is_lost(h):
    least, _ = sums(h)
    for key, due in least.items():
        yield h.charged[key] >= due or f"{key} was charged {h.charged[key]}, for calls that cost at least {due}"


@promise("G12", "work that is withheld for want of money stays within ten times what its payer has paid")
def withheld_work_is_bounded(h):
    calls = (it for it in h.calls if it.kind in ("chat", "stream") and h.work[it.call] and not is_served(it))
    declined = (it for it in calls if struck_at(h, it) is None and not h.is_in_lost_store(it))
    for (payer, provider), calls in by(declined, lambda it: (h.payer_of(it.account), it.provider)).items():
        paid = sum(total for (account, at), total in h.final.items() if (h.payer_of(account), at) == (payer, provider))
        # The bound leaves out what a stream's server makes while it waits for money.
        done = sum(it.cost if it.kind == "chat" else PROMPT_TOKENS + it.seen + TOKENS_AN_EVENT for it in calls)
        withheld = done - sum(h.asked[it.call].charged or 0 for it in calls if it.call in h.asked)
        yield withheld <= WITHHELD_PER_PAID * paid or f"{payer} paid {provider} {paid}, and left {withheld} unpaid"


@promise("G23", "a retry gets the same answer, at any instance")
def retries_are_answered(h):
    for call in h.calls:
        if is_served(call) and (asked := h.asked.get(call.call)):
            yield asked.is_whole or f"a later retry got {asked.code}: {h.describe(call)}"
        if call.kind != "stream" and call.gateway != "facilitator" and not call.hung_up:
            # A model's answer has a bill, unlike a reply that says that it is due or was declined.
            if any(call.kind != "chat" or "bill" in it.extra for it in lost_answers(h, call)):
                is_repeated = is_served(call) or (call.kind, call.status) == ("fail", 500)
                yield is_repeated or struck_at(h, call) is not None or f"its answer was lost: {h.describe(call)}"
