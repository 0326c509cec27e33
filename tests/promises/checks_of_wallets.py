"""What a wallet must count, hand over and say."""

from collections import defaultdict

from history import by, may_be_paid, promise


@promise("A1", "a wallet keeps to its budget, and an account's wallets count no less than it has paid")
def wallets_count(h):
    for account, wallets in by(h.of["wallet"], lambda it: it.account).items():
        paid = sum(total for (payer, provider), total in h.final.items() if payer == account and provider != "cli")
        counts = [it.spent for it in wallets]
        yield sum(counts) >= paid or f"{account} paid {paid}, and its wallets say {counts}"
        yield from (it.spent <= it.budget or f"{account} spent {it.spent} of {it.budget}" for it in wallets)


@promise("A15", "a budget holds over all restarts, and at one provider even if its file is lost each time")
def budgets_last(h):
    for account, wallets in by(h.of["wallet"], lambda it: it.account).items():
        if h.accounts[account].role in ("crashing", "diskless"):
            paid = sum(total for (payer, _), total in h.final.items() if payer == account)
            yield paid <= wallets[0].budget or f"{account} paid {paid} in {len(wallets)} runs, of {wallets[0].budget}"


@promise("A16", "a call with an idempotency key runs again only after its provider has said that it cost nothing")
def keys_are_charged_once(h):
    """The checks of charges hold all its runs to one price."""
    for call in (it for it in h.calls if it.is_named):
        closed = (it for it in h.by_call[call.call] if it.outcome == "meterline_closed")
        free = {it.id for it in closed if it.extra.get("bill", {}).get("charged") == "0"}
        runs = len(h.work[call.call])
        yield runs <= 1 + len(free) or f"it ran {runs} times, and {len(free)} were free: {h.describe(call)}"


@promise("A2 G13", "an answer that ends with no error is whole")
def answers_are_whole(h):
    for it in h.calls:
        if it.status == 200 and not it.error:
            yield it.is_whole or f"only {it.seen} of {it.tokens} tokens came: {h.describe(it)}"


@promise("A3", "a wallet says `refused` only of a voucher that was not paid, and `paid` only with a receipt")
def wallets_tell_the_truth(h):
    """Vouchers that the gateway itself only ever refused are left to B4."""
    told = defaultdict(list)
    for it in h.of["told"]:
        yield it.status != "paid" or it.has_receipt or f"{it.call} was told `paid` with no receipt"
        if earlier := [payment for payment in h.by_call[it.call] if payment.at <= it.at]:
            told[earlier[-1].pair, earlier[-1].total].append(it.status)
    for voucher, payments in h.accepted.items():
        if told[voucher] and any(map(may_be_paid, payments)):
            yield set(told[voucher]) != {"refused"} or (
                f"{voucher} was paid, with the answers {[(it.call, it.outcome) for it in payments]}, "
                f"and `on_payment` said only `refused`, {h.when(payments[0].began, payments[-1].at)}"
            )


@promise("A10", "a wallet lists a call that it has given up in its later orders at that origin")
def unanswered_calls_are_listed(h):
    orders = by((it for it in h.payments if it.gateway != "cli"), lambda it: (it.wallet, it.gateway))
    listed = {key: {id for it in payments for id in it.unanswered} for key, payments in orders.items()}
    for call in h.calls:
        if call.error and h.work[call.call] and orders[call.wallet, call.gateway][-1].began > call.at + 1:
            last = h.by_call[call.call][-1]
            if call.error == "stream_broken" or not any(
                it.outcome in ("paid", "meterline_closed") for it in h.by_call[call.call]
            ):
                yield last.id in listed[call.wallet, call.gateway] or f"it was never listed: {h.describe(call)}"
