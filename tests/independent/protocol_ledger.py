"""docs/protocol-ledger.md in Python: genesis, transactions and the ledger's messages."""

import hashlib

from borsh import Bool, Choice, List, Option, Result, Sized, String, Struct, u8, u16, u32, u64
from protocol import ACCOUNTS, PROVIDERS, AccountId, H, Hash, LedgerId, PublicKey, Root, Signature
from protocol_disputes import ACTIONS, EFFECTS, FAILURES, FINDINGS, QUERIES, BadRow, BadRows

Terms = Struct(
    finality=u32, lease_s=u32, silence=u32, presentation=u32, backlog=u32, answer=u32, root_gap=u32,
    bond=u64, page_fee=u64,
)  # fmt: skip
DEFAULT_TERMS = dict(
    finality=300, lease_s=600, silence=1800, presentation=1800, backlog=900, answer=150, root_gap=10,
    bond=10**9, page_fee=10_000,
)  # fmt: skip
GenesisAccount = Struct(owner=PublicKey, signer=PublicKey, deposit=u64)
GenesisHub = Struct(key=PublicKey, addresses=List(String), bond=u64, accounts=List(GenesisAccount))
Genesis = Struct(
    salt=u64,
    terms=Terms,
    balances=List(Struct(key=PublicKey, amount=u64)),
    providers=List(PublicKey),
    hubs=List(GenesisHub),
)


def genesis_file(genesis):
    return b"MLgenes2" + Genesis.encode(genesis)


def ledger_id(genesis):
    return hashlib.sha256(genesis_file(genesis)).digest()[:8].hex()


Action = Choice(
    Transfer={"to": PublicKey, "amount": u64},
    RegisterHub={"addresses": List(String), "bond": u64},
    RegisterProvider={},
    OpenAccount={"hub": u16, "signer": PublicKey, "deposit": u64},
    Deposit={"account": AccountId, "amount": u64},
    RequestWithdrawal={"account": AccountId, "amount": u64},
    PostRoot={"root": Root},
    Claim={"provider": u32, "rows": List(Struct(hub=u16, epoch=u32, proof=PROVIDERS.Proof))},
    Withdraw={"account": AccountId, "epoch": u32, "proof": ACCOUNTS.Proof},
    **ACTIONS,
)
Body = Struct(ledger=LedgerId, sender=PublicKey, expires=u64, nonce=u64, action=Action)
Transaction = Struct(body=Body, signature=Signature)


def transaction_id(body):
    return H(19, Body.encode(body)).hex()


def transaction_message(body):
    return b"\x04MLt1" + Hash.encode(transaction_id(body))


def sign_transaction(key, ledger, expires, nonce, action):
    body = {"ledger": ledger, "sender": key.public, "expires": expires, "nonce": nonce, "action": action}
    return {"body": body, "signature": key.sign(transaction_message(body))}


Effect = Choice(
    Transferred={"to": PublicKey, "amount": u64},
    HubRegistered={"hub": u16},
    ProviderRegistered={"provider": u32},
    AccountOpened={"account": AccountId, "deposit": u64},
    Deposited={"account": AccountId, "amount": u64},
    WithdrawalRequested={"account": AccountId, "amount": u64},
    RootPosted={"hub": u16, "epoch": u32},
    Claimed={"provider": u32, "paid": u64, "bad_rows": BadRows},
    Withdrawn={"account": AccountId, "paid": u64},
    **EFFECTS,
)
Failure = Choice(
    InsufficientFunds={"balance": u64}, ZeroAmount={}, WeakKey={}, UnknownHub={}, UnknownProvider={},
    UnknownAccount={}, AlreadyHub={"hub": u16}, AlreadyProvider={"provider": u32}, AlreadyOpen={"account": AccountId},
    TooManyHubs={}, BadAddresses={}, SmallBond={"least": u64}, Overflow={}, NotOwner={}, NotHub={}, Frozen={},
    ForeignRoot={}, WrongEpoch={"expected": u32}, WrongPrevious={}, WrongSeen={"least": u64},
    WrongSum={"deposited": u64}, EarningsFell={"earned": u64}, Row={"row": BadRow}, **FAILURES,
)  # fmt: skip
Rejection = Choice(
    TooLarge={}, Malformed={}, WrongLedger={"this": LedgerId}, BadSignature={}, TooEarly={"height": u64},
    Expired={}, Forgotten={}, QueueFull={},
)  # fmt: skip
Outcome = Result(Effect, Failure)
Executed = Struct(height=u64, outcome=Outcome)

Header = Struct(height=u64, unix_ms=u64, transactions=u32, bytes=u64)
Entry = Struct(id=Hash, sender=PublicKey, outcome=Outcome)
PostedRoot = Struct(root=Root, posted=u64, finalized=Option(u64))
HubInfo = Struct(
    id=u16, key=PublicKey, addresses=List(String), bond=u64, deposited=u64, pool=u64, accounts=u32,
    newest=Option(PostedRoot), newest_final=Option(PostedRoot), frozen=Option(u64),
)  # fmt: skip
AccountInfo = Struct(id=AccountId, owner=PublicKey, signer=PublicKey, deposited=u64, withdrawn=u64)
ProviderInfo = Struct(id=u32, key=PublicKey, paid=List(Struct(hub=u16, amount=u64)))
Status = Struct(
    replica=u8, leader=Option(u8), serving=Bool, waiting_for=List(u8), newest=Header,
    queued=Struct(hubs=u32, disputes=u32, ordinary=u32, claims=u32), providers=u32, terms=Terms,
)  # fmt: skip

Cursor = Struct(height=u64, offset=u32)
Event = Choice(
    ProviderRegistered={"provider": u32, "key": PublicKey},
    AccountOpened={"account": u32, "owner": PublicKey, "signer": PublicKey, "deposit": u64},
    Deposited={"account": u32, "amount": u64},
    WithdrawalRequested={"account": u32, "amount": u64},
    RootPosted={"epoch": u32, "id": Hash},
    RootFinal={"epoch": u32},
    Frozen={},
)
Query = Choice(
    Outcome={"id": Hash},
    Block={"height": u64, "skip": u32},
    Feed={"hub": u16, "start": Cursor},
    Balance={"key": PublicKey},
    Hub={"hub": u16},
    Hubs={},
    Root={"hub": u16, "epoch": u32},
    Account={"account": AccountId},
    AccountOf={"owner": PublicKey},
    Provider={"provider": u32},
    ProviderOf={"key": PublicKey},
    **QUERIES,
)
Finding = Choice(
    Outcome={"value": Option(Executed)},
    Block={"value": Option(Struct(header=Header, entries=List(Entry)))},
    Feed={"value": Option(Struct(start=Cursor, to=Cursor, events=List(Event)))},
    Balance={"value": u64},
    Hub={"value": Option(HubInfo)},
    Hubs={"value": List(HubInfo)},
    Root={"value": Option(PostedRoot)},
    Account={"value": Option(AccountInfo)},
    Provider={"value": Option(ProviderInfo)},
    **FINDINGS,
)

Request = Choice(
    Hello={"version": u16, "ledger": LedgerId},
    Submit={"id": u32, "transaction": Sized(Transaction)},
    Ask={"id": u32, "at_least": u64, "query": Query},
    Status={"id": u32},
)
Goodbye = Choice(Elsewhere={}, Version={"speaks": u16}, WrongLedger={"ledger": LedgerId}, Malformed={"why": String})
Admitted = Choice(Queued={"after": u64}, Executed={"executed": Executed})
Reply = Choice(
    Welcome={"height": u64},
    Goodbye={"why": Goodbye},
    Tip={"height": u64},
    Submitted={"id": u32, "result": Result(Admitted, Rejection)},
    Found={"id": u32, "height": u64, "finding": Finding},
    NotYet={"id": u32},
    Status={"id": u32, "status": Status},
)
