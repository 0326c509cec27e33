"""docs/protocol-validator.md in Python: the proof listener, and the part of the peer listener that certifies a root."""

from types import SimpleNamespace

from borsh import Bool, Choice, List, Option, Result, Sized, String, Struct, Type, u16, u32, u64
from protocol import ACCOUNTS, PAIRS, PROVIDERS, Hash, LedgerId, Root, Signature

VERSION = 6

Status = Struct(hub=u16, read=u64, newest=u32, held=u32, signed=Option(Hash), faulty=Bool, frozen=Bool)
Query = Choice(
    Status={},
    Accounts={"keys": List(u32)},
    Providers={"keys": List(u32)},
    Pairs={"provider": u32, "keys": List(u32)},
)
Finding = Choice(
    Status={"status": Status},
    Accounts={"root": Root, "proofs": List(ACCOUNTS.Proof)},
    Providers={"root": Root, "proofs": List(PROVIDERS.Proof)},
    Pairs={"root": Root, "provider": PROVIDERS.Proof, "proofs": List(PAIRS.Proof)},
)
Denied = Choice(
    Version={"speaks": u16}, WrongLedger={"ledger": LedgerId}, UnknownHub={}, Behind={"held": u32}, WrongKey={},
    TooManyKeys={},
)  # fmt: skip
PROOFS = SimpleNamespace(
    Request=Struct(version=u16, ledger=LedgerId, hub=u16, at_least=u32, query=Query),
    Reply=Result(Finding, Denied),
)


def varint(value):
    """Unsigned LEB128."""
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + varint(value >> 7)


def pack_changes(changes):
    """Packs a list of pairs, each with its `total` and a `voucher`, in order of account and provider."""
    data, before = b"", None
    for change in changes:
        voucher = change["voucher"]
        account, provider = voucher["account"]["index"], voucher["provider"]
        if not before:
            place = account, provider
        elif account > before[0]:
            place = account - before[0], provider
        else:
            place = 0, provider - before[1] - 1
        numbers = *place, change["total"], voucher["total"] - change["total"]
        data += b"".join(map(varint, numbers)) + Signature.encode(voucher["signature"])
        before = account, provider
    return data


FalseRoot = Choice(
    WrongHub={}, WrongPrevious={}, SeenFell={"previous": u64}, Malformed={}, UnknownAccount={"account": u32},
    UnknownProvider={"provider": u32}, PairFell={"account": u32, "provider": u32},
    BadVoucher={"account": u32, "provider": u32}, TooManyPairs={"limit": u64},
    WrongDeposited={"account": u32, "expected": u64}, WrongSpent={"account": u32, "expected": u64},
    Overdrawn={"account": u32}, WrongReleased={"account": u32, "least": u64, "most": u64},
    WrongSum={"expected": u64}, WrongTrees={},
)  # fmt: skip
Refusal = Choice(
    Version={"speaks": u16}, WrongLedger={"ledger": LedgerId}, UnknownHub={}, WrongKey={}, Malformed={"why": String},
    Store={"why": String}, LedgerBehind={"read": u64}, Refilling={"held": u32}, Frozen={}, Stale={"newest": u32},
    SignedAnother={"signed": Hash}, WrongLeaves={}, FalseRoot={"flaw": FalseRoot},
)  # fmt: skip
PEERS = SimpleNamespace(
    Request=Choice(
        Hello={"version": u16, "ledger": LedgerId, "hub": u16},
        Status={},
        Offer={"root": Root},
        Accounts={"leaves": ACCOUNTS.Leaves},
        Pairs={"changes": Sized(Type(pack_changes, None))},
        OfferEnd={},
    ),
    Reply=Choice(
        Status={"status": Status},
        Refused={"refusal": Refusal},
        Working={"stage": Choice(Waiting={}, Receiving={}, Checking={})},
        SendChanges={},
        Signed={"signature": Signature},
    ),
)
