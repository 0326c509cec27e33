"""The test vectors of the protocol, key files, options, and what a hostile site can make a wallet sign."""

import json
import random
from pathlib import Path

import pytest
import test_rules

from meterline import PaymentError, Signer, Wallet
from meterline.messages import Settlement, Terms
from meterline.pair import Site

SDK = Path(__file__).parents[2]
VECTORS = json.loads((SDK.parent / "docs/vectors.json").read_text())
LEDGER = bytes.fromhex(VECTORS["ledger"])
SEED = bytes.fromhex(VECTORS["payments"]["signer"]["seed"])
SIGNER = Signer(SEED, "2/5")


def test_a_voucher_matches_the_vectors():
    expected = VECTORS["payments"]["voucher"]["value"]
    assert vars(SIGNER.sign(LEDGER, 7, 200)) == expected
    assert SIGNER.signed(LEDGER, 7, 200, expected["signature"])
    for other in [(bytes(8), 7, 200), (LEDGER, 8, 200), (LEDGER, 7, 201)]:
        assert not SIGNER.signed(*other, expected["signature"])
    assert not SIGNER.signed(LEDGER, 7, 200, "not hex")


def test_an_order_matches_its_vector():
    vector = json.loads((SDK.parent / "docs/order-vector.json").read_text())
    voucher, order = vector["payload"]["voucher"], vector["payload"]["order"]
    signer = Signer(bytes.fromhex(vector["seed"]), voucher["account"])
    pair = (bytes.fromhex(vector["ledger"]), int(voucher["provider"]), int(voucher["total"]))
    terms = (order["origin"], int(order["limit"]), order["call"], order["seq"], order["unanswered"])
    assert signer.order(*pair, *terms) == vector["payload"]


@pytest.mark.parametrize("seed", range(40))
def test_no_replies_make_two_wallets_on_one_account_sign_beyond_their_limits(seed):
    """The site keeps every voucher, shows each wallet the other's, and says anything."""
    draw, highest = random.Random(seed), {7: 0, 8: 0}

    class Watched(Signer):
        def sign(self, ledger, provider, total):
            highest[provider] = max(highest[provider], total)
            return super().sign(ledger, provider, total)

    limits = {"per_run": draw.choice([1500, 10**6]), "per_call": 400, "exclusive": seed % 2 == 0}
    started = {
        Wallet(Watched(bytes([1] * 32), "2/5"), origins="any", network=f"mline:{LEDGER.hex()}", **limits): 0
        for _ in range(2)
    }
    callers = []
    for _ in range(200):
        price = str(draw.choice([1, 100, 200, 400]))
        if not callers or draw.random() < 0.05:
            started[wallet := draw.choice(list(started))] += 1
            callers.append(caller := test_rules.Caller(wallet, price, is_model=draw.random() < 0.5))
            result = caller.name_terms()
        elif (caller := draw.choice(callers)) and draw.random() < 0.2:
            result = caller.name_terms(price=price, provider=draw.choice("7778"))
        else:
            total = highest[int(caller.offer["provider"])]
            extra = {name: str(total + draw.choice([0, 1, 100, 300])) for name in ("standing", "need", "credit")}
            code = draw.choice(["meterline_short"] * 5 + ["paid", "meterline_replay", "meterline_expired"])
            result = caller.settle(code, total=str(total), due=price, ahead=draw.choice(["0", "100"]), **extra)
        if "/" not in result and result not in ("waits", "declines"):
            callers.remove(caller)
        assert sum(highest.values()) <= sum(it.spent for it in started)
        assert all(it.spent <= min(it.per_run, calls * it.per_call) for it, calls in started.items())
    assert sum(highest.values()) > 0


def test_a_wallet_for_one_ledger_signs_for_no_other():
    wallet = Wallet(SIGNER, per_run=10, network="mline:0000000000000000")
    with pytest.raises(PaymentError, match="unsupported_terms"):
        wallet.open(Terms(f"mline:{LEDGER.hex()}", 7, 1, {}), "")


@pytest.mark.parametrize("before, after", [("", "\n"), ("\ufeff", "\r\n")])
def test_a_key_file_is_read_as_an_editor_saves_it(tmp_path, before, after):
    (tmp_path / "key").write_bytes((before + SEED.hex() + after).encode())
    (tmp_path / "key").chmod(0o600)
    assert Signer.from_file(tmp_path / "key", "2/5").sign(LEDGER, 7, 1) == SIGNER.sign(LEDGER, 7, 1)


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
        Wallet.from_key_file(tmp_path / "key", account=account, per_run=1)


@pytest.mark.parametrize(
    "options, complaint",
    [
        ({"per_call": 0.5}, "per_call must be a whole number"),
        ({"origins": "https://api.example"}, "origins must be a list"),
        ({"origins": ["api.example"]}, "origins must be a list"),
        ({"origins": ["https://api.example/v1"]}, "origins must be a list"),
        ({"origins": ["https://*.example"]}, "origins must be a list"),
        ({"origins": "any"}, "needs a network"),
        ({"network": "meterline:6c65646765723031"}, 'must be "mline:" and'),
        ({"perCall": 5}, "no option 'perCall'"),
    ],
)
def test_a_limit_that_would_not_hold_is_refused(options, complaint):
    with pytest.raises((TypeError, ValueError), match=complaint):
        Wallet(SIGNER, per_run=1, **options)


def test_unanswered_calls_take_turns_and_a_full_list_keeps_its_oldest():
    site, calls = Site(), [str(number) for number in range(16_384)]
    for call in [*calls, "no room"]:
        site.give_up(call)
    assert [call for _ in range(257) for call in site.list_unanswered()] == calls + calls[:64]


def test_a_wallet_with_no_origins_pays_only_on_loopback():
    for origin in "http://localhost", "http://127.0.0.2:8402", "https://[::1]:8402":
        Wallet(SIGNER, per_run=1).check_origin(origin)
    for origin in "https://api.example", "http://127.0.0.1.example", "http://localhost.example":
        Wallet(SIGNER, per_run=1, origins="any", network=f"mline:{LEDGER.hex()}").check_origin(origin)
        with pytest.raises(PaymentError, match="origin_not_allowed"):
            Wallet(SIGNER, per_run=1).check_origin(origin)


@pytest.mark.parametrize("has_moves", [False, True])
def test_a_site_with_many_providers_cannot_renew_two_wallets_budgets(has_moves):
    """The wallets share an account. At each provider, the site shows each the other's higher voucher."""
    first, second = Wallet(SIGNER, per_run=1000), Wallet(SIGNER, per_run=1000)
    kept = {}
    for provider in range(20):
        for wallet, price in [(first, 900), (second, 901), (first, 1), (first, 1), (second, 1)]:
            purchase = wallet.open(Terms(f"mline:{LEDGER.hex()}", provider, price, {}), "http://localhost")
            purchase.set_limit(price)
            for step in range(4):
                order = purchase.sign()
                voucher = order.payload["voucher"]
                pair = provider, voucher["account"]
                best = kept[pair] = max(kept.get(pair, voucher), voucher, key=lambda it: int(it["total"]))
                extra = {"voucher": best, "total": best["total"], "standing": best["total"]}
                purchase.hear(
                    order, Settlement.parse({"success": False, "errorReason": "meterline_short", "extra": extra})
                )
                if step == 1 and has_moves:
                    purchase.follow(f"3/{provider}")
                elif step < 3:
                    purchase.cover(int(best["total"]) + price, most_extra=10**9)
            purchase.end(0)
    assert 1801 < sum(int(voucher["total"]) for voucher in kept.values()) <= first.spent + second.spent <= 2000
