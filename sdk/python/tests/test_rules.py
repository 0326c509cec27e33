"""Runs sdk/wallet-cases.txt, whose head explains it."""

import json
import struct
import time
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from meterline import PaymentError, Signer, Wallet
from meterline.call import Call
from meterline.messages import Need, decode_header, encode_header
from meterline.offers import OfferCache
from meterline.payment import Reply, Send

CASES = (Path(__file__).parents[2] / "wallet-cases.txt").read_text().strip().split("\n\n")[1:]
LEDGER = b"ledger01"
NETWORK = f"mline:{LEDGER.hex()}"
SIGNER, FORGER = Signer(bytes([1] * 32), "2/5"), Signer(bytes(32), "2/5")
MODEL = dict.fromkeys(["input", "cached", "written", "fee", "templateTokens"], 0)
MODEL |= {"output": 1_000_000, "context": 10_000, "maxOutput": 1000, "prepayPercent": 10}
PRICES = json.dumps({"prices": {"format": "chat", "models": {"m": MODEL}}}).encode()
FOLLOW_UP = "/?meterline-call=" + "0" * 32


def bill(charged):
    return {"usage": {"input": 0, "cached": 0, "written": 0, "output": int(charged)}, "charged": charged}


def key_of(byte):
    return Ed25519PrivateKey.from_private_bytes(bytes([int(byte)] * 32))


def signed_move(key, old, new, expires=2**32 - 1):
    accounts = struct.pack("<HIHII", *map(int, f"{old}/{new}/{expires}".split("/")))
    return {"to": new, "expires": int(expires), "signature": key_of(key).sign(b"\x04MLa1" + LEDGER + accounts).hex()}


class Caller:
    """One call, with the test in the place of its transport."""

    def __init__(
        self, wallet, price, is_model=False, origin="https://api.example", stream=None, provider="7", ledger="ledger01"
    ):
        self.offer, self.paused = {"price": price, "provider": provider, "ledger": ledger}, 0
        self.is_model, self.is_stream, self.orders = is_model, bool(stream), []
        body = json.dumps({"model": "m", "max_tokens": int(price), "stream": self.is_stream}).encode()
        self.call = Call(wallet, OfferCache(), ("POST", origin, "/"), origin, body)
        self.flow = self.call.start()
        next(self.flow)

    def name_terms(self, **changes):
        self.offer |= changes
        terms = {
            "scheme": "batch-settlement",
            "network": f"mline:{self.offer['ledger'].encode().hex()}",
            "asset": "meterline",
        }
        terms |= {"amount": self.offer["price"], "payTo": self.offer["provider"]}
        terms["extra"] = {"pricesId": "1"} if self.is_model else {}
        return self.go_on(Reply(402, {"payment-required": encode_header({"accepts": [terms]})}, PRICES))

    def settle(self, code, amount=None, due=None, charged=None, forged=None, **extra):
        extra = {"standing": "0", **extra, "total": forged or extra["total"]}
        extra["voucher"] = (FORGER if forged else SIGNER).sign(LEDGER, 7, int(extra["total"])).to_json()
        extra |= {"due": due and {"url": FOLLOW_UP, "limit": due}, "bill": charged and bill(charged)}
        if "movedTo" in extra:
            moves = extra.get("signed", f"1:{self.account}:{extra['movedTo']}")
            extra["moves"] = [signed_move(*it.split(":")) for it in moves.split(",") if it]
        if "receipt" in extra:
            extra["receipt"] = struct.pack("<18xQQ", *map(int, extra["receipt"].split(".."))).hex()
        extra |= {name[5:]: json.loads(it) for name, it in extra.items() if name.startswith("json.")}
        settlement = {"success": code == "paid", "errorReason": code, "amount": amount, "extra": extra}
        headers = {"payment-response": encode_header(settlement), "content-type": "text/event-stream" * self.is_stream}
        return self.go_on(Reply(200 if code == "paid" and not due else 402, headers))

    def go_on(self, reply=None):
        try:
            for _ in range(10):
                if isinstance(step := self.flow.send(reply), Send):
                    payload = decode_header(step.payment)["payload"]
                    self.reserve = payload.get("reserve", "none")
                    self.account = payload["voucher"]["account"]
                    self.orders.append(order := payload["order"])
                    return "declines" if step.method == "DELETE" else f"{payload['voucher']['total']}/{order['limit']}"
                self.paused += step
        except StopIteration:
            return "done"
        except PaymentError as error:
            return error.code
        except ConnectionError:
            return "lost"
        return "waits"


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.splitlines()[0][2:])
def test_rules(case, monkeypatch, tmp_path):
    calls, told, total, now = {}, [], "0", 0
    monkeypatch.setattr(time, "monotonic", lambda: now)
    monkeypatch.setattr(time, "time", lambda: now)
    monkeypatch.setattr(time, "time_ns", lambda: int(now * 10**9))
    lines = case.splitlines()[:0:-1]
    while lines:
        line = lines.pop()
        command, _, expected = line.partition(" -> ")
        options = dict(word.split("=") for word in command.split() if "=" in word)
        seconds, timed = options.pop("for", None), calls.get(command.split()[0])
        now, result, paused = now + (0 if seconds else 0.001), "", timed and timed.paused
        match [word for word in command.split() if "=" not in word]:
            case ["wallet", budget]:
                origins = options.pop("origins").split(",") if "origins" in options else "any"
                settings = {"origins": origins, "exclusive": bool(options.pop("exclusive", None))}
                settings["network"] = NETWORK if origins == "any" else None
                if "owner" in options:
                    settings["owner"] = key_of(options.pop("owner")).public_key().public_bytes_raw().hex()
                settings["budget" if options.pop("lasting", None) else "per_run"] = int(budget)
                limits = {name: int(value) for name, value in options.items()}
                (signer := SIGNER.for_account(SIGNER.account)).file = str(tmp_path / "key")
                wallet = Wallet(signer, on_payment=told.append, **settings, **limits)
            case ["known", total]:
                (caller := Caller(wallet, "1", **options)).name_terms()
                caller.settle("meterline_refused", total=total, standing=total)
            case ["after", passed]:
                now += int(passed)
            case ["spent", amount]:
                assert wallet.spent == int(amount)
            case ["told", *payments]:
                assert [f"{it.status}:{it.amount}" for it in told] == payments
            case [name, "costs" | "asks" as verb, price]:
                calls[name] = Caller(wallet, price, verb == "asks", **options)
                result = calls[name].name_terms()
            case [name, "terms"]:
                result = calls[name].name_terms(**options)
            case [name, "lists", *others]:
                assert calls[name].orders[-1]["unanswered"] == [calls[it].orders[-1]["call"] for it in others], line
            case [name, "has", ids, seq]:
                orders = calls[name].orders
                assert (len({it["call"] for it in orders}), orders[-1]["seq"]) == (int(ids), int(seq))
            case [name, "reserves", amount]:
                assert calls[name].reserve == amount, line
            case [name, "from", account]:
                assert calls[name].account == account, line
            case [name, "dated", date]:
                assert int(calls[name].orders[-1]["call"][:12], 16) == 1000 * int(date)
            case [name, "needs", limit]:
                calls[name].flow = calls[name].call.top_up(Need(FOLLOW_UP, int(limit), int(options.get("least", 0))))
                result = calls[name].go_on()
            case [name, "billed", charge]:
                calls[name].call.check_bill(bill(charge))
            case [name, "resumes"]:
                result = calls[name].go_on()
            case [name, "404" | "503" | "524" as status]:
                result = calls[name].go_on(Reply(int(status)))
            case [name, "lost"]:
                result = calls[name].go_on(Reply(error=ConnectionError()))
            case [name, code]:
                total = options.setdefault("total", total)
                options["ended"] = [calls[it].orders[-1]["call"] for it in options.get("ended", "")]
                result = calls[name].settle(code, **options)
            case _:
                pytest.fail(line)
        if seconds and "/" in result:
            now += timed.paused - paused
            assert timed.paused < int(seconds) + 2, line
            lines.append(line)
            continue
        assert result == expected and (not seconds or timed.paused >= int(seconds)), line


def test_one_instance_with_no_store_costs_little_time_and_a_whole_outage_few_requests():
    caller = Caller(Wallet(SIGNER, per_run=1000, origins="any", network=NETWORK), "10")
    caller.name_terms()
    busy = encode_header({"success": False, "errorReason": "meterline_busy", "extra": {"outage": "store"}})

    def pause_after_outage():
        pause = caller.flow.send(Reply(503, {"payment-response": busy}))
        caller.go_on()
        return pause

    for need in range(1, 11):
        assert pause_after_outage() < 0.1
        assert caller.settle("meterline_short", total="0", need=str(need)) == f"{need}/10"
    assert sum(pause_after_outage() for _ in range(15)) > 10


def test_a_stream_pays_what_is_left_without_waiting_for_another_call(monkeypatch, tmp_path):
    case = """#
wallet 230 exclusive=yes
known 0
a asks 1000 stream=yes -> 100/100
a paid total=100 -> done
b costs 10 -> 110/10
a needs 300 least=180 -> 110/300
a meterline_short total=110 need=310 -> 230/220"""
    test_rules(case, monkeypatch, tmp_path)
