"""Vouchers and orders, and the key that signs them. docs/protocol.md and docs/x402.md specify the bytes."""

import os
import re
import secrets
import struct
import time
from collections.abc import Sequence
from copy import copy
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

_VOUCHER_TAG = b"\x04MLv1"
_ORDER_TAG = b"\x04MLo2"
_MOVE_TAG = b"\x04MLa1"


def unix_ms() -> int:
    return time.time_ns() // 1_000_000


def is_account(text: str) -> bool:
    match = re.fullmatch(r"([0-9]{1,5})/([0-9]{1,10})", text)
    return bool(match and int(match[1]) < 2**16 and int(match[2]) < 2**32)


def new_call_id(now_ms: int | None = None) -> str:
    """Six bytes of Unix milliseconds and ten random ones, in hex."""
    return f"{(unix_ms() if now_ms is None else now_ms) % 2**48:012x}{secrets.token_hex(10)}"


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
        self._set_account(account)
        self._key = Ed25519PrivateKey.from_private_bytes(seed)
        self._public_key = self._key.public_key()
        self._owner = self._public_key
        #: Where the key was read from, if from a file.
        self.file: str | None = None

    def _set_account(self, account: str) -> None:
        if not is_account(account):
            raise ValueError(f'an account looks like "0/17", as `meterline deposit` prints it, not {account!r}')
        hub, index = map(int, account.split("/"))
        self.account = f"{hub}/{index}"
        self._account_bytes = struct.pack("<HI", hub, index)

    def for_account(self, account: str) -> Self:
        """The same key, for another account."""
        other = copy(self)
        other._set_account(account)
        return other

    def owned_by(self, owner: str) -> Self:
        """The same, for an account whose owner has this public key."""
        if not re.fullmatch(r"[0-9a-fA-F]{64}", owner.strip()):
            raise ValueError("owner must be a public key: the 64 hex digits that `meterline keys show` prints")
        other = copy(self)
        other._owner = Ed25519PublicKey.from_public_bytes(bytes.fromhex(owner))
        return other

    def after_moves(self, ledger: bytes, moves: Sequence[tuple[str, int, str]]) -> Self:
        """The same key, for the last account to which the owner's signatures lead from this one."""
        signer = self
        for account, expires, signature in moves:
            if not time.time() < expires < 2**32:
                break
            try:
                moved = signer.for_account(account)
                message = _MOVE_TAG + ledger + signer._account_bytes + moved._account_bytes
                self._owner.verify(bytes.fromhex(signature), message + expires.to_bytes(4, "little"))
            except (InvalidSignature, ValueError):
                break
            signer = moved
        return signer

    @classmethod
    def from_file(cls, path: str | os.PathLike[str], account: str) -> Self:
        """Reads a key that `meterline keys new` wrote."""
        if os.name == "posix" and os.stat(path).st_mode & 0o077:
            raise PermissionError(f"key file {path}: others can read it: run chmod 600 on it")
        digits = Path(path).read_text("utf-8-sig", errors="replace").strip()
        if not re.fullmatch(r"[0-9a-fA-F]{64}", digits):
            raise ValueError(f"key file {path}: it must hold 64 hex digits")
        signer = cls(bytes.fromhex(digits), account)
        signer.file = os.path.abspath(path)
        return signer

    def sign(self, ledger: bytes, provider: int, total: int) -> Voucher:
        """Signs outside any budget. An agent should leave this to a `Wallet`."""
        signature = self._key.sign(_VOUCHER_TAG + self._fields(ledger, provider, total))
        return Voucher(self.account, provider, total, signature.hex())

    def order(
        self,
        ledger: bytes,
        provider: int,
        total: int,
        origin: str,
        limit: int,
        call: str | None = None,
        seq: int = 1,
        unanswered: Sequence[str] = (),
    ) -> dict[str, Any]:
        """Signs the `payload` of one payment, outside any budget: a voucher for `total`, and an order.

        The order lets the server at `origin` charge one call up to `limit`. By default that is a new call.
        """
        call = call or new_call_id()
        ids = bytes.fromhex("".join(unanswered))
        terms = bytes.fromhex(call) + struct.pack("<IQB", seq, limit, len(unanswered)) + ids + origin.encode()
        signature = self._key.sign(_ORDER_TAG + self._fields(ledger, provider, total) + terms)
        key = self._public_key.public_bytes_raw().hex()
        order = {"key": key, "origin": origin, "call": call, "seq": seq, "limit": str(limit)}
        order |= {"unanswered": list(unanswered), "signature": signature.hex()}
        return {"voucher": self.sign(ledger, provider, total).to_json(), "order": order}

    def signed(self, ledger: bytes, provider: int, total: int, signature: str) -> bool:
        """Whether this is our own signature on that total."""
        try:
            self._public_key.verify(bytes.fromhex(signature), _VOUCHER_TAG + self._fields(ledger, provider, total))
        except (InvalidSignature, ValueError):
            return False
        return True

    def _fields(self, ledger: bytes, provider: int, total: int) -> bytes:
        return ledger + self._account_bytes + struct.pack("<IQ", provider, total)
