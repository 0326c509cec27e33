"""What a payment must buy, and what a provider's books must say."""

import math
from collections import Counter
from collections.abc import Iterable
from types import SimpleNamespace

from checks_of_charges import SAVING_S, struck_at
from history import History, Rising, by, is_served, may_be_paid, may_have_begun, promise, rises

# By docs/store.md: credit that a store catches up with is rounded up by one part in this many.
FIGURE_PRECISION = 16_384
CAUGHT_UP = "earlier credit"


@promise("B6 G11", "a copy of a used header or voucher buys nothing, and fetches no answer")
def copies_are_worthless(h):
    for it in h.calls:
        if it.role == "thief" and it.gateway != "cli":
            is_taken = h.work[it.call] or any(payment.outcome == "paid" for payment in h.by_call[it.call])
            yield not is_taken or f"a copy was served: {h.describe(it)}"
    # A bare voucher that was refused has not been used, and stays spendable.
    for voucher, payments in h.by_voucher.items():
        if voucher[0][1] == "cli" and len(payments) > 1:
            sales = {it.call for it in payments if it.outcome == "paid"}
            yield len(sales) <= 1 or f"{voucher} has paid for each of {sorted(sales)}"


@promise("B6 G22", "a call runs once, however often it is sent")
def calls_run_once(h):
    for call in (it for it in h.calls if not it.is_named):  # A16 has the others
        lost_at = h.wiped[call.provider].undone if call.provider in h.wiped else 0
        for runs in by(h.work[call.call], lambda it, lost_at=lost_at: it.at > lost_at).values():  # in each store
            yield len(runs) == 1 or f"the API worked {len(runs)} times: {h.describe(call)}"


def was_interrupted(h, order, work):
    """An instance that loses its store while it works says that the call is closed, or its charge unknown."""
    is_unsaved = "store did not confirm the charge" in (order.answer or {}).get("errorMessage", "")
    if not (order.outcome == "meterline_closed" or is_unsaved) or not order.began <= work.at <= order.at:
        return False
    struck = (it for it in h.faults if work.instance in it.excuses)
    return any(it.began < order.at and order.began < it.undone for it in struck)


@promise("B13", "no work is done without an order that was taken, and no answer leaves before it is paid for")
def work_is_paid_first(h):
    for it in h.of["work"]:
        orders = (order for order in h.by_call[it.call] if order.account == it.account)
        is_taken = any(may_have_begun(order) or was_interrupted(h, order, it) for order in orders)
        yield is_taken or f"the API worked on {it.call}, whose orders were refused, {h.when(it.at, it.at)}"
    vouchers = [(min(it.began for it in payments), *voucher) for voucher, payments in h.accepted.items() if payments]
    # If two receipts in a row are lost, no later one shows whether the first voucher was accepted.
    for pair, payments in by(filter(may_be_paid, h.payments), lambda it: it.pair).items():
        for low, high in h.gaps(pair):
            vouchers += [(it.began, pair, it.total) for it in payments if low < it.total < min(high, h.final[pair])]
    vouchers = by(vouchers, lambda it: (h.payer_of(it[1][0]), it[1][1]))
    for key, calls in by(filter(is_served, h.calls), lambda it: (h.payer_of(it.account), it.provider)).items():
        paid, got = Rising(rises(vouchers[key])), Rising((it.at, it.cost) for it in calls)
        ahead = (it for it in calls if got.by(it.at) > paid.by(it.at))
        early = next((it for it in ahead if got.by(it.at) > paid.by(it.at) + given_again(h, *key, it.at)), None)
        yield not early or f"{key} had answers worth {got.by(early.at)} for {paid.by(early.at)}: {h.describe(early)}"


def given_again(h: History, payer: str, provider: str, at: float) -> int:
    """The most that a lost store had not confirmed by a payer's last vouchers, which its successor gives again."""
    if (loss := h.wiped.get(provider)) is None or at < loss.began:
        return 0
    is_payers = lambda account: h.payer_of(account) == payer  # noqa: E731
    served = (it for it in h.calls if it.provider == provider and is_payers(it.account) and is_served(it))
    lost = list(filter(h.is_in_lost_store, served))
    paid = (it for it in h.payments if it.pair[1] == provider and is_payers(it.pair[0]) and it.statement)
    most = 0
    for payments in by((it for it in paid if it.at < loss.undone), lambda it: it.pair).values():
        last = max(payments, key=lambda it: it.total)
        unconfirmed = (it for it in lost if it.at + SAVING_S > last.began or struck_at(h, it) is not None)
        most += sum(it.cost for it in unconfirmed) + last.total // FIGURE_PRECISION
    return most


def pairs_by_payer(h):
    return by(h.final, lambda pair: (h.payer_of(pair[0]), pair[1])).items()


def charged_in_store(h, payer, provider):
    sales = next(it for it in h.of["sales"] if it.provider == provider and not it.is_lost)
    return sum(int(it["charged"]) for it in sales.sold if h.payer_of(it["payer"]) == payer)


@promise(
    "G1 G3 B12", "all that a payer has paid a provider is work, credit or refunded, to the unit, after every fault"
)
def payments_are_work_or_credit(h):
    yield from (f"{it.gateway} had {it.count} undecided payments, long after the faults" for it in h.of["undecided"])
    for (payer, provider), pairs in pairs_by_payer(h):
        if provider != "cli" and provider not in h.wiped:
            paid, credit = sum(h.final[pair] for pair in pairs), h.credit[payer, provider]
            rest = paid - charged_in_store(h, payer, provider) - credit - h.refunded(payer, provider)
            yield not rest or f"{pairs} paid {paid}, and has {credit} of credit: {rest:+} is neither that nor work"


def paid_since(h: History, pairs: list[tuple[str, str]], loss: SimpleNamespace) -> tuple[int, int]:
    """The least and the most. A voucher that was on its way when the folder was lost may count for either store."""
    earlier = by((it for it in h.payments if it.pair in pairs and it.began < loss.undone), lambda it: it.pair)
    least = most = sum(h.final[pair] for pair in pairs)
    for payments in earlier.values():
        least -= max((it.total for it in payments if may_be_paid(it)), default=0)
        most -= max((it.total for it in payments if it.statement and it.at < loss.undone), default=0)
    return least, most


@promise("G1 G17", "after a folder is lost, so is all that was paid since")
def a_new_store_is_exact(h):
    for (payer, provider), pairs in pairs_by_payer(h):
        if loss := h.wiped.get(provider):
            least, most = paid_since(h, pairs, loss)
            has = charged_in_store(h, payer, provider) + h.credit[payer, provider]
            yield least <= has <= most or f"{pairs} paid the new store {least} to {most}, and got {has}"


@promise("G17 B12", "a payer at a live hub keeps its credit when a folder is lost")
def credit_outlasts_a_store(h: History) -> Iterable[bool | str]:
    """By docs/store.md, it may lose a voucher that was on its way."""
    for (payer, provider), pairs in pairs_by_payer(h):
        if provider in h.wiped and not any(h.is_frozen(account) for account, _ in pairs):
            sold = (row for it in h.of["sales"] if it.provider == provider for row in it.sold)
            ours = (row for row in sold if h.payer_of(row["payer"]) == payer and row["route"] != CAUGHT_UP)
            has = sum(int(row["charged"]) for row in ours) + h.credit[payer, provider] + h.refunded(payer, provider)
            least, most = paid_since(h, pairs, h.wiped[provider])
            paid = sum(h.final[pair] for pair in pairs) - (most - least)
            yield has >= paid or f"{pairs} paid {paid}, and got {has} from the two stores"


@promise("G1 K13", "all that `accept` has taken, it has reported as paid, once, even if it was interrupted")
def accept_loses_nothing(h):
    told = Counter()
    for it in h.calls:
        if it.gateway == "cli":
            is_paid = any(run.outcome == "paid" for run in h.by_call[it.call])
            told[it.account] += it.cost if is_paid else it.owed
    for (account, provider), total in h.final.items():
        if provider == "cli":
            yield total == told[account] or f"{account} paid {total}, and `accept` reported {told[account]}"


@promise("K13", "every repeat of `accept` for a request id gets the first verdict")
def verdicts_are_repeated(h):
    for call in h.calls:
        if call.gateway == "cli" and len(payments := h.by_call[call.call]) > 1:
            outcomes = [it.outcome for it in payments if it.outcome != "unknown" and "outcome" in it.said]
            yield len({*outcomes, *["paid"] * is_served(call)}) <= 1 or h.describe(call)


@promise(
    "G6 G26",
    "what a store has received, less what it has charged or refunded, is the credit that every instance tells of",
)
def books_balance(h):
    for it in h.of["sales"]:
        left = sum(int(row["amount"]) for row in it.received) - sum(int(row["charged"]) for row in it.sold)
        left -= sum(int(row["amount"]) for row in it.refunded)
        credit = sum(amount for (_, provider), amount in h.credit.items() if provider == it.provider)
        if it.is_lost:
            yield left >= 0 or f"the lost store of {it.provider} had charged {-left} more than it had received"
        else:
            words = f"{it.provider} has {left} left by its sales, {it.owed} by its metrics, and {credit} by its word"
            yield {left} == {credit, *it.owed} or words
    for it in h.of["credit"]:
        other = h.credit[it.payer, h.provider_of[it.gateway]]
        yield it.credit == other or f"{it.payer} has {it.credit} at {it.gateway}, and {other} at another instance"


def takings_at(h: History, hub: int) -> list[tuple[float, int]]:
    """Times, and the least that `capped` had taken by each: by its books, and by the work and credit that payers saw.

    A receipt does not show it. Only the part that fits under the cap is taken, and a call may be served from that.
    """

    def by_account(items: Iterable[SimpleNamespace]) -> dict[str, list[SimpleNamespace]]:
        return by((it for it in items if it.account.startswith(f"{hub}/")), lambda it: it.account)

    seen, served = [], by_account(it for it in h.calls if it.provider == "capped" and is_served(it))
    for account, payments in by_account(it for it in h.payments if it.pair[1] == "capped").items():
        work = Rising((it.at, it.cost) for it in served[account])
        seen += [(at, account, work.by(at)) for at in work.times]
        seen += [(it.at, account, work.by(it.began) + int(it.extra.get("credit", 0))) for it in payments]
    seen = Rising(rises(seen))
    return [(at, seen.by(at)) for at in seen.times] + [(it.at, it.amount) for it in h.of["taken"] if it.hub == hub]


def earnings_at(h: History, hub: int) -> Rising:
    """The most that the ledger had granted `capped`. It is exact, unless nobody saw a receipt at an epoch's end."""
    leaves = []
    offers = (it for it in h.payments if it.pair[1] == "capped" and it.account.startswith(f"{hub}/"))
    for pair, payments in by(filter(may_be_paid, offers), lambda it: it.pair).items():
        for root in (it for it in h.of["root_posted"] if it.hub == hub):
            most = min([h.final.get(pair, math.inf), *(it.previous for it in h.chains[pair] if it.epoch > root.epoch)])
            totals = (it.total for it in payments if it.began < root.at and it.total <= most)
            leaves.append((root.at, pair, max(totals, default=0)))
    presented = [(it.at, it.paid) for it in h.of["receipts_paid"] if h.providers[it.provider] == "capped"]
    return Rising([*rises(leaves), *presented * h.is_frozen(f"{hub}/")])


@promise("K1", "two gateways together take no more than their cap on receipts that no root pays")
def cap_holds(h):
    """By docs/claiming.md, the cap bounds all that was taken, less what the newest root and presenting have paid."""
    for hub in sorted({int(account[0]) for (account, provider), it in h.chains.items() if provider == "capped" and it}):
        if not any(it.hub == hub for it in h.of["taken"]):
            yield f"the books never showed takings at hub {hub}"
        earned = earnings_at(h, hub)
        for at, taken in takings_at(h, hub):
            # Only a reading near the cap shows anything about it.
            if (exposed := taken - earned.by(at)) >= 0.9 * h.run.cap:
                yield exposed <= h.run.cap or f"{exposed} was at risk at hub {hub}, {h.when(at, at)}"
