"""The rules of docs/protocol-ledger.md for a live hub, as far as the load tries them.

Each action is a method that returns its effect or raises its failure.
"""

from collections import Counter
from dataclasses import dataclass, field

from borsh import a
from protocol import ACCOUNTS, PROVIDERS, root_id, signed_by
from protocol_ledger import ROOTS_KEPT, consent_message, ledger_id, replacement_message, root_message

NEUTRAL_POINT = "01" + "00" * 31  # the one weak key that the load tries


class Failed(Exception):
    def __init__(self, failure, **fields):
        self.failure = a(failure, **fields)


def require(condition, failure, **fields):
    if not condition:
        raise Failed(failure, **fields)


def bad_row(why):
    return Failed("Row", row=a(why))


def account_of(account):
    return account["hub"], account["index"]


@dataclass
class Hub:
    key: str
    owner: str
    addresses: list
    relays: list
    validators: list  # as admitted
    quorum: int
    max_pairs: int
    admitted: int
    pool: int = 0
    roots: tuple = ()  # each with the block that posted it
    replacement: dict = field(default_factory=dict)  # the load announces at most one
    closed: dict | None = None
    freeze: dict | None = None

    @property
    def newest(self):
        return self.roots[-1][0] if self.roots else None

    def require_quorum(self, attestations):
        signed = sum(each["key"] in self.validators for each in attestations)
        require(signed >= self.quorum, "NoQuorum", signed=signed, quorum=self.quorum)


class Books:
    def __init__(self, genesis):
        self.ledger, self.admin, self.terms = ledger_id(genesis), genesis["admin"], genesis["terms"]
        self.height = 0
        self.balances = Counter({each["key"]: each["amount"] for each in genesis["balances"]})
        self.hubs = [Hub(**hub["admission"], admitted=0) for hub in genesis["hubs"]]
        self.providers, self.payees = [], []  # the hot and the cold key of each
        self.accounts = {}  # by (hub, index)
        self.paid = Counter()  # by (provider, hub)

    def execute(self, body):
        action = dict(body["action"])
        try:
            return a("Ok", value=getattr(self, action.pop("is"))(sender=body["sender"], **action))
        except Failed as failed:
            return a("Err", error=failed.failure)

    # Parties and deposits

    def Transfer(self, sender, to, amount):
        self.debit(sender, amount)
        self.balances[to] += amount
        return a("Transferred", to=to, amount=amount)

    def RegisterProvider(self, sender, payee):
        self.debit(sender, self.terms["registration_fee"])
        self.providers.append(sender)
        self.payees.append(payee)
        return a("ProviderRegistered", provider=len(self.providers) - 1)

    def ReplaceProviderKey(self, sender, provider, new_key):
        require(is_signed(new_key, consent_message(self.ledger, provider)), "NoConsent")
        require(sender == self.payees[provider], "NotPayee")
        self.debit(sender, self.terms["registration_fee"])
        self.providers[provider] = new_key["key"]
        return a("ProviderKeyReplaced", provider=provider)

    def OpenAccount(self, sender, hub, signer, deposit):
        require(signer != NEUTRAL_POINT, "WeakKey")
        own, pairs = self.open(hub), self.terms["opening_pairs"]
        price = pairs * self.terms["pair_price"]
        self.debit(sender, deposit + self.terms["registration_fee"] + price)
        self.balances[own.owner] += price
        own.pool += deposit
        account = {"hub": hub, "index": sum(at == hub for at, _ in self.accounts)}
        self.accounts[account_of(account)] = dict(
            id=account, owner=sender, signer=signer, opened=self.height, deposited=deposit, withdrawn=0, pairs=pairs
        ) | dict(requests=0, moved=0)
        return a("AccountOpened", account=account, deposit=deposit)

    def Deposit(self, sender, account, amount):
        hub = self.open(account["hub"])
        self.debit(sender, amount)
        hub.pool += amount
        self.accounts[account_of(account)]["deposited"] += amount
        return a("Deposited", account=account, amount=amount)

    def BuyPairs(self, sender, account, pairs):
        hub, info = self.live(account["hub"]), self.accounts[account_of(account)]
        require(sender == info["owner"], "NotOwner")
        self.debit(sender, price := pairs * self.terms["pair_price"])
        self.balances[hub.owner] += price
        info["pairs"] += pairs
        return a("PairsBought", account=account, pairs=pairs)

    def RequestWithdrawal(self, sender, account, amount):
        self.live(account["hub"])
        info = self.accounts[account_of(account)]
        require(sender == info["owner"], "NotOwner")
        info["requests"] += 1
        return a("WithdrawalRequested", account=account, amount=amount, request=info["requests"])

    # Hubs and validators

    def AdmitHub(self, sender, admission):
        require(2 * admission["quorum"] > len(admission["validators"]), "BadQuorum")
        require(sender == self.admin, "NotAdmin")
        self.hubs.append(Hub(**admission, admitted=self.height))
        return a("HubAdmitted", hub=len(self.hubs) - 1)

    def SetHubRelays(self, sender, hub, relays):
        own = self.owned(hub, sender)
        require(all(relay["key"] not in (own.key, own.owner, *own.validators) for relay in relays), "RepeatedKey")
        own.relays = relays
        return a("HubRelaysSet", hub=hub)

    def SetHubAddresses(self, sender, hub, addresses):
        self.owned(hub, sender).addresses = addresses
        return a("HubAddressesSet", hub=hub)

    def ReplaceValidator(self, sender, replacement, validators):
        require_attested(validators, replacement_message(self.ledger, replacement))
        hub = self.owned(replacement["hub"], sender)
        require(not hub.replacement, "ReplacementPending", due=hub.replacement.get("due"))
        require(replacement["earlier"] == 0, "StaleReplacement", earlier=0)
        require(self.height <= replacement["expires"], "ApprovalExpired")
        hub.require_quorum(validators)
        hub.replacement = {**replacement, "due": self.height + 2 * self.terms["silence"] + 1}
        return a("ReplacementAnnounced", hub=replacement["hub"], due=hub.replacement["due"])

    def CloseHub(self, sender, hub, successor):
        own = self.owned(hub, sender)
        require(successor != hub, "BadSuccessor")
        own.closed = {"successor": successor}
        return a("HubClosed", hub=hub, successor=successor)

    # Roots and payouts

    def PostRoot(self, sender, root, hub, validators):
        require(is_signed(hub, root_message(root)), "NotHub")
        require_attested(validators, root_message(root))
        own = self.live(root["hub"])
        require(hub["key"] == own.key, "NotHub")
        own.require_quorum(validators)
        return self.PostCertifiedRoot(sender, root)

    def PostCertifiedRoot(self, sender, root):
        """The rest of `PostRoot`. A real hub's post starts here, because a block does not show its certificate."""
        hub = self.live(root["hub"])
        if not any(root == posted for posted, _ in hub.roots):
            require(root["epoch"] == len(hub.roots) + 1, "WrongEpoch", expected=len(hub.roots) + 1)
            require(root["previous"] == (root_id(hub.newest) if hub.roots else "00" * 32), "WrongPrevious")
            hub.roots += ((root, self.height),)
        return a("RootPosted", hub=root["hub"], epoch=root["epoch"])

    def Claim(self, sender, provider, rows):
        paid, bad_rows = 0, []
        for place, row in enumerate(rows):
            try:
                leaf = present(PROVIDERS, self.root(row["hub"], row["epoch"])["providers"], provider, row["proof"])
            except Failed as failed:
                bad_rows.append({"place": place, "why": failed.failure["row"]})
                continue
            due = max(0, leaf["pairs"]["sum"] - self.paid[provider, row["hub"]])
            self.paid[provider, row["hub"]] += due
            paid += self.pay_out(row["hub"], self.payees[provider], due)
        return a("Claimed", provider=provider, paid=paid, bad_rows=bad_rows)

    def Withdraw(self, sender, account, epoch, proof):
        self.live(account["hub"])
        leaf = present(ACCOUNTS, self.root(account["hub"], epoch)["accounts"], account["index"], proof)
        info = self.accounts[account_of(account)]
        due = max(0, min(leaf["released"], info["deposited"]) - info["withdrawn"])
        info["withdrawn"] += due
        return a("Withdrawn", account=account, paid=self.pay_out(account["hub"], info["owner"], due))

    def live(self, hub):
        require(not self.hubs[hub].freeze, "Frozen")
        return self.hubs[hub]

    def open(self, hub):
        if closed := self.live(hub).closed:
            raise Failed("Closed", **closed)
        return self.hubs[hub]

    def owned(self, hub, sender):
        require(sender == self.live(hub).owner, "NotOwner")
        return self.hubs[hub]

    def root(self, hub, epoch):
        roots = self.hubs[hub].roots
        if not max(0, len(roots) - ROOTS_KEPT) < epoch <= len(roots):
            raise bad_row("UnknownRoot")
        return roots[epoch - 1][0]

    def debit(self, key, amount):
        require(amount <= self.balances[key], "InsufficientFunds", balance=self.balances[key], needed=amount)
        self.balances[key] -= amount

    def pay_out(self, hub, key, amount):
        self.hubs[hub].pool -= amount
        self.balances[key] += amount
        return amount


def is_signed(attestation, message):
    return signed_by(attestation["key"], message, attestation["signature"])


def require_attested(attestations, message):
    for place, each in enumerate(attestations):
        require(all(each["key"] != other["key"] for other in attestations[:place]), "RepeatedSigner", key=each["key"])
        require(is_signed(each, message), "BadAttestation", key=each["key"])


def proven(tree, node, key, proof):
    """The leaf, which is all zeros if it is absent."""
    try:
        return tree.open(node, key, proof) or tree.zero
    except ValueError:
        raise bad_row("BadProof") from None


def present(tree, node, key, proof):
    leaf = proven(tree, node, key, proof)
    if leaf is tree.zero:
        raise bad_row("BadProof")
    return leaf
