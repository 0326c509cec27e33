"""Vouchers and bindings, and the key that signs them. docs/protocol.md and docs/x402.md specify the bytes."""

import os
import re
import struct
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

_VOUCHER_TAG = b"\x04MLv1"
_BINDING_TAG = b"\x04MLo1"


@dataclass(frozen=True)
class Voucher:
    """A signed statement of all that `account` has ever paid `provider`."""

    account: str
    provider: int
    total: int
    signature: str

    def to_json(self) -> dict[str, str]:
        return {name: str(value) for name, value in vars(self).items()}


class Signer:
    """An account, such as "0/17", and the key that signs its vouchers."""

    def __init__(self, seed: bytes, account: str) -> None:
        match = re.fullmatch(r"([0-9]{1,5})/([0-9]{1,10})", account)
        if not match or int(match[1]) >= 2**16 or int(match[2]) >= 2**32:
            raise ValueError(f'an account looks like "0/17", as `meterline deposit` prints it, not {account!r}')
        self.account = account
        self._account_bytes = struct.pack("<HI", int(match[1]), int(match[2]))
        self._key = Ed25519PrivateKey.from_private_bytes(seed)
        self._public_key = self._key.public_key()

    @classmethod
    def from_file(cls, path: str | os.PathLike[str], account: str) -> Self:
        """Reads a key that `meterline keys new` wrote."""
        if os.name == "posix" and os.stat(path).st_mode & 0o077:
            raise PermissionError(f"key file {path}: others can read it: run chmod 600 on it")
        digits = Path(path).read_bytes().strip()
        if not re.fullmatch(rb"[0-9a-fA-F]{64}", digits):
            raise ValueError(f"key file {path}: it must hold 64 hex digits")
        return cls(bytes.fromhex(digits.decode()), account)

    def sign(self, ledger: bytes, provider: int, total: int) -> Voucher:
        """Signs outside any budget. An agent should leave this to a `Wallet`."""
        signature = self._key.sign(_VOUCHER_TAG + self._fields(ledger, provider, total))
        return Voucher(self.account, provider, total, signature.hex())

    def bind(
        self, ledger: bytes, provider: int, total: int, origin: str, challenge: str | None = None
    ) -> dict[str, str]:
        """Signs that the voucher for this total is meant for `origin`, so that no other site can use it."""
        bound_to = origin if challenge is None else f"{origin} {challenge}"
        signature = self._key.sign(_BINDING_TAG + self._fields(ledger, provider, total) + bound_to.encode())
        return {"origin": origin, "key": self._public_key.public_bytes_raw().hex(), "signature": signature.hex()}

    def signed(self, ledger: bytes, provider: int, total: int, signature: str) -> bool:
        """Whether this is our own signature on that total."""
        try:
            self._public_key.verify(bytes.fromhex(signature), _VOUCHER_TAG + self._fields(ledger, provider, total))
        except (InvalidSignature, ValueError):
            return False
        return True

    def _fields(self, ledger: bytes, provider: int, total: int) -> bytes:
        return ledger + self._account_bytes + struct.pack("<IQ", provider, total)
