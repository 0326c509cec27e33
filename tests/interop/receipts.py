"""Keeps every receipt that an agent was shown, checked from docs/protocol.md alone."""

import base64
import json
import struct
from collections import Counter
from hashlib import sha256

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

STATEMENT = struct.Struct("<8sHIIQQI8s")
PROOF = struct.Struct("<HHI")


def decode(header):
    return json.loads(base64.b64decode(header)) if header else {}


def encode(body):
    return base64.b64encode(json.dumps(body).encode()).decode()


class Receipts:
    def __init__(self, ledger, hub_keys):
        self.ledger, self.hub_keys = ledger, hub_keys
        self.statements = set()

    def note(self, settlement):
        self.add(decode(settlement).get("extra", {}).get("receipt", ""))

    def add(self, digits):
        if receipt := bytes.fromhex(digits):
            ledger, hub, index, provider, previous, total, _, _ = STATEMENT.unpack_from(receipt)
            assert ledger.hex() == self.ledger
            Ed25519PublicKey.from_public_bytes(bytes.fromhex(self.hub_keys[hub])).verify(receipt[-64:], signed(receipt))
            self.statements.add((f"{hub}/{index}", provider, previous, total))

    def earnings(self):
        """By provider."""
        earned = Counter()
        for _, provider, previous, total in self.statements:
            earned[provider] += total - previous
        return earned

    def spent(self, account):
        return sum(total - previous for payer, _, previous, total in self.statements if payer == account.id)


def signed(receipt):
    """The message that the hub signed for the receipt's group."""
    size, place, _ = PROOF.unpack_from(receipt, STATEMENT.size)
    flanks = (receipt[at : at + 32] for at in range(STATEMENT.size + PROOF.size, len(receipt) - 64, 32))
    node, width = sha256(b"\x10" + receipt[: STATEMENT.size]).digest(), size
    while width > 1:
        if place % 2:
            node = sha256(b"\x11" + next(flanks) + node).digest()
        elif place + 1 < width:
            node = sha256(b"\x11" + node + next(flanks)).digest()
        place, width = place // 2, (width + 1) // 2
    return b"\x04MLr1" + struct.pack("<H", size) + node
