"""docs/protocol-ledger.md in Python: genesis, transactions and the ledger's messages."""

import hashlib

from borsh import Bool, Choice, List, Option, Result, Sized, String, Struct, u8, u16, u32, u64
from protocol import (
    ACCOUNTS, PAIRS, PROVIDERS, AccountId, H, Hash, LedgerId, PairProof, PublicKey, Receipt, Root, Signature, root_id,
)  # fmt: skip

VERSION = 6
ROOTS_KEPT = 256

Terms = Struct(
    lease_s=u32, silence=u32, presentation=u32, backlog=u32,
    fee=u64, registration_fee=u64, opening_pairs=u32, pair_price=u64,
)  # fmt: skip
DEFAULT_TERMS = dict(
    lease_s=3600, silence=43_200, presentation=129_600, backlog=900,
    fee=1000, registration_fee=100_000, opening_pairs=1000, pair_price=100,
)  # fmt: skip
ValidatorInfo = Struct(key=PublicKey, address=String, proof_address=String)
Relays = List(Struct(key=PublicKey, address=String))
Admission = Struct(
    key=PublicKey, owner=PublicKey, addresses=List(String), relays=Relays,
    validators=List(PublicKey), quorum=u8, max_pairs=u32,
)  # fmt: skip
GenesisAccount = Struct(owner=PublicKey, signer=PublicKey, deposit=u64, pairs=u32)
Genesis = Struct(
    salt=u64,
    admin=PublicKey,
    terms=Terms,
    balances=List(Struct(key=PublicKey, amount=u64)),
    providers=List(Struct(key=PublicKey, payee=PublicKey)),
    validators=List(ValidatorInfo),
    hubs=List(Struct(admission=Admission, accounts=List(GenesisAccount))),
)


def genesis_file(genesis):
    return b"MLgenes3" + Genesis.encode(genesis)


def ledger_id(genesis):
    return hashlib.sha256(genesis_file(genesis)).digest()[:8].hex()


Attestation = Struct(key=PublicKey, signature=Signature)
Replacement = Struct(hub=u16, old=PublicKey, new=PublicKey, earlier=u32, expires=u64)
PresentedRow = Struct(receipt=Receipt, signer=PublicKey, voucher=Signature, pair=PAIRS.Proof, account=ACCOUNTS.Proof)
StorePosition = Struct(store=u64, generation=u64, records=u64)
Action = Choice(
    Transfer={"to": PublicKey, "amount": u64},
    RegisterValidator={"address": String, "proof_address": String},
    AdmitHub={"admission": Admission},
    SetHubAddresses={"hub": u16, "addresses": List(String)},
    ReplaceValidator={"replacement": Replacement, "validators": List(Attestation)},
    CloseHub={"hub": u16, "successor": Option(u16)},
    RegisterProvider={"payee": PublicKey},
    ReplaceProviderKey={"provider": u32, "new_key": Attestation},
    OpenAccount={"hub": u16, "signer": PublicKey, "deposit": u64},
    Deposit={"account": AccountId, "amount": u64},
    BuyPairs={"account": AccountId, "pairs": u32},
    RequestWithdrawal={"account": AccountId, "amount": u64},
    PostRoot={"root": Root, "hub": Attestation, "validators": List(Attestation)},
    Claim={"provider": u32, "rows": List(Struct(hub=u16, epoch=u32, proof=PROVIDERS.Proof))},
    Withdraw={"account": AccountId, "epoch": u32, "proof": ACCOUNTS.Proof},
    Freeze={"hub": u16},
    ProveFraud={"hub_key": PublicKey, "receipt": Receipt, "epoch": u32, "proof": PairProof},
    Present={"hub": u16, "hub_key": PublicKey, "provider": u32, "proof": PROVIDERS.Proof, "rows": List(PresentedRow)},
    Refund={"account": AccountId, "proof": ACCOUNTS.Proof},
    SetHubRelays={"hub": u16, "relays": Relays},
    NameStore={"store": Option(u64)},
    Redeposit={"from": AccountId, "since": u64, "until": u64, "hub": u16, "amount": u64},
    Reserve={"hub": u16, "hub_key": PublicKey, "provider": u32, "rows": List(PresentedRow)},
    Settle={"account": AccountId, "provider": u32, "pair": PairProof, "leaf": ACCOUNTS.Proof, "keep": u64},
    AdvanceStore={"position": StorePosition},
)
Body = Struct(ledger=LedgerId, sender=PublicKey, expires=u64, nonce=u64, action=Action)
Transaction = Struct(body=Body, signature=Signature)


def transaction_id(body):
    return H(19, Body.encode(body)).hex()


def transaction_message(body):
    return b"\x04MLt1" + Hash.encode(transaction_id(body))


def root_message(root):
    return b"\x04MLc1" + Hash.encode(root_id(root))


def replacement_message(ledger, replacement):
    return b"\x04MLs1" + LedgerId.encode(ledger) + Replacement.encode(replacement)


def consent_message(ledger, provider):
    return b"\x04MLp1" + LedgerId.encode(ledger) + u32.encode(provider)


def attest(key, message):
    return {"key": key.public, "signature": key.sign(message)}


def sign_transaction(key, ledger, expires, nonce, action):
    body = {"ledger": ledger, "sender": key.public, "expires": expires, "nonce": nonce, "action": action}
    return {"body": body, "signature": key.sign(transaction_message(body))}


Cause = Choice(Silence={}, Owner={}, Fraud={})
BadRow = Choice(UnknownRoot={}, BadProof={}, PoolEmpty={}, BadReceipt={}, BadVoucher={})
BadRows = List(Struct(place=u8, why=BadRow))
Effect = Choice(
    Transferred={"to": PublicKey, "amount": u64},
    ValidatorRegistered={},
    HubAdmitted={"hub": u16},
    HubAddressesSet={"hub": u16},
    ReplacementAnnounced={"hub": u16, "due": u64},
    HubClosed={"hub": u16, "successor": Option(u16)},
    ProviderRegistered={"provider": u32},
    ProviderKeyReplaced={"provider": u32},
    AccountOpened={"account": AccountId, "deposit": u64},
    Deposited={"account": AccountId, "amount": u64},
    PairsBought={"account": AccountId, "pairs": u32},
    WithdrawalRequested={"account": AccountId, "amount": u64, "request": u64},
    RootPosted={"hub": u16, "epoch": u32},
    Claimed={"provider": u32, "paid": u64, "bad_rows": BadRows},
    Withdrawn={"account": AccountId, "paid": u64},
    Frozen={"hub": u16, "cause": Cause},
    Presented={"provider": u32, "paid": u64, "short": u64, "bad_rows": BadRows},
    Refunded={"account": AccountId, "paid": u64},
    HubRelaysSet={"hub": u16},
    StoreNamed={"provider": u32},
    CashedOut={"amount": u64},
    AccountsPaused={"hub": u16, "paused": Bool},
    MaxPairsRaised={"hub": u16, "max_pairs": u32},
    FloatSet={"provider": u32, "target": u64, "released": u64},
    FloatFunded={"provider": u32, "amount": u64},
    CeilingSet={"provider": u32, "ceiling": u64},
    Repaid={"provider": u32, "account": AccountId, "to": PublicKey, "amount": u64},
    LockSet={"provider": u32, "is_locked": Bool},
)
Failure = Choice(
    InsufficientFunds={"balance": u64, "needed": u64}, ZeroAmount={}, WeakKey={}, UnknownHub={}, UnknownProvider={},
    UnknownAccount={}, UnknownValidator={"key": PublicKey}, AlreadyHub={"hub": u16}, AlreadyProvider={"provider": u32},
    AlreadyOpen={"account": AccountId}, TooManyHubs={}, BadAddresses={}, BadQuorum={}, RepeatedKey={}, HubFull={},
    Overflow={}, NotAdmin={}, NotOwner={}, NotPayee={}, NoConsent={}, Closed={"successor": Option(u16)},
    BadSuccessor={}, Frozen={}, ForeignRoot={}, NotHub={}, BadAttestation={"key": PublicKey},
    RepeatedSigner={"key": PublicKey}, NoQuorum={"signed": u8, "quorum": u8}, WrongEpoch={"expected": u32},
    WrongPrevious={}, WrongSeen={"least": u64}, NotValidator={}, StaleReplacement={"earlier": u32},
    ReplacementPending={"due": u64}, ApprovalExpired={}, Row={"row": BadRow}, NotSilent={"start": u64}, NoFraud={},
    NotFrozen={}, WindowClosed={"closes": u64}, WindowOpen={"closes": u64}, BadRelays={}, OtherStore={},
    AlreadyMoved={}, Reserved={"provider": u32}, ReplacedKey={"provider": u32}, Moving={"hub": u16}, StaleMove={},
    CutOff={}, AlreadyRepaid={}, NotHotKey={}, NeverPaid={"left": u64}, AtCeiling={"room": u64, "until": u64},
    FloatShort={"held": u64, "needed": u64}, CountsLocked={},
)  # fmt: skip
Rejection = Choice(
    TooLarge={}, Malformed={}, WrongLedger={"this": LedgerId}, BadSignature={}, WeakKey={},
    CannotPayFee={"balance": u64, "fee": u64}, TooEarly={"height": u64}, Expired={}, Forgotten={}, QueueFull={},
)  # fmt: skip
Outcome = Result(Effect, Failure)
Executed = Struct(height=u64, outcome=Outcome)

Header = Struct(height=u64, unix_ms=u64, transactions=u32, bytes=u64)
Entry = Struct(id=Hash, sender=PublicKey, outcome=Outcome)
PostedRoot = Struct(root=Root, posted=u64)
HubInfo = Struct(
    id=u16, key=PublicKey, owner=PublicKey, addresses=List(String), relays=Relays,
    validators=List(ValidatorInfo), quorum=u8,
    replacements=u32, pending_replacement=Option(Struct(old=PublicKey, new=ValidatorInfo, due=u64)),
    max_pairs=u32, admitted=u64, deposited=u64, pool=u64, accounts=u32,
    newest=Option(PostedRoot), closed=Option(Struct(successor=Option(u16))), frozen=Option(u64),
    window_closed=Bool,
)  # fmt: skip
AccountInfo = Struct(
    id=AccountId, owner=PublicKey, signer=PublicKey, opened=u64, deposited=u64, withdrawn=u64, pairs=u32,
    requests=u64, moved=u64,
)  # fmt: skip
ProviderInfo = Struct(
    id=u32,
    key=PublicKey,
    payee=PublicKey,
    paid=List(Struct(hub=u16, amount=u64)),
    store=Option(u64),
    last_store=Option(StorePosition),
)
Freeze = Struct(height=u64, cause=Cause, root=Option(Root), closes=u64)
Status = Struct(
    replica=u8, leader=Option(u8), serving=Bool, waiting_for=List(u8), newest=Header,
    queued=Struct(roots=u32, exits=u32, ordinary=u32, claims=u32), providers=u32, terms=Terms,
)  # fmt: skip

Cursor = Struct(height=u64, offset=u32)
Event = Choice(
    Block={"height": u64},
    ProviderRegistered={"provider": u32, "key": PublicKey},
    ProviderKeyReplaced={"provider": u32, "key": PublicKey},
    AccountOpened={"account": u32, "owner": PublicKey, "signer": PublicKey, "deposit": u64, "pairs": u32},
    Deposited={"account": u32, "amount": u64},
    PairsBought={"account": u32, "pairs": u32},
    WithdrawalRequested={"account": u32, "amount": u64},
    RootPosted={"epoch": u32, "id": Hash},
    Closed={"successor": Option(u16)},
    Frozen={},
    Reserved={"account": u32, "provider": u32},
)
Query = Choice(
    Outcome={"id": Hash},
    Block={"height": u64, "skip": u32},
    Feed={"hub": u16, "start": Cursor},
    Balance={"key": PublicKey},
    Hub={"hub": u16},
    Hubs={"start": u16},
    Root={"hub": u16, "epoch": u32},
    Account={"account": AccountId},
    AccountsOf={"owner": PublicKey, "after": Option(AccountId)},
    Provider={"provider": u32},
    ProviderOf={"key": PublicKey},
    Validator={"key": PublicKey},
    Freeze={"hub": u16},
    Recovered={"hub": u16, "provider": u32},
    Presented={"account": AccountId, "provider": u32},
    Reserved={"provider": u32, "from": AccountId},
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
    Accounts={"value": List(AccountInfo)},
    Provider={"value": Option(ProviderInfo)},
    Validator={"value": Option(ValidatorInfo)},
    Freeze={"value": Option(Freeze)},
    Recovered={"value": u64},
    Presented={"value": Option(u64)},
    Reserved={"value": List(Struct(account=AccountId, total=u64))},
)

Request = Choice(
    Hello={"version": u16, "ledger": LedgerId},
    Submit={"id": u32, "transaction": Sized(Transaction)},
    Ask={"id": u32, "at_least": u64, "query": Query},
    Status={"id": u32},
)
Goodbye = Choice(
    Elsewhere={}, Version={"speaks": u16}, WrongLedger={"ledger": LedgerId}, Malformed={"why": String}, NotAdmitted={}
)
Admitted = Choice(Queued={"after": u64}, Executed={"executed": Executed})
Reply = Choice(
    Welcome={"height": u64},
    Goodbye={"why": Goodbye},
    Tip={"height": u64},
    Submitted={"id": u32, "result": Result(Admitted, Rejection)},
    Found={"id": u32, "height": u64, "finding": Finding},
    NotYet={"id": u32},
    Status={"id": u32, "status": Status},
    Waiting={"id": u32},
)
