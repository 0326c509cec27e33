"""docs/protocol.md in Python: its messages, signatures, receipts and trees."""

import functools
import hashlib
import itertools
from dataclasses import dataclass
from types import SimpleNamespace

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

import zip215
from borsh import Bool, Choice, List, Option, Result, String, Struct, Type, fixed, u8, u16, u32, u64

VERSION = 6
Hash, PublicKey, Signature, LedgerId, AttemptId = fixed(32), fixed(32), fixed(64), fixed(8), fixed(8)
AccountId = Struct(hub=u16, index=u32)

Voucher = Struct(account=AccountId, provider=u32, total=u64, signature=Signature)
Submission = Struct(voucher=Voucher, attempt=AttemptId, price=Option(u64), voids=u64, is_repeat=Bool)
Statement = Struct(
    ledger=LedgerId, account=AccountId, provider=u32, previous=u64, total=u64, epoch=u32, attempt=AttemptId
)
GroupProof = Struct(size=u16, first=u16, flanks=List(Hash), signature=Signature)
Receipt = Struct(statement=Statement, proof=GroupProof)

Node = Struct(hash=Hash, sum=u64)
Root = Struct(ledger=LedgerId, hub=u16, epoch=u32, previous=Hash, seen=u64, accounts=Node, providers=Node)


def H(tag, *parts):
    return hashlib.sha256(bytes([tag]) + b"".join(parts)).digest()


def root_id(root):
    return H(18, Root.encode(root)).hex()


# Signatures


class Key:
    def __init__(self, seed):
        self.secret = Ed25519PrivateKey.from_private_bytes(seed)
        self.public = self.secret.public_key().public_bytes_raw().hex()

    def sign(self, message):
        return self.secret.sign(message).hex()

    @functools.cached_property
    def signer(self):
        return zip215.Signer(self.secret.private_bytes_raw())

    def nearly_sign(self, message):
        return [signature.hex() for signature in self.signer.nearly_valid(message)]


class OddKey(Key):
    """A key that makes each of the 22 kinds of valid signature in turn."""

    def __init__(self, seed):
        super().__init__(seed)
        self.kinds = itertools.cycle(range(zip215.KINDS))

    def sign(self, message):
        return self.signer.valid(message, next(self.kinds)).hex()


@functools.cache
def signed_by(public, message, signature):
    """By ZIP-215. The library goes first because it is faster, and it accepts nothing that ZIP-215 refuses."""
    public, signature = bytes.fromhex(public), bytes.fromhex(signature)
    try:
        Ed25519PublicKey.from_public_bytes(public).verify(signature, message)
    except InvalidSignature:
        return zip215.verify(public, message, signature)
    return True


# Vouchers and receipts


def voucher_message(ledger, voucher):
    terms = AccountId.encode(voucher["account"]) + u32.encode(voucher["provider"]) + u64.encode(voucher["total"])
    return b"\x04MLv1" + LedgerId.encode(ledger) + terms


def sign_voucher(key, ledger, account, provider, total):
    voucher = {"account": account, "provider": provider, "total": total}
    return {**voucher, "signature": key.sign(voucher_message(ledger, voucher))}


def delegation_message(ledger, provider, to):
    return b"\x04MLd1" + LedgerId.encode(ledger) + u32.encode(provider) + PublicKey.encode(to)


def delegate(key, ledger, provider, to):
    return {"provider": provider, "signature": key.sign(delegation_message(ledger, provider, to))}


def statement_of(ledger, voucher, answer):
    """The statement that a `Receipted` answer stands for."""
    from_voucher = {name: voucher[name] for name in ("account", "provider", "total")}
    from_answer = {name: answer[name] for name in ("previous", "epoch", "attempt")}
    return {"ledger": ledger, **from_voucher, **from_answer}


def flanked(level, start, width, flanks):
    if start % 2 == 1:
        level, start = [next(flanks, b"")] + level, start - 1
    if len(level) % 2 == 1 and start + len(level) < width:
        level = level + [next(flanks, b"")]
    return level, start


def level_above(level):
    return [H(17, *level[i : i + 2]) if i + 1 < len(level) else level[i] for i in range(0, len(level), 2)]


def run_is_signed(hub_key, run, proof):
    """Whether `proof` shows that the hub signed this run of statements."""
    start, width = proof["first"], proof["size"]
    if not run or not start + len(run) <= width <= 1024:
        return False
    level = [H(16, Statement.encode(statement)) for statement in run]
    flanks = map(bytes.fromhex, proof["flanks"])
    while width > 1:
        level, start = flanked(level, start, width, flanks)
        level, start, width = level_above(level), start // 2, (width + 1) // 2
    message = b"\x04MLr1" + u16.encode(proof["size"]) + level[0]
    return next(flanks, None) is None and signed_by(hub_key, message, proof["signature"])


def receipt_from(run, proof, place):
    """One statement of a signed run, with a proof of its own."""
    start, width, at = proof["first"], proof["size"], proof["first"] + place
    level = [H(16, Statement.encode(statement)) for statement in run]
    given, flanks = map(bytes.fromhex, proof["flanks"]), []
    while width > 1:
        level, start = flanked(level, start, width, given)
        if at ^ 1 < width:
            flanks.append(level[(at ^ 1) - start].hex())
        level, start, width, at = level_above(level), start // 2, (width + 1) // 2, at // 2
    return {"statement": run[place], "proof": {**proof, "first": proof["first"] + place, "flanks": flanks}}


def sign_receipt(key, statement):
    """As a group of one."""
    signature = key.sign(b"\x04MLr1" + u16.encode(1) + H(16, Statement.encode(statement)))
    return {"statement": statement, "proof": {"size": 1, "first": 0, "flanks": [], "signature": signature}}


# Trees

EMPTY = {"hash": H(0).hex(), "sum": 0}
Step = Struct(bit=u8, sibling=Node)


def bit_of(key, bit):
    return key >> (31 - bit) & 1


def join(bit, left, right):
    hashed = H(1, u8.encode(bit), Node.encode(left), Node.encode(right))
    return {"hash": hashed.hex(), "sum": left["sum"] + right["sum"]}


def split(leaves):
    """The first bit in which these keys differ, and the leaves on each side of it."""
    bit = 32 - (min(leaves) ^ max(leaves)).bit_length()
    return bit, [{key: leaf for key, leaf in leaves.items() if bit_of(key, bit) == side} for side in (0, 1)]


def climb(node, key, steps):
    bits = [step["bit"] for step in steps]
    if bits != sorted(set(bits)) or any(bit >= 32 for bit in bits):
        raise ValueError("the proof's bits do not rise")
    for step in reversed(steps):
        node = join(step["bit"], *((step["sibling"], node) if bit_of(key, step["bit"]) else (node, step["sibling"])))
    return node


class Tree:
    """One of the three kinds of Merkle-sum tree. A proof in an empty tree is None."""

    def __init__(self, tag, leaf_type, sum_of, zero):
        self.tag, self.Leaf, self.sum_of, self.zero = tag, leaf_type, sum_of, zero
        self.Proof = Type(self.encode_proof, self.read_proof)
        self.Leaves = List(Struct(key=u32, leaf=leaf_type))

    def leaf_node(self, key, leaf):
        total = self.sum_of(leaf)
        return {"hash": H(self.tag, u32.encode(key), self.Leaf.encode(leaf), u64.encode(total)).hex(), "sum": total}

    def root(self, leaves):
        """The node over a dict of leaves."""
        if len(leaves) < 2:
            return self.leaf_node(*next(iter(leaves.items()))) if leaves else EMPTY
        bit, sides = split(leaves)
        return join(bit, *map(self.root, sides))

    def open(self, root, key, proof):
        """The leaf that `proof` shows at `key`, or None if it shows absence. A bad proof raises ValueError."""
        node = climb(self.leaf_node(proof["key"], proof["leaf"]), key, proof["steps"]) if proof else EMPTY
        if node != root:
            raise ValueError("the proof leads to another root")
        return proof["leaf"] if proof and proof["key"] == key else None

    def encode_proof(self, proof):
        if proof is None:
            return b"\0"
        steps = u8.encode(len(proof["steps"]) + 1) + b"".join(map(Step.encode, proof["steps"]))
        return steps + u32.encode(proof["key"]) + self.Leaf.encode(proof["leaf"])

    def read_proof(self, stream):
        if (count := u8.read(stream)) == 0:
            return None
        steps = [Step.read(stream) for _ in range(count - 1)]
        return {"steps": steps, "key": u32.read(stream), "leaf": self.Leaf.read(stream)}


AccountLeaf, NOTHING = Struct(deposited=u64, spent=u64, released=u64), dict(deposited=0, spent=0, released=0)
ACCOUNTS = Tree(2, AccountLeaf, lambda leaf: leaf["deposited"] - leaf["spent"], zero=NOTHING)
PROVIDERS = Tree(3, Struct(pairs=Node), lambda leaf: leaf["pairs"]["sum"], zero={"pairs": EMPTY})
PAIRS = Tree(4, Struct(total=u64), lambda leaf: leaf["total"], zero={"total": 0})
PairProof = Struct(provider=PROVIDERS.Proof, pair=PAIRS.Proof)


def open_pair(root, index, provider, proof):
    """The total that a `PairProof` shows in `root`."""
    earnings = PROVIDERS.open(root["providers"], provider, proof["provider"])
    leaf = PAIRS.open(earnings["pairs"] if earnings else EMPTY, index, proof["pair"])
    return leaf["total"] if leaf else 0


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


# Talking to a hub

Party = Choice(Anyone={}, Provider={"provider": u32}, Payer={"index": u32}, Operator={}, Relay={})
Query = Choice(Status={}, Balance={"index": u32}, Pair={"index": u32, "provider": u32}, Traffic={}, Drain={})
Request = Choice(
    Hello={"version": u16, "ledger": LedgerId, "hub": u16, "party": Party},
    Submit={"submissions": List(Submission)},
    Ask={"id": u32, "query": Query},
    Delegate={"delegations": List(Struct(provider=u32, signature=Signature))},
    Ping={},
    Resume={},
)

Goodbye = Choice(
    Elsewhere={},
    Version={"speaks": u16},
    WrongHub={"ledger": LedgerId, "hub": u16},
    UnknownParty={},
    WrongKey={},
    Malformed={"why": String},
    Crowded={},
    NotYours={"provider": u32},
)
Refusal = Choice(
    WrongHub={"this": u16},
    UnknownAccount={},
    BadSignature={},
    Frozen={},
    UnknownProvider={},
    Superseded={"total": u64},
    Retired={"successor": Option(u16)},
    Early={"total": u64},
    Underpaid={"total": u64},
    OverLimit={"available": u64},
    HubFull={},
    AllowanceUsed={"allowance": u32},
)
Answer = Choice(Receipted={"previous": u64, "epoch": u32, "attempt": AttemptId}, Refused={"refusal": Refusal}, Again={})
Retirement = Choice(Open={}, Closed={}, Draining={}, Drained={})
Validator = Struct(
    key=PublicKey, address=String, state=Choice(Unreachable={}, Behind={}, Refusing={}, Ready={}), holds=u32,
    problem=String,
)  # fmt: skip
Status = Struct(
    replica=u8, leader=Option(u8), serving=Bool, waiting_for=List(u8),
    epoch=u32, computed=u32, posted=u32, sealed_at_ms=u64, computed_at_ms=u64,
    next_block=u64, frozen=Bool, foreign_root=Option(u32), retirement=Retirement,
    accounts=u32, pairs=u64, pair_limit=u64, fee_balance=Option(u64), root_fee=u64,
    quorum=u8, validators=List(Validator), receipts=u64, verifier=String,
)  # fmt: skip
Finding = Choice(
    Status={"status": Status},
    Balance={"leaf": ACCOUNTS.Leaf},
    Pair={"newest": Option(Struct(voucher=Voucher, receipt=Receipt))},
)
Denied = Choice(Again={}, NotYours={}, UnknownAccount={}, NotClosed={}, Frozen={})
Reply = Choice(
    Welcome={},
    Goodbye={"why": Goodbye},
    Answers={"first": u32, "resent": Bool, "answers": List(Answer), "proof": Option(GroupProof)},
    Found={"id": u32, "result": Result(Finding, Denied)},
    SlowDown={},
    HoldBack={"index": u32, "ms": u16},
    Pong={},
    CutOff={},
    Voids={"count": u64},
)

# Talking to a relay

RELAY = SimpleNamespace(
    Request=Struct(channel=u32, message=Option(Request)), Reply=Struct(channel=u32, message=Option(Reply))
)
