"""Lets a second copy of a paid answer take over where the first broke off. It does no I/O."""

from hashlib import sha256

#: A gateway keeps an answer of up to this size for a retry. A compressed one is larger once it is decoded.
MAX_KEPT_BYTES = 16 << 20


class AnswerProgress:
    """What has been passed on of an answer. A copy that starts with other bytes adds nothing."""

    def __init__(self) -> None:
        self._passed = 0
        self._hash = sha256()
        self._to_skip = 0
        self._skipped = sha256()
        #: Whether the present copy is known to be another answer.
        self.differs = False

    @property
    def is_level(self) -> bool:
        """Whether the present copy has repeated all that was passed on before it."""
        return not (self._to_skip or self.differs)

    def restart(self) -> bool:
        """Prepares for another copy, and returns whether one is worth asking for."""
        self._to_skip, self._skipped = self._passed, sha256()
        return not self.differs

    def new_part(self, chunk: bytes) -> bytes:
        if self._to_skip:
            old, chunk = chunk[: self._to_skip], chunk[self._to_skip :]
            self._skipped.update(old)
            self._to_skip -= len(old)
            self.differs = not self._to_skip and self._skipped.digest() != self._hash.digest()
        if self.differs:
            return b""
        self._passed += len(chunk)
        self._hash.update(chunk)
        return chunk
