"""What a payment must buy at a gateway, and what a wallet must say of it."""

from collections import Counter, defaultdict

from history import MAY_BE_CHARGED, by, is_served, promise


@promise("B6 G11", "one payment buys work once, and a copy of its header buys nothing")
def paid_once(h):
    for voucher, payments in h.by_voucher.items():
        taken = [it for it in payments if it.outcome in ("paid", "meterline_short")]
        if taken and len(payments) > 1:
            yield len(taken) == 1 or f"{voucher} was taken {len(taken)} times, {h.when(taken[0].began, taken[-1].at)}"
    for call, works in by(h.of["work"], lambda it: it.call).items():
        yield len(works) == 1 or f"the API did the work of {call} {len(works)} times"


@promise("B6 G3", "a challenge draws on credit once, and a copy of its header buys nothing")
def challenges_are_used_once(h):
    answers = (it for it in h.of["payment"] if not it.step and it.challenge)
    for (account, challenge), payments in by(answers, lambda it: (it.account, it.challenge)).items():
        taken = [it for it in payments if it.outcome in ("paid", "meterline_short")]
        if taken and len(payments) > 1:
            words = f"{account} used the challenge {challenge} {len(taken)} times"
            yield len(taken) == 1 or f"{words}, {h.when(taken[0].began, taken[-1].at)}"


@promise("B13 G12", "no work is done without a payment that was taken, nor for more than was paid")
def work_is_paid_first(h):
    for it in h.of["work"]:
        is_paid = any(
            payment.outcome in ("paid", "unknown") and payment.account == it.account
            for payment in h.by_call[it.call] + [other for other in h.stepless[it.call] if other.challenge]
        )
        yield (
            is_paid
            or f"the API worked for {it.account} on {it.call}, whose payments were refused, {h.when(it.at, it.at)}"
        )
    paid = Counter()
    for (account, provider), total in h.final.items():
        paid[h.accounts[account].payer, provider] += total
    for key, calls in by(
        filter(is_served, h.calls), lambda it: (h.accounts[it.account].payer, h.provider_of[it.gateway])
    ).items():
        yield (
            sum(it.cost for it in calls) <= paid[key]
            or f"{key} had work worth {sum(it.cost for it in calls)} for {paid[key]}"
        )


@promise("G1 G3 B12", "all that a payer has paid a provider is work or credit, to the unit, after every restart")
def steps_are_work_or_credit(h):
    yield from (
        f"{it.gateway} still had {it.count} undecided payments, long after the faults" for it in h.of["undecided"]
    )
    for (payer, provider), pairs in by(h.final, lambda pair: (h.accounts[pair[0]].payer, pair[1])).items():
        gateways, accounts = h.run.providers[provider], [account for account, _ in pairs]
        if gateways and provider not in h.wiped and all((payer, it) in h.credit for it in gateways):
            paid, credit = sum(h.final[pair] for pair in pairs), sum(h.credit[payer, it] for it in gateways)
            charged = sum(
                amount
                for (account, gateway, _), amount in h.charged.items()
                if account in accounts and gateway in gateways
            )
            yield (
                paid == charged + credit
                or f"{accounts} paid {provider} {paid}, for work of {charged} and credit of {credit}: {paid - charged - credit:+} apart"
            )


@promise(
    "G2 G5",
    "nobody is charged more than the price of the work that was done for it, or of a broken stream's released part",
)
def no_overcharge(h, is_lost_answer_charged=False):
    _, most = h.bounds(is_lost_answer_charged)
    for key, charged in h.charged.items():
        yield charged <= most[key] or f"{key} was charged {charged}, for work worth at most {most[key]}"


@promise("G2", "the same, but for the price of a finished answer whose gateway was killed before it could pass it on")
def no_charge_beyond_the_work(h):
    """It stays in force while the line above is expected to break."""
    return no_overcharge(h, is_lost_answer_charged=True)


@promise("G4", "a gateway that is killed loses no sale that it has served")
def no_sale_is_lost(h):
    least, _ = h.bounds()
    for key, due in least.items():
        if key[1] not in h.wiped:
            yield h.charged[key] >= due or f"{key} was charged {h.charged[key]}, for whole answers worth {due}"


@promise("G6", "what a gateway has received, less what it has charged, is its payers' credit")
def books_balance(h):
    for it in h.of["sales"]:
        left = sum(int(row["amount"]) for row in it.received) - sum(int(row["charged"]) for row in it.sold)
        credit = sum(amount for (_, gateway), amount in h.credit.items() if gateway == it.gateway)
        yield (
            left == credit == it.owed
            or f"{it.gateway} has {left} left by its sales, owes {it.owed} by its metric, and told payers of {credit}"
        )


@promise("K1", "two gateways together take no more than their cap on receipts that no root pays")
def cap_holds(h):
    """By docs/claiming.md, the cap bounds all that was taken, less what the newest root pays.

    So a step that is in a root before it is taken makes that much more room. If it was taken later, its receipt shows
    whether it is in the root. If its answer was lost, it may be.
    """
    ours = [it for it in h.payments if it.pair[1] == "capped"]
    for hub, payments in by(ours, lambda it: int(it.account[0])).items():
        taken = [it for it in payments if it.outcome in ("paid", "meterline_short")]
        seen = {(it.pair, it.total) for it in taken}
        lost = [it for it in payments if it.outcome in MAY_BE_CHARGED and (it.pair, it.total) not in seen]
        waits = [
            (step, min(it.began for it in h.by_voucher[answers[0].pair, step.total]), min(it.at for it in answers))
            for step, answers in by(taken, lambda it: it.statement).items()
        ]
        has_met_cap = any(it.outcome in ("meterline_refused", "meterline_busy") for it in payments)
        for roots in h.of["roots"] if has_met_cap else []:
            exposed = sum(it.step for it in taken if it.at < roots.began and it.statement.epoch > roots.epochs[hub])
            exposed -= sum(
                step.total - step.previous
                for step, offered_at, taken_at in waits
                if offered_at < roots.began <= taken_at and step.epoch <= roots.epochs[hub]
            )
            slack = sum(it.step for it in lost if roots.began - 40 < it.began < roots.began)
            yield (
                exposed <= h.run.cap + slack
                or f"{exposed} was at risk at hub {hub}, with a cap of {h.run.cap}, {h.when(roots.began, roots.at)}"
            )


@promise("A1", "a wallet keeps to its budget, and `spent` is never below what was charged")
def wallets_count(h):
    for account, wallets in by(h.of["wallet"], lambda it: it.account).items():
        charged = sum(total for (payer, provider), total in h.final.items() if payer == account and provider != "cli")
        yield (
            sum(it.spent for it in wallets) >= charged
            or f"{account} was charged {charged}, and its wallets say {[it.spent for it in wallets]}"
        )
        yield from (it.spent <= it.budget or f"{account} spent {it.spent} of {it.budget}" for it in wallets)


@promise("A2 G13", "an answer that ends with no error is whole")
def answers_are_whole(h):
    for it in h.calls:
        if it.status == 200 and not it.error:
            yield (
                it.is_whole or f"{it.call} had {it.seen} of {it.tokens} tokens and no error, {h.when(it.began, it.at)}"
            )


@promise(
    "A3", "the wallet's owner is told `refused` only of a voucher that was not charged, and `paid` only with a receipt"
)
def wallets_tell_the_truth(h):
    """Vouchers that the gateway itself only ever refused are left to B4."""
    told = defaultdict(list)
    for it in h.of["told"]:
        yield it.status != "paid" or it.has_receipt or f"{it.call} was told `paid` with no receipt"
        if earlier := [payment for payment in h.by_call[it.call] if payment.at <= it.at]:
            told[earlier[-1].pair, earlier[-1].total].append(it)
    for voucher, payments in h.accepted().items():
        if told[voucher] and any(it.outcome in MAY_BE_CHARGED for it in payments):
            words = f"{voucher} was charged. Its answers were {[it.outcome for it in payments]}, {h.when(payments[0].began, payments[-1].at)}"
            yield (
                any(it.status != "refused" for it in told[voucher]) or f"{words}, and `on_payment` said only `refused`"
            )
