"""What must go back to a payer that asks, and what the float must hold for those that have not."""

from collections.abc import Iterator

from history import History, Rising, by, is_served, may_be_paid, promise

Findings = Iterator[bool | str]
# What a `costly` call prepays, and so the most that it can leave pledged.
PREPAID = 6_000
# From this much on, credit goes back unasked after a day.
IDLE_CREDIT = 100_000


def askers(h: History) -> set[tuple[str, str]]:
    return {(it.payer, h.provider_of[it.gateway]) for it in h.of["refund"]}


@promise("F1", "credit goes back when its payer asks, but for less than a fee and what a failed call has pledged")
def credit_goes_back(h: History) -> Findings:
    for payer, provider in sorted(askers(h)):
        calls = [it for it in h.calls if (h.payer_of(it.account), it.provider) == (payer, provider)]
        failed = [it for it in calls if h.work[it.call] and not is_served(it)]
        left, most = h.credit[payer, provider], h.run.terms["fee"] + PREPAID * len(failed)
        yield left <= most or f"{payer} still has {left} at {provider}, after {len(failed)} failed calls"


@promise("F2", "no refund is lost or repeated: the blocks, the float, the store's books and its word all agree")
def refunds_are_paid_once(h: History) -> Findings:
    for sales in (it for it in h.of["sales"] if not it.is_lost):
        provider, booked = sales.provider, by(sales.refunded, lambda it: h.payer_of(it["payer"]))
        payers = {payer for payer, _ in askers(h)} | booked.keys() | {it.to for it in h.of["repaid"]}
        for payer in sorted(payers):
            paid, debited = h.refunded(payer, provider), sum(int(it["amount"]) for it in booked[payer])
            yield paid == debited or f"{provider} paid {payer} {paid}, and debited {debited}"
        paid, taken = sum(h.refunded(it, provider) for it in payers), h.books[provider].float["refunded"]
        yield paid == taken or f"the float of {provider} gave {taken} for refunds of {paid}"
    for (payer, provider), asked in by(h.of["refund"], lambda it: (it.payer, h.provider_of[it.gateway])).items():
        told, paid = asked[-1].said.get("refunded_ever"), h.refunded(payer, provider)
        yield told == paid or f"{provider} told {payer} of {told}, and paid {paid}"


@promise("F3 F4", "a refund goes to its account's owner, and never exceeds what the account had paid before it")
def refunds_are_backed(h: History) -> Findings:
    for pair, refunds in by(h.of["repaid"], lambda it: (it.account, it.provider)).items():
        taken = Rising((it.at, it.amount + h.run.terms["fee"]) for it in refunds)
        offers = [it for it in h.payments if it.pair == pair and may_be_paid(it) and it.total <= h.final[pair]]
        for it in refunds:
            paid = max((offer.total for offer in offers if offer.began < it.at), default=0)
            yield taken.by(it.at) <= paid or f"{pair} had {taken.by(it.at)} back of {paid}, {h.when(it.at, it.at)}"
            yield it.to == h.payer_of(it.account) or f"a refund for {it.account} went to {it.to}"


@promise("F6", "the claims that a provider makes by itself leave all of its payers' credit in its float")
def floats_hold_the_credit(h: History) -> Findings:
    """A lost store's credit is unknown to its successor, and a hot key with few fees keeps them for presenting."""
    for provider, books in h.books.items():
        credit = sum(amount for (_, at), amount in h.credit.items() if at == provider)
        if credit > h.run.terms["fee"] and provider not in h.wiped and h.run.balances[provider] == h.run.balance:
            held = books.float["held"]
            yield held >= credit or f"the float of {provider} holds {held}, for credit of {credit}"


@promise("F10", "a pledge outlasts the faults and 23 hours, ends after a day, and costs its payer no credit")
def pledges_end(h: History) -> Findings:
    for payer, (first, before, after) in by(h.of["pledge"], lambda it: it.payer).items():
        if first.pledged and first.credit < IDLE_CREDIT:
            # An answer that nobody fetched may be given back meanwhile, and then pledges a tenth from that hour on.
            is_renewed = before.credit > first.credit or after.credit > first.credit
            yield (
                before.pledged >= first.pledged
                or f"{payer} had {before.pledged} of {first.pledged} pledged after 23 hours"
            )
            yield is_renewed or not after.pledged or f"{payer} still had {after.pledged} pledged after 25 hours"
            yield after.credit >= first.credit or f"{payer} had {first.credit}, and {after.credit} after its pledge"
