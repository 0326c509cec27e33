"""A hub's archive, read as docs/protocol-disputes.md says, and the proofs that follow from its leaves."""

import functools
import hashlib
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from borsh import List, Struct, u32, u64
from protocol import ACCOUNTS, PAIRS, PROVIDERS, Hash, Root, by_key

Summary = Struct(
    root=Root,
    accounts=ACCOUNTS.Leaves,
    providers=PROVIDERS.Leaves,
    since=u32,
    parts=List(Struct(hash=Hash, first=u32, last=u32)),
)
Part = List(Struct(provider=u32, account=u32, total=u64))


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


@dataclass(frozen=True)
class Archive:
    folder: Path  # of one hub

    @functools.cache
    def summary(self, epoch):
        return decode(b"MLsumma1", Summary, (self.folder / "roots" / f"{epoch:010}").read_bytes())

    @functools.cache
    def part(self, name):
        data = (self.folder / "pairs" / name).read_bytes()
        if hashlib.sha256(data).hexdigest() != name:
            raise ValueError(f"part {name} has another hash")
        return decode(b"MLpairs1", Part, data)

    @functools.cache
    def leaves(self, epoch):
        summary = self.summary(epoch)
        pairs = defaultdict(dict)
        for provider, leaves in self.leaves(summary["since"]).pairs.items() if summary["since"] else ():
            pairs[provider].update(leaves)
        for part in summary["parts"]:
            for row in self.part(part["hash"]):
                if not part["first"] <= row["provider"] <= part["last"]:
                    raise ValueError(f"{row} is outside {part}")
                pairs[row["provider"]][row["account"]] = {"total": row["total"]}
        return Leaves(by_key(summary["accounts"]), dict(pairs))

    def report(self, epoch):
        """For the record: the root that the summary names, and the ones that its leaves and the parts give."""
        try:
            summary = self.summary(epoch)
            listed = PROVIDERS.root(by_key(summary["providers"]))
            return {"root": summary["root"], "listed": listed, "rebuilt": self.leaves(epoch).nodes()}
        except (OSError, ValueError) as error:
            return {"error": str(error)}
