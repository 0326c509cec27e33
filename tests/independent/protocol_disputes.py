"""docs/protocol-disputes.md in Python: what it adds to the ledger's lists."""

from borsh import Choice, List, Option, Struct, u8, u16, u32, u64
from protocol import ACCOUNTS, PAIRS, PROVIDERS, AccountId, PairProof, PublicKey, Receipt, Root, Signature

PAGE_KEYS, LISTED_PER_PAGE = 512, 10


def twice(proof):
    return {"first": Struct(epoch=u32, proof=proof), "second": Struct(epoch=u32, proof=proof)}


Cause = Choice(Silence={}, Unanswered={}, Shorted={}, Misstated={}, Overdrawn={}, IgnoredWithdrawal={}, Fell={})
Freeze = Struct(height=u64, cause=Cause, root=Option(Root), closes=u64)
Evidence = Choice(
    Shorted={"hub_key": PublicKey, "receipt": Receipt, "epoch": u32, "proof": PairProof},
    Account={"account": u32, "epoch": u32, "proof": ACCOUNTS.Proof},
    AccountFell={"account": u32, **twice(ACCOUNTS.Proof)},
    ProviderFell={"provider": u32, **twice(PROVIDERS.Proof)},
    PairFell={"account": u32, "provider": u32, **twice(PairProof)},
)
Subject = Choice(
    Accounts={"start": u32}, Providers={"start": u32}, Pairs={"provider": u32, "start": u32}, Listing={"account": u32}
)
Demand = Struct(hub=u16, epoch=u32, subject=Subject)
DemandInfo = Struct(demand=Demand, pages=u32, answered=u32, deadline=u64, closed=Option(u64))
ListedPair = Struct(provider=u32, signed=u64, voucher=Signature, proof=PairProof)
Answer = Choice(
    Accounts={"opening": ACCOUNTS.Opening},
    Providers={"opening": PROVIDERS.Opening},
    Pairs={"provider": PROVIDERS.Proof, "opening": PAIRS.Opening},
    Listing={"signer": PublicKey, "account": ACCOUNTS.Proof, "rows": List(ListedPair)},
)
PresentedRow = Struct(receipt=Receipt, signer=PublicKey, voucher=Signature, pair=PAIRS.Proof, account=ACCOUNTS.Proof)

BadRow = Choice(UnknownRoot={}, NotFinal={}, BadProof={}, PoolEmpty={}, BadReceipt={}, BadVoucher={})
BadRows = List(Struct(place=u8, why=BadRow))

ACTIONS = dict(
    Freeze={"hub": u16},
    Challenge={"hub": u16, "evidence": Evidence},
    Demand={"demand": Demand, "pages": u32},
    Answer={"demand": Demand, "page": u32, "answer": Answer},
    Present={"hub": u16, "hub_key": PublicKey, "provider": u32, "proof": PROVIDERS.Proof, "rows": List(PresentedRow)},
    Refund={"account": AccountId, "proof": ACCOUNTS.Proof},
    Compensate={"hub": u16, "provider": u32},
)
EFFECTS = dict(
    Frozen={"hub": u16, "cause": Cause},
    Demanded={"demand": Demand, "fee": u64, "deadline": u64},
    Answered={"demand": Demand, "page": u32},
    Presented={"provider": u32, "paid": u64, "short": u64, "bad_rows": BadRows},
    Refunded={"account": AccountId, "paid": u64},
    Compensated={"provider": u32, "paid": u64},
)
FAILURES = dict(
    NotSilent={"start": u64}, NoFault={}, NotFrozen={}, WindowClosed={"closes": u64}, WindowOpen={"closes": u64},
    NotProvider={}, TooLate={}, AlreadyDemanded={}, NotAPage={}, BadPages={"most": u32}, NoDemand={}, BadAnswer={},
    TooSoon={"start": u64},
)  # fmt: skip
QUERIES = dict(
    Freeze={"hub": u16},
    Demands={"hub": u16},
    Demand={"demand": Demand},
    Answer={"demand": Demand, "page": u32},
    Recovered={"hub": u16, "provider": u32},
)
FINDINGS = dict(
    Freeze={"value": Option(Freeze)},
    Demands={"value": List(DemandInfo)},
    Demand={"value": Option(DemandInfo)},
    Answer={"value": Option(Answer)},
    Recovered={"value": Struct(paid=u64, short=u64, compensated=u64)},
)
