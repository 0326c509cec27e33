"""What a hub's receipts, refusals, roots and balances must be."""

from itertools import pairwise

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from history import OUTAGE_S, Rising, by, is_ledger_away, may_be_paid, promise, rises


@promise("B1 B11", "a returned receipt is saved, and ends in a root or is paid by presenting")
def receipts_are_saved(h):
    for pair, total in h.final.items():
        highest = max((it.total for it in h.chains[pair]), default=0)
        yield highest <= total or f"{pair} has a receipt for {highest}, and ended at {total}"


@promise("B2", "a root holds every receipt of its epoch or an earlier one, and none of a later one")
def receipts_are_in_the_next_root(h):
    for it in h.of["proof"]:
        chain = h.chains[it.account, it.provider]
        least = max((statement.total for statement in chain if statement.epoch <= it.epoch), default=0)
        most = min((statement.previous for statement in chain if statement.epoch > it.epoch), default=it.total)
        yield (
            least <= it.total <= most
            or f"{it.account} has {it.total} at {it.provider} in epoch {it.epoch}, not {least} to {most}"
        )


@promise("B3", "a payer's receipts never exceed its deposit")
def no_overdraft(h):
    for account, payments in by(h.receipted, lambda it: it.account).items():
        deposits = Rising((it.began, it.amount) for it in h.of["deposit"] if it.payer == h.accounts[account].payer)
        withdrawn = Rising(
            (it.at, it.said["paid"]) for it in h.of["withdraw"] if it.account == account and it.code == 0
        )
        spent = Rising(rises((it.at, it.pair, it.statement.total) for it in payments))
        for it in payments:
            limit = deposits.by(it.at) - withdrawn.by(it.at)
            yield (
                spent.by(it.at) <= limit
                or f"{account} had receipts for {spent.by(it.at)} of {limit}, {h.when(it.began, it.at)}"
            )


@promise("B4", "nobody is charged for a voucher that it was told was refused")
def refused_is_not_charged(h):
    for voucher, payments in h.by_voucher.items():
        if not any(map(may_be_paid, payments)):
            outcomes, first = sorted({it.outcome for it in payments}), payments[0]
            yield (
                voucher not in h.accepted
                or f"{voucher} was answered only {outcomes} {h.when(first.began, first.at)}, and was charged"
            )


@promise("B5 H4", "a pair's receipts form one rising chain of totals that its payer signed, and a priced step is exact")
def totals_rise(h):
    for chain in h.chains.values():
        for lower, higher in pairwise(sorted(chain, key=lambda it: it.total)):
            yield (lower.total <= higher.previous and lower.epoch <= higher.epoch) or f"{lower} and {higher} disagree"
    for it in h.receipted:
        is_exact = (it.gateway, it.outcome) != ("cli", "paid") or it.statement.previous == it.total - it.limit
        yield (it.statement.total == it.total and is_exact) or f"a voucher for {it.total} got {it.statement}"
    for voucher, payments in h.accepted.items():
        yield bool(payments) or f"{voucher} was charged, and no payer sent it"


@promise("K11", "every receipt bears its hub's signature")
def receipts_are_signed(h):
    for statement, (ledger, signature, message) in {it.statement: it.signed for it in h.receipted}.items():
        try:
            Ed25519PublicKey.from_public_bytes(bytes.fromhex(h.run.hub_keys[int(statement.account[0])])).verify(
                signature, message
            )
            yield ledger == h.run.ledger or f"{statement} is for another ledger"
        except InvalidSignature:
            yield f"{statement} is not signed by its hub"


@promise("H2", "a voucher is refused for want of funds only if that is true")
def refusals_are_true(h):
    for account, payments in by(h.payments, lambda it: it.account).items():
        deposits = (it for it in h.of["deposit"] if it.account == account and it.code == 0)
        deposited = Rising((known_from(h, it), it.amount) for it in deposits)
        asked = Rising((it.began, it.amount or h.run.balance) for it in h.of["withdraw"] if it.account == account)
        signed = Rising(rises((it.began, it.pair, it.total) for it in payments))
        for it in payments:
            if it.outcome in ("insufficient_funds", "over_limit"):
                funds = deposited.by(it.began) - asked.by(it.at)
                yield (
                    signed.by(it.at) > funds
                    or f"{account} signed {signed.by(it.at)} of {funds}, and was refused {h.when(it.began, it.at)}"
                )


def known_from(h, deposit):
    """When the hub must know of a deposit that ended with 0.

    That is when the command ended, unless it said that the hub had not confirmed it and a fault kept that hub from
    the ledger. The hub then has 10 s after the fault, or until it shows that it has read the deposit, if sooner.
    """
    if is_confirmed(deposit):
        return deposit.at
    hub, due = int(deposit.account[0]), deposit.at
    for fault in sorted(h.faults, key=lambda it: it.began):
        if keeps_from_ledger(fault, hub) and fault.began < due:
            due = max(due, fault.undone + OUTAGE_S)
    deposits = (it for it in h.of["deposit"] if it.account == deposit.account and it.began > deposit.at)
    roots = [it for it in h.of["roots"] if it.began > deposit.at]
    proofs = [it.at for it in deposits if is_confirmed(it)]
    proofs += [it.at for it in roots if it.rooted[hub] >= roots[0].deposited[hub]]
    return min([due, *proofs])


def is_confirmed(deposit):
    return deposit.said.get("available") is not None


def keeps_from_ledger(fault, hub):
    """Whether it strikes the whole ledger, the whole hub, or the links between the ledger and the hub's leader."""
    if fault.nodes[0].startswith(f"hub{hub}"):
        cuts_leader = fault.fault == "cut_from_ledger" and not fault.struck_follower
        return len(fault.nodes) == 3 or cuts_leader or fault.fault == "freeze_unrooted"
    return is_ledger_away(fault)


@promise("H5", "a balance reflects every receipt that was returned before it was asked for")
def reads_are_fresh(h):
    spent = {
        account: Rising(rises((it.at, it.pair, it.statement.total) for it in payments))
        for account, payments in by(h.receipted, lambda it: it.account).items()
    }
    for it in h.of["balance"]:
        if it.account in spent:
            least = spent[it.account].by(it.began)
            yield (
                it.spent >= least
                or f"{it.account} showed {it.spent} spent, after receipts for {least}, {h.when(it.began, it.at)}"
            )
