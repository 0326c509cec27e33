"""A hub's archive, read as docs/protocol-disputes.md says, and the proofs that follow from its leaves."""

import functools
import hashlib
from dataclasses import dataclass
from pathlib import Path

from borsh import Bool, List, Sized, Struct, Type, take, u32
from protocol import ACCOUNTS, PAIRS, PROVIDERS, Hash, Node, Root, by_key, root_id

TURNS = 16


def read_number(stream):
    """Unsigned LEB128, in its shortest form."""
    groups = []
    while not groups or groups[-1] & 0x80:
        groups += take(stream, 1)
    if len(groups) > 1 and not groups[-1]:
        raise ValueError("a number is padded")
    return sum((group & 0x7F) << 7 * place for place, group in enumerate(groups))


def read_rows(stream):
    rows, account, end = {}, -1, len(stream.getvalue())
    while stream.tell() < end:
        account += 1 + read_number(stream)
        rows[account] = {"total": read_number(stream)}
    return rows


Summary = Struct(root=Root, accounts=ACCOUNTS.Leaves, providers=PROVIDERS.Leaves)
Index = Struct(root=Hash, complete=Bool, parts=List(Struct(hash=Hash, first=u32, last=u32)))
Part = List(Struct(provider=u32, rows=Sized(Type(None, read_rows)), crown=List(Struct(first=u32, top=Node))))


def decode(magic, kind, data):
    if not data.startswith(magic):
        raise ValueError(f"it does not start with {magic}")
    return kind.decode(data[len(magic) :])


@dataclass
class Leaves:
    """All that is under one root."""

    accounts: dict
    pairs: dict  # by provider, and then by account

    @functools.cached_property
    def providers(self):
        return {provider: {"pairs": PAIRS.root(leaves)} for provider, leaves in self.pairs.items()}

    def nodes(self):
        return {"accounts": ACCOUNTS.root(self.accounts), "providers": PROVIDERS.root(self.providers)}

    def account_proof(self, index):
        return ACCOUNTS.prove(self.accounts, index)

    def provider_proof(self, provider):
        return PROVIDERS.prove(self.providers, provider)

    def pair_proof(self, index, provider):
        return {"provider": self.provider_proof(provider), "pair": PAIRS.prove(self.pairs.get(provider, {}), index)}


@dataclass(eq=False)
class Archive:
    """It remembers what it has read, and so does not miss what the hub later removes."""

    folder: Path  # of one hub

    @functools.cache
    def summary(self, epoch):
        return decode(b"MLsumma2", Summary, (self.folder / "roots" / f"{epoch:010}").read_bytes())

    @functools.cache
    def runs(self, epoch):
        """An epoch's index, and its rows by provider."""
        index, runs = decode(b"MLindex2", Index, (self.folder / "pairs" / f"{epoch:010}").read_bytes()), {}
        for part in index["parts"]:
            data = (self.folder / "pairs" / f"{epoch:010}-{part['hash']}").read_bytes()
            if hashlib.sha256(data).hexdigest() != part["hash"]:
                raise ValueError(f"{part} has another hash")
            for run in decode(b"MLpairs3", Part, data):
                if run["provider"] in runs or not part["first"] <= run["provider"] <= part["last"]:
                    raise ValueError(f"{run} does not belong in {part}")
                if run["crown"]:
                    raise ValueError(f"{run} has a crown, though no provider here has 1,024 payers")
                runs[run["provider"]] = run["rows"]
        return index, runs

    def pairs(self, newest, provider):
        pairs = {}
        for epoch in range(newest, 0, -1):
            index, runs = self.runs(epoch)
            pairs = runs.get(provider, {}) | pairs
            if index["complete"] or provider % TURNS == epoch % TURNS:
                return pairs
        raise ValueError("the first epoch is not complete")

    @functools.cache
    def leaves(self, epoch):
        summary = self.summary(epoch)
        if self.runs(epoch)[0]["root"] != root_id(summary["root"]):
            raise ValueError("the index is of another root")
        pairs = {provider: self.pairs(epoch, provider) for provider in by_key(summary["providers"])}
        return Leaves(by_key(summary["accounts"]), pairs)

    def report(self, epoch):
        """For the record: the root that the summary names, and the ones that its leaves and the parts give."""
        try:
            summary = self.summary(epoch)
            listed = PROVIDERS.root(by_key(summary["providers"]))
            return {"root": summary["root"], "listed": listed, "rebuilt": self.leaves(epoch).nodes()}
        except (OSError, ValueError) as error:
            return {"error": str(error)}
