"""The rules of docs/protocol-ledger.md for the end of a hub: freezes, fraud proofs, presenting and refunds."""

from collections import Counter

from books import Books, Failed, account_of, bad_row, proven, require
from borsh import a
from protocol import ACCOUNTS, PAIRS, PROVIDERS, run_is_signed, signed_by, voucher_message


def pair_total(root, index, provider, proof):
    earnings = proven(PROVIDERS, root["providers"], provider, proof["provider"])
    return proven(PAIRS, earnings["pairs"], index, proof["pair"])["total"]


class ExitBooks(Books):
    def __init__(self, genesis):
        super().__init__(genesis)
        self.presented = Counter()  # the highest total, by (hub, index, provider)
        self.charged = Counter()  # by (hub, index)
        self.recovered = Counter()  # by (provider, hub)

    def freeze(self, number, cause):
        hub, closes = self.hubs[number], self.height + self.terms["presentation"]
        hub.freeze = dict(height=self.height, cause=a(cause), root=hub.newest, closes=closes)
        return a("Frozen", hub=number, cause=a(cause))

    def Freeze(self, sender, hub):
        own = self.live(hub)
        if sender == own.owner:
            return self.freeze(hub, "Owner")
        start = max(own.admitted, own.newest["seen"] if own.newest else 0) + self.terms["silence"] + 1
        require(self.height >= start, "NotSilent", start=start)
        return self.freeze(hub, "Silence")

    def ProveFraud(self, sender, hub_key, receipt, epoch, proof):
        statement = self.statement(hub_key, receipt)
        hub, index = account_of(statement["account"])
        if hub_key != self.live(hub).key:
            raise bad_row("BadReceipt")
        leaf = pair_total(self.root(hub, epoch), index, statement["provider"], proof)
        require(statement["epoch"] <= epoch and statement["total"] > leaf, "NoFraud")
        return self.freeze(hub, "Fraud")

    def statement(self, hub_key, receipt):
        statement = receipt["statement"]
        if statement["ledger"] != self.ledger or not run_is_signed(hub_key, [statement], receipt["proof"]):
            raise bad_row("BadReceipt")
        return statement

    def frozen_root(self, hub, window_closed):
        require(freeze := self.hubs[hub].freeze, "NotFrozen")
        failure = "WindowOpen" if window_closed else "WindowClosed"
        require((self.height > freeze["closes"]) == window_closed, failure, closes=freeze["closes"])
        return freeze["root"]

    def in_root(self, root, account):
        return root and self.accounts[account]["opened"] <= root["seen"]

    def remainder(self, root, account, proof):
        leaf = proven(ACCOUNTS, root["accounts"], account[1], proof) if self.in_root(root, account) else ACCOUNTS.zero
        info = self.accounts[account]
        return max(0, info["deposited"] - leaf["spent"] - info["withdrawn"] - self.charged[account])

    def Present(self, sender, hub, hub_key, provider, proof, rows):
        root = self.frozen_root(hub, window_closed=False)
        require(provider < len(self.providers), "UnknownProvider")
        if hub_key != self.hubs[hub].key:
            raise bad_row("BadReceipt")
        paid, short, bad_rows = 0, 0, []
        for place, row in enumerate(rows):
            try:
                due, covered = self.charge(hub, provider, root, proof, row)
                paid += covered
                short += due - covered
            except Failed as failed:
                bad_rows.append({"place": place, "why": failed.failure["row"]})
        self.recovered[provider, hub] += self.pay_out(hub, self.payees[provider], paid)
        return a("Presented", provider=provider, paid=paid, short=short, bad_rows=bad_rows)

    def charge(self, hub, provider, root, proof, row):
        """What one row is due, and how much of that its account covers."""
        statement = self.statement(self.hubs[hub].key, row["receipt"])
        account = account_of(statement["account"])
        if (account[0], statement["provider"]) != (hub, provider):
            raise bad_row("BadReceipt")
        signer = self.accounts[account]["signer"]
        if row["signer"] != signer or not signed_by(signer, voucher_message(self.ledger, statement), row["voucher"]):
            raise bad_row("BadVoucher")
        proofs = {"provider": proof, "pair": row["pair"]}
        sealed = pair_total(root, account[1], provider, proofs) if self.in_root(root, account) else 0
        remainder = self.remainder(root, account, row["account"])
        due = max(0, statement["total"] - max(sealed, self.presented[*account, provider]))
        self.presented[*account, provider] = max(self.presented[*account, provider], statement["total"])
        self.charged[account] += min(due, remainder)
        return due, min(due, remainder)

    def Refund(self, sender, account, proof):
        due = self.remainder(self.frozen_root(account["hub"], window_closed=True), account_of(account), proof)
        info = self.accounts[account_of(account)]
        info["withdrawn"] += due
        return a("Refunded", account=account, paid=self.pay_out(account["hub"], info["owner"], due))
