"""The test vectors of the protocol, and the wallet's rules."""

import json
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import pytest

from meterline import PaymentError, Signer, Wallet
from meterline.call import Call, Reply, Send, _deliver
from meterline.messages import Need, Settlement, Terms, decode_header, encode_header
from meterline.offers import OfferCache
from meterline.wallet import _Pair

SDK = Path(__file__).parents[2]
VECTORS = json.loads((SDK.parent / "docs/vectors.json").read_text())
LEDGER = bytes.fromhex(VECTORS["ledger"])
SEED = bytes.fromhex(VECTORS["payments"]["signer"]["seed"])
SIGNER = Signer(SEED, "2/5")
CASES = (SDK / "wallet-cases.txt").read_text().strip().split("\n\n")[1:]


def test_a_voucher_matches_the_vectors():
    expected = VECTORS["payments"]["voucher"]["value"]
    assert vars(SIGNER.sign(LEDGER, 7, 200)) == expected
    assert SIGNER.signed(LEDGER, 7, 200, expected["signature"])
    for other in [(bytes(8), 7, 200), (LEDGER, 8, 200), (LEDGER, 7, 201)]:
        assert not SIGNER.signed(*other, expected["signature"])
    assert not SIGNER.signed(LEDGER, 7, 200, "not hex")


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.splitlines()[0][2:])
def test_rules(case):
    steps = defaultdict(list)
    for words in map(str.split, case.splitlines()[1:]):
        options = dict(word.split("=") for word in words if "=" in word)
        match words:
            case ["wallet", budget, per_provider, *_]:
                per_call = int(options["per_call"]) if "per_call" in options else None
                origins = options["origins"].split(",") if "origins" in options else None
                limits = {"budget": int(budget), "per_provider": int(per_provider), "per_call": per_call}
                wallet = Wallet(SIGNER, origins=origins, exclusive="exclusive" in options, **limits)
            case ["spent", amount]:
                assert wallet.spent == int(amount)
            case ["sign", name, price, *_, expected]:
                terms = Terms(f"meterline:{LEDGER.hex()}", int(options.get("provider", 7)), int(price), {})
                try:
                    amount, most = int(options.get("amount", 0)), int(options.get("most", 0))
                    step = wallet.sign(terms, options.get("origin", ""), amount, steps[name], most)
                    steps[name].append(step)
                    assert f"{step.start}..{step.voucher.total}" == expected
                except PaymentError as error:
                    assert error.code == expected
            case [name, answer, *_]:
                reply = None if answer == "lost" else settlement(answer, options)
                wallet.close(steps[name][-1], reply, "resent" in options)


@pytest.mark.xfail(reason="known bug: journal/bug-new-vouchers-out-of-order-use-up-a-ceiling.md", strict=True)
def test_a_late_voucher_whose_reply_is_lost_does_not_use_up_another_calls_ceiling():
    """The voucher of call b lands just before the one that was signed in its place. Call a is worth 40."""
    test_rules("""
        wallet 1000 1000 per_call=45
        sign a 10 -> 0..10
        a paid
        sign b 10 -> 10..20
        sign a 30 -> 20..50
        a meterline_early total=10 newest=10
        sign a 30 -> 10..40
        b lost
        a meterline_underpaid newest=20
        sign a 30 -> 20..50""")


def settlement(answer, extra):
    for option, signer in [("newest", SIGNER), ("forged", Signer(bytes(32), "2/5"))]:
        if option in extra:
            extra["voucher"] = signer.sign(LEDGER, 7, int(extra[option])).to_json()
    return Settlement.parse({"success": answer == "paid", "errorReason": answer, "extra": extra})


def test_a_site_with_many_providers_cannot_renew_two_wallets_budgets():
    """The wallets share an account. At each provider, the site shows each the other's higher voucher."""
    first, second = Wallet(SIGNER, budget=1000), Wallet(SIGNER, budget=1000)
    kept = {}
    for provider in range(20):
        for wallet, price in [(first, 900), (second, 901), (first, 1), (first, 1), (second, 1)]:
            with suppress(PaymentError):
                step = wallet.sign(Terms(f"meterline:{LEDGER.hex()}", provider, price, {}), "")
                best = kept[provider] = max(kept.get(provider, step.voucher), step.voucher, key=lambda it: it.total)
                refusal = settlement("meterline_superseded", {"voucher": best.to_json()})
                wallet.close(step, None if best is step.voucher else refusal)
    assert sum(voucher.total for voucher in kept.values()) <= first.spent + second.spent <= 2000


def test_to_sign_many_early_steps_again_does_not_recount_each_for_every_other(monkeypatch):
    wallet, terms = Wallet(SIGNER, budget=10**6), Terms(f"meterline:{LEDGER.hex()}", 7, 10, {})
    _lost, *early = (wallet.sign(terms, "") for _ in range(201))
    for step in reversed(early):
        wallet.close(step, settlement("meterline_early", {"total": "0"}))
    recounts, counted = [], _Pair.counted
    monkeypatch.setattr(_Pair, "counted", lambda pair, step: recounts.append(step) or counted(pair, step))
    for step in early:
        wallet.close(wallet.sign(terms, "", earlier=[step]), settlement("paid", {}))
    assert len(recounts) < 50 * len(early)


def test_a_dear_call_inquires_until_the_total_is_known_although_another_has_guessed():
    wallet, terms = Wallet(SIGNER, budget=1000, per_call=45), Terms(f"meterline:{LEDGER.hex()}", 7, 10, {})
    guess = wallet.sign(terms, "")
    assert wallet.should_inquire(terms, 40)
    wallet.close(guess, settlement("meterline_superseded", {"newest": 500}))
    assert not wallet.should_inquire(terms, 40)


def test_a_wallet_for_one_ledger_signs_for_no_other():
    wallet = Wallet(SIGNER, budget=10, network="meterline:0000000000000000")
    with pytest.raises(PaymentError, match="unsupported_terms"):
        wallet.sign(Terms(f"meterline:{LEDGER.hex()}", 7, 1, {}), "")


@pytest.mark.parametrize(
    "digits, mode, account, complaint",
    [
        (SEED.hex(), 0o644, "0/1", "chmod 600"),
        (SEED.hex()[1:], 0o600, "0/1", "64 hex digits"),
        (SEED.hex(), 0o600, "1", "an account looks like"),
        (SEED.hex(), 0o600, "65536/1", "an account looks like"),
    ],
)
def test_a_bad_key_file_or_account_is_explained(tmp_path, digits, mode, account, complaint):
    (tmp_path / "key").write_text(digits)
    (tmp_path / "key").chmod(mode)
    with pytest.raises((OSError, ValueError), match=complaint):
        Wallet.from_key_file(tmp_path / "key", account=account, budget=1)


@pytest.mark.parametrize(
    "options, complaint",
    [
        ({"per_call": 0.5}, "per_call must be a whole number"),
        ({"origins": "https://api.example"}, "origins must be a list"),
        ({"origins": ["api.example"]}, "origins must be a list"),
        ({"origins": ["https://api.example/v1"]}, "origins must be a list"),
        ({"origins": ["https://*.example"]}, "origins must be a list"),
        ({"perCall": 5}, "no option 'perCall'"),
    ],
)
def test_a_limit_that_would_not_hold_is_refused(options, complaint):
    with pytest.raises((TypeError, ValueError), match=complaint):
        Wallet(SIGNER, budget=1, **options)


@pytest.mark.parametrize("refusal", ["meterline_frozen", "meterline_refused", "insufficient_funds"])
def test_a_refusal_says_nothing_of_a_copy_that_was_pending(refusal):
    def told_after(*reasons):
        statuses = []
        wallet = Wallet(SIGNER, budget=1000, on_payment=lambda payment: statuses.append(payment.status))
        flow = Call(wallet, OfferCache(), ("GET", "http://api.example", "/"), "http://api.example/", b"").start()
        next(flow)
        terms = {"scheme": "batch-settlement", "network": f"meterline:{LEDGER.hex()}", "asset": "meterline"}
        offer = {"accepts": [{**terms, "amount": "250", "payTo": "7"}]}
        flow.send(Reply(402, {"payment-required": encode_header(offer)}))
        with pytest.raises(PaymentError) as raised:
            for reason in reasons:
                flow.send(Reply(402, {"payment-response": encode_header({"success": False, "errorReason": reason})}))
        return statuses, raised.value.code

    assert told_after(refusal) == (["refused"], refusal)
    # The last two are what a middleware says when it has lost its facilitator.
    for undecided in ["settlement_pending", "fetch failed", ""]:
        assert told_after(undecided, refusal) == (["unknown"], "settlement_pending")
    assert told_after("meterline_inconclusive") == (["unknown"], "settlement_pending")
    assert told_after("settlement_pending", *["meterline_busy"] * 4) == (["unknown"], "settlement_pending")
    assert told_after(*["meterline_busy"] * 5)[1] == "meterline_busy"


@pytest.mark.parametrize(
    "refusal, vouchers, is_paid", [("meterline_early", 8, True), ("meterline_superseded", 5, False)]
)
def test_a_kept_answer_is_signed_for_again_until_five_vouchers_could_be_kept(refusal, vouchers, is_paid):
    """Seven vouchers are refused. Only the second site shows each one back, so that the next is for new totals."""
    terms = Terms(f"meterline:{LEDGER.hex()}", 7, 250, {})
    call = Call(Wallet(SIGNER, budget=10_000), OfferCache(), ("GET", "http://api.example", "/"), "", b"", terms)
    first = call.start()
    next(first)
    with pytest.raises(PaymentError):
        first.send(
            Reply(402, {"payment-response": encode_header({"success": False, "errorReason": "insufficient_funds"})})
        )
    flow, sent = call.top_up(Need("/due", 100), is_for_answer=True), 0
    send = next(flow)
    with suppress(StopIteration):
        while send.payment:
            sent += 1
            extra = {} if is_paid else {"voucher": decode_header(send.payment)["payload"]["voucher"]}
            answer = {"success": sent == 8, "errorReason": refusal, "extra": extra}
            send = flow.send(Reply(402, {"payment-response": encode_header(answer)}))
    assert (sent, send.method) == (vouchers, "POST" if is_paid else "DELETE")


@pytest.mark.parametrize(
    "other_step, per_call, is_paid", [(150, 10_000, True), (100, 10_000, True), (150, 1000, False)]
)
def test_a_payment_that_another_wallet_overtakes_is_signed_again_up_to_the_ceiling(other_step, per_call, is_paid):
    """The other wallet pays just before each of twelve tries. No inquiry is answered."""
    wallet, terms = Wallet(SIGNER, budget=10_000, per_call=per_call), Terms(f"meterline:{LEDGER.hex()}", 7, 250, {})
    call = Call(wallet, OfferCache(), ("GET", "http://api.example", "/"), "", b"", terms)
    first = call.start()
    next(first)
    with suppress(StopIteration):
        first.send(Reply(200))
    flow, total, collisions = call.top_up(Need("/need", 100)), 0, 0
    send = next(flow)
    with suppress(StopIteration):
        while send.payment:
            payload = decode_header(send.payment)["payload"]
            answer = {"success": False, "errorReason": "meterline_busy"}
            if payload["step"] != "0":
                total, collisions = total + other_step, collisions + 1
                reason = "meterline_replay" if total == int(payload["voucher"]["total"]) else "meterline_superseded"
                extra = {"voucher": SIGNER.sign(LEDGER, 7, total).to_json()}
                answer = {"success": collisions == 13, "errorReason": reason, "extra": extra}
            send = flow.send(Reply(402, {"payment-response": encode_header(answer)}))
    assert (send.method, collisions) == (("POST", 13) if is_paid else ("DELETE", 9))
    assert wallet.spent <= per_call


@pytest.mark.parametrize("refusal, vouchers, is_paid", [("early", 8, True), ("replay", 5, False), ("short", 5, False)])
def test_an_answer_that_is_due_again_is_paid_for_until_five_vouchers_could_be_kept(refusal, vouchers, is_paid):
    """Seven vouchers are lost once and then refused, and each challenge finds the answer still due."""
    wallet, terms = Wallet(SIGNER, budget=10_000), Terms(f"meterline:{LEDGER.hex()}", 7, 250, {})
    wallet.close(wallet.sign(terms, "http://api.example"), settlement("paid", {"credit": "250"}))
    call = Call(wallet, OfferCache(), ("GET", "http://api.example", "/"), "", b"", terms)
    due = {"success": True, "extra": {"due": {"url": "/.meterline/a/due", "amount": "100"}}}
    flow, sent = call.start(), 0
    send = next(flow)
    with suppress(StopIteration):
        while send.payment:
            payload, reply = decode_header(send.payment)["payload"], due
            if send.method and payload["step"] != "0":
                sent += 1
                extra = {"challenge": "c" * 32, "voucher": None if is_paid else payload["voucher"]}
                refused = {"success": False, "errorReason": f"meterline_{refusal}", "extra": extra}
                reply = {"success": True} if sent == 16 else refused
            is_lost = reply is not due and sent % 2
            send = flow.send(Reply(429) if is_lost else Reply(402, {"payment-response": encode_header(reply)}))
    assert (sent, send.method) == (2 * vouchers, "POST" if is_paid else "DELETE")


def pay_for_an_answer(replies):
    """Its first due is 100. Returns the requests that the replies were given to, and then the next, if any."""
    wallet, terms = Wallet(SIGNER, budget=10_000), Terms(f"meterline:{LEDGER.hex()}", 7, 250, {})
    wallet.close(wallet.sign(terms, "http://api.example"), settlement("paid", {"credit": "250"}))
    flow = Call(wallet, OfferCache(), ("GET", "http://api.example", "/"), "", b"", terms).start()
    sends = [next(flow)]
    with suppress(StopIteration):
        for it in [answer_is_due(100), *replies]:
            sends.append(flow.send(Reply(402, {"payment-response": encode_header(it)}) if it else Reply(502)))
    return sends[1:]


def answer_is_due(amount):
    return {"success": True, "extra": {"due": {"url": "/.meterline/a/due", "amount": str(amount)}}}


def test_challenges_that_are_refused_again_and_again_are_answered_with_pauses():
    """The refusals show a voucher that this wallet never signed."""
    extra = {"challenge": "c" * 32, "voucher": SIGNER.sign(LEDGER, 7, 5000).to_json()}
    sends = pay_for_an_answer([None, *[{"success": False, "errorReason": "meterline_superseded", "extra": extra}] * 9])
    assert [send.backoff_s > 0 for send in sends[6:]] == [True] * 5


def test_a_challenge_that_comes_at_the_last_try_is_answered():
    busy = {"success": False, "errorReason": "meterline_busy"}
    sends = pay_for_an_answer([*[busy] * 4, None, {**busy, "extra": {"challenge": "c" * 32}}])
    assert [send.method for send in sends] == ["POST"] * 7
    assert decode_header(sends[-1].payment)["payload"]["challenge"] == "c" * 32


def test_a_due_that_credit_has_lowered_is_signed_for_again():
    early = {"success": False, "errorReason": "meterline_early"}
    sends = pay_for_an_answer([None, {**early, "extra": {"challenge": "c" * 32}}, answer_is_due(10), early])
    assert [send.method for send in sends] == ["POST"] * 5


def test_a_site_cannot_pass_off_a_wallets_own_voucher_as_anothers():
    """It says that the total has fallen, and then shows the old voucher again."""
    wallet, terms = Wallet(SIGNER, budget=1000), Terms(f"meterline:{LEDGER.hex()}", 7, 10, {})
    steps = []
    for answer, extra in [("superseded", {"newest": 10}), ("early", {"total": 0}), ("superseded", {"newest": 10})]:
        steps.append(wallet.sign(terms, "", 10 - len(steps), steps))
        wallet.close(steps[-1], settlement(f"meterline_{answer}", extra))
    assert not wallet.is_overtaken(steps[0])


def test_two_payments_do_not_keep_each_other_at_the_wrong_instance():
    """A load balancer takes turns between two instances. Each payment starts at the other's, and a reply takes 5 ms."""
    flows = [_deliver(Send("/need", "POST")) for _ in range(2)]
    arrivals, turn = {1: next(flows[1]).backoff_s, 0: next(flows[0]).backoff_s + 0.0025}, 0
    while arrivals:
        instance = min(arrivals, key=arrivals.get)
        try:
            arrivals[instance] += 0.005 + flows[instance].send(Reply(200 if turn % 2 == instance else 409)).backoff_s
        except StopIteration as end:
            assert end.value.status == 200
            del arrivals[instance]
        turn += 1


def test_unanswered_calls_that_no_server_has_been_told_of_are_named_first():
    unanswered, calls = Wallet(SIGNER, budget=1).unanswered, [str(number) for number in range(66)]
    for told, expected in [([], calls[:64]), (calls[:1], calls[1:65])]:
        unanswered.note_told("site", told)
        for call in calls[len(told) * 64 :]:
            unanswered.add("site", call)
        assert (unanswered.at("site"), unanswered.at("another")) == (expected, [])


def test_each_of_two_instances_is_told_of_all_unanswered_calls():
    unanswered, calls = Wallet(SIGNER, budget=1).unanswered, [str(number) for number in range(128)]
    for call in calls:
        unanswered.add("site", call)
    instances = [set(), set()]
    for heard in instances * 100:
        heard.update(named := unanswered.at("site"))
        unanswered.note_told("site", named)
    assert instances == [set(calls)] * 2


def test_a_full_list_of_unanswered_calls_gives_up_only_those_that_it_has_told_of():
    unanswered, calls = Wallet(SIGNER, budget=1).unanswered, [str(number) for number in range(16_384)]
    for call in [*calls, "no room"]:
        unanswered.add("site", call)
    unanswered.note_told("site", calls[:1])
    for call in ["room", "no room"]:
        unanswered.add("site", call)
    heard = []
    for _ in range(16_384 // 64):
        heard += (named := unanswered.at("site"))
        unanswered.note_told("site", named)
    assert heard == [*calls[1:], "room"]
