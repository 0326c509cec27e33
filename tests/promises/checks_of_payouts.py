"""What the ledger must pay to whom, and what the commands must say of it."""

from history import Rising, by, promise


@promise("B7 G17", "a provider is paid exactly its highest receipted totals, once, to its payee and its float")
def providers_are_paid(h):
    for provider, it in h.books.items():
        due = sum(total for (_, name), total in h.final.items() if name == provider)
        yield it.paid == due or f"{provider} was paid {it.paid} for totals of {due}"
        yield it.claims[-1] == 0 or f"a second claim paid {provider} {it.claims[-1]}"


@promise("B8", "payouts never exceed deposits: but for fees, payers lose what providers gain, and the pools end empty")
def money_is_conserved(h):
    for it in h.of["ended"]:
        lost = sum(h.run.balance - payer.balance - h.fees_of(payer.payer) for payer in h.of["payer"])
        gained = sum(books.paid for books in h.books.values()) - sum(it.amount for it in h.of["repaid"])
        yield lost == gained or f"payers lost {lost}, and providers gained {gained}"
        yield not any(it.pools) or f"the pools still hold {it.pools}"


@promise("G10", "gateways and the watcher claim all that they have taken, by themselves")
def claims_are_automatic(h):
    """By docs/claiming.md, one whose hot key is low keeps its fees for presenting. K2 shows that it did."""
    for provider, it in h.books.items():
        if h.run.balances[provider] < h.run.balance:
            continue
        taken = sum(line["receipted"] for line in it.lines)
        yield it.paid_unasked >= taken or f"{provider} had {it.paid_unasked} of {taken} before anyone claimed by hand"


@promise(
    "K2 K9", "after a freeze, every receipt that a provider took is paid, and every payer gets back the rest, once"
)
def freeze_costs_only_time(h):
    if h.frozen_at is None:
        return
    for provider, books in h.books.items():
        lines = [line for line in books.lines if line["hub"] == 1]
        taken, paid = sum(line["receipted"] for line in lines), max((line["paid"] for line in lines), default=0)
        spent = sum(total for (account, name), total in h.final.items() if name == provider and h.is_frozen(account))
        yield (
            taken <= paid == spent
            or f"{provider} took {taken} at the frozen hub and was paid {paid}, and its payers lost {spent}"
        )
    for account, (first, second) in by(h.of["exit"], lambda it: it.account).items():
        yield first.code == second.code == 0 or f"`exit` of {account} said {first.said} and {second.said}"


@promise("K3", "at rest, a provider's statement has receipted = sealed = paid")
def statements_agree(h):
    for provider, books in h.books.items():
        yield bool(books.lines) or f"the store of {provider} gave no statement"
        for line in books.lines if provider not in h.wiped else []:
            is_sealed = line["sealed"] == line["receipted"] or h.is_frozen(f"{line['hub']}/")
            yield (line["receipted"] == line["paid"] and is_sealed and not line["trouble"]) or f"{provider} has {line}"


@promise("K4", "a payer gets back exactly what it has not spent, once, and pays one fee for each transaction")
def withdrawals_are_exact(h):
    for payer in h.of["payer"]:
        spent = sum(total for (account, _), total in h.final.items() if h.payer_of(account) == payer.payer)
        lost, fees = h.run.balance - payer.balance, h.fees_of(payer.payer)
        spent -= sum(it.amount for it in h.of["repaid"] if it.to == payer.payer)
        yield lost == spent + fees or f"{payer.payer} is down by {lost}, and spent {spent} and {fees} in fees"
    for account, withdrawals in by(h.of["withdraw"], lambda it: it.account).items():
        asked = Rising((it.began, it.amount or h.run.balance) for it in withdrawals)
        paid = Rising((it.at, it.said["paid"]) for it in withdrawals if it.code == 0)
        yield from (
            paid.by(it.at) <= asked.by(it.at) or f"{account} was paid more than it had asked for: {it.said}"
            for it in withdrawals
        )


@promise("K10", "a deposit that ends with 0 has moved its money, and one that ends with 1 has not")
def exit_codes_are_true(h):
    for payer in h.of["payer"]:
        deposits, locked = (
            [it for it in h.of["deposit"] if it.payer == payer.payer],
            sum(it["deposited"] for it in payer.accounts),
        )
        done, unknown = (sum(it.amount for it in deposits if it.code == code) for code in (0, 3))
        failures = [it.said for it in deposits if it.code == 1]
        yield (
            done <= locked <= done + unknown
            or f"{payer.payer} has {locked} deposited, was told of {done}, and had these failures: {failures}"
        )


@promise("K10 L1", "a transfer that ends with 0 was executed once, and one that ends with 1 was not")
def transfers_are_true(h):
    held = {it.key: it.balance for it in h.of["holding"]}
    for it in h.of["transfer"]:
        is_right = held[it.receiver] in {0: [it.amount], 1: [0], 3: [0, it.amount]}.get(it.code, [])
        words = f"a transfer of {it.amount} ended with {it.code} and moved {held[it.receiver]}"
        yield is_right or f"{words}, {h.when(it.began, it.at)}: {it.said}"
    total = sum(held.values()) + h.fees_of("sender")
    yield total == h.run.balance or f"the sender, the receivers and the fees have {total} of {h.run.balance}"


@promise("K10 K4", "a withdrawal that ends with 1 has moved no money, and one that ends with 0 says what it moved")
def withdrawals_are_true(h):
    """After a freeze, the ledger's sum also holds the refund."""
    for account, withdrawals in by(h.of["withdraw"], lambda it: it.account).items():
        asked = Rising((it.began, it.amount or h.run.balance) for it in withdrawals if it.code != 1)
        paid = Rising((it.at, it.said["paid"]) for it in withdrawals if it.code == 0)
        failures = f"these failures: {sorted({str(it.said) for it in withdrawals if it.code == 1})}"
        late = next((it for it in withdrawals if paid.by(it.at) > asked.by(it.at)), None)
        yield not late or f"{account} had been paid {paid.by(late.at)}, asking for {asked.by(late.at)}, and {failures}"
        if not h.is_frozen(account):
            told, moved = paid.sums[-1], h.on_ledger[account]["withdrawn"]
            unknown = sum(it.amount or h.run.balance for it in withdrawals if it.code == 3)
            yield told <= moved <= told + unknown or f"{account} got {moved}, was told of {told}, and had {failures}"
