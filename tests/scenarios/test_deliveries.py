"""A payer pays for what has left the gateway or can be fetched again, whether its connection or the store fails."""

import base64
import json
import signal
import socket
import subprocess
import time
from contextlib import suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse
from queue import Queue
from select import select
from threading import Event, Thread
from typing import Any

import pytest

from callers import Signer
from disks import mount
from fleet import PRICE, Api, Fleet, require, until, within
from gateways import rest_of
from meterline import Wallet, new_call_id, paying_client
from proxies import Proxy
from shop import Shop

MIB = 1 << 20
#: A token costs 1, and each call is funded in full.
MODEL = 'server = "vllm"\nmodel = [{ name = "tiny", input = 0, output = "$1 / 1M", max_output = 1000 }]'
UNSTORED = "store_answers = false"
#: Longer than a call waits for its charge.
LONG_OUTAGE_S = 28


class Scripted(Api):
    """It sends what the test puts into `parts`, up to a None."""

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["content-length"] or 0))
        self.server.calls.put(self.path)
        for part in iter(self.server.parts.get, None):
            with suppress(OSError):
                self.wfile.write(part)


def head(length: int | None, kind: str = "application/json") -> bytes:
    framing = "transfer-encoding: chunked" if length is None else f"content-length: {length}"
    return f"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-type: {kind}\r\n{framing}\r\n\r\n".encode()


def chunk(data: bytes) -> bytes:
    return b"%x\r\n%s\r\n" % (len(data), data)


def report(tokens: int, kind: str | None) -> bytes:
    choices = [{"index": 0, kind: {"content": "word"}}] if kind else []
    return json.dumps({"choices": choices, "usage": {"prompt_tokens": 1, "completion_tokens": tokens}}).encode()


def event(tokens: int, kind: str | None = "delta") -> bytes:
    return chunk(b"data: %s\n\n" % report(tokens, kind))


class Call:
    """One call, whose voucher's total is its own price. So any later one spends credit."""

    def __init__(self, fleet: Fleet, gate: str, question: dict[str, Any] | None = None) -> None:
        self.api, self.address, self.id, self.seq = fleet.api, gate.removeprefix("http://"), new_call_id(), 0
        self.path = "/v1/chat/completions" if question else "/work"
        self.body = question and json.dumps({"model": "tiny", "messages": [], **question})
        self.signer = Signer(fleet, json.load(self.send({}).getresponse())["accepts"][0], gate)
        self.total = int(self.signer.terms["amount"])

    def send(self, headers: dict[str, bytes]) -> HTTPConnection:
        connection = HTTPConnection(self.address, timeout=90)
        connection.request("POST", self.path, self.body, headers)
        return connection

    def order(self) -> HTTPConnection:
        self.seq += 1
        return self.send({"payment-signature": self.signer.header(self.total, call=self.id, seq=self.seq)})

    def start(self) -> HTTPConnection:
        connection = self.order()
        self.api.calls.get(timeout=60)
        return connection

    def start_and_hang_up(self) -> None:
        with self.start().sock as connection:
            connection.shutdown(socket.SHUT_WR)
            require(connection.recv(1) == b"", "the gateway closes its side once it has seen the hang-up")

    def answer(self, *parts: bytes | None) -> None:
        for part in parts:
            self.api.parts.put(part)

    def retry(self) -> HTTPResponse:
        return until("the call's end", lambda: (it := self.order().getresponse()).status not in (409, 503) and it)

    def charge(self) -> int:
        """What a retry is told, if the call has no answer to give."""
        assert (answer := self.retry()).status == 410
        return int(json.loads(base64.b64decode(answer.headers["payment-response"]))["extra"]["bill"]["charged"])


@pytest.fixture(autouse=True)
def api(fleet: Fleet, shop: Shop) -> None:
    fleet.launch()
    server = shop.serve(Scripted)
    server.calls, server.parts = Queue(), Queue()


@pytest.mark.parametrize("store", ["file", "database"])
def test_a_large_answer_that_was_lost_is_given_to_its_retry(fleet: Fleet, shop: Shop, store: str) -> None:
    gate, body = fleet.gate() if store == "file" else shop.start(0), bytes(range(256)) * (16 * MIB // 256)
    call = Call(fleet, gate)
    call.start_and_hang_up()
    call.answer(head(len(body)), body, None)
    for length in 1000, len(body):
        with call.retry() as answer:
            assert (answer.status, answer.read(length) == body[:length]) == (200, True)
    assert (int(fleet.spent()), fleet.api.calls.qsize()) == (PRICE, 0)


class NarrowCall(Call):
    """Its sockets hold so little that the gateway sees each read."""

    def send(self, headers: dict[str, bytes]) -> HTTPConnection:
        connection = HTTPConnection(self.address)
        connection.sock = socket.socket()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16_384)
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1000)
        connection.sock.settimeout(90)
        connection.sock.connect((connection.host, connection.port))
        connection.request("POST", self.path, self.body, headers)
        return connection


NO_CONFIRMATIONS = """
    CREATE FUNCTION meterline.refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$;
    CREATE TRIGGER refuse BEFORE UPDATE ON meterline.call FOR EACH ROW WHEN (OLD.deadline_ms IS NOT NULL)
    EXECUTE FUNCTION meterline.refuse()"""


def test_a_retry_waits_for_the_request_that_is_sending_and_takes_over_at_its_death(fleet: Fleet, shop: Shop) -> None:
    """The first instance is killed with its answer unconfirmed, and the test decides when its lease ends."""
    call, sql = Call(fleet, shop.start(0)), shop.database.sql
    _first = call.start()
    sql(NO_CONFIRMATIONS)
    call.answer(head(4) + b"work", None)
    until("the answer", lambda: sql("SELECT count(*) FROM meterline.answer") == "1")
    shop.kill(0)
    sql("DROP TRIGGER refuse ON meterline.call; UPDATE meterline.lease SET until_ms = until_ms + 3600000")
    dead = sql("SELECT instance FROM meterline.lease")
    shop.start(0)
    # A repeated payment for a due answer must not be taken for a top-up, whose reply has no answer.
    for path in f"/work?meterline-call={call.id}", "/work":
        call.path = path
        assert call.order().getresponse().status == 409
    sql(f"DELETE FROM meterline.lease WHERE instance = {dead}")
    assert call.retry().read() == b"work"
    assert (shop.books(), fleet.api.calls.qsize()) == ((PRICE, PRICE), 0)


def is_turned_away(call: Call, other: NarrowCall) -> bool:
    """Retries `call` between 32 slow readers, which fill the memory for answers, and retries that crowd it out."""
    readers, waiting, is_done = [], [], Event()

    def read_slowly() -> None:
        while not is_done.wait(0.05):
            for reader in select(readers, [], [], 0)[0]:
                with suppress(OSError):
                    reader.recv(16_384)

    (reading := Thread(target=read_slowly)).start()
    try:
        for _ in range(32):
            (reader := other.order().sock).recv(1)
            readers.append(reader)
        retry = call.order()
        while len(waiting) < 32 and not select([retry.sock], [], [], 0.2)[0]:
            waiting.append(other.order().sock)
        return b"too many answers" in retry.getresponse().read(200)
    finally:
        is_done.set()
        reading.join()
        for connection in readers + waiting:
            connection.close()


def test_a_retry_that_is_turned_away_for_memory_keeps_its_refund(fleet: Fleet, shop: Shop) -> None:
    gate, sql = shop.start(0), shop.database.sql

    def lose_answer(lost: Call, count: int) -> Call:
        lost.total *= count
        lost.start_and_hang_up()
        lost.answer(head(16 * MIB), bytes(16 * MIB), None)
        until("the answer", lambda: sql("SELECT count(*) FROM meterline.answer") == str(count))
        return lost

    other = lose_answer(NarrowCall(fleet, gate), 1)
    # If the machine holds a reader up, the retry gets its room and its answer. Another call then takes its place.
    calls = (lose_answer(Call(fleet, gate), count) for count in range(2, 12))
    call = next(it for it in calls if is_turned_away(it, other))
    # A gateway that stops tells the store of every delivery first.
    shop.stop(0)
    sql("DELETE FROM meterline.answer")
    shop.start(0)
    assert call.charge() == 0


def test_stored_answers_do_not_fill_a_small_disk(fleet: Fleet) -> None:
    (folder := fleet.folder / "gate-data").mkdir()
    mount("-t", "tmpfs", "-o", "size=64m", "store", folder)
    try:
        gate, body = fleet.gate(), bytes(4 * MIB)
        wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=20 * PRICE)
        with paying_client(wallet) as client:
            for _ in range(20):
                fleet.api.parts.put(head(len(body)) + body)
                fleet.api.parts.put(None)
                assert len(client.post(f"{gate}/work").content) == len(body)
    finally:
        subprocess.run(["umount", "--lazy", folder])


def test_a_wallet_gets_the_rest_of_an_answer_of_unknown_length_that_broke_off(fleet: Fleet) -> None:
    gate, parts = fleet.gate(), fleet.api.parts
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=PRICE)
    parts.put(head(None) + chunk(b"a" * MIB))
    with paying_client(wallet) as client, client.stream("POST", f"{gate}/work") as answer:
        first = next(pieces := answer.iter_bytes())
        answer.extensions["network_stream"].get_extra_info("socket").shutdown(socket.SHUT_RDWR)
        parts.put(chunk(b"b" * MIB) + chunk(b""))
        parts.put(None)
        assert first + b"".join(pieces) == b"a" * MIB + b"b" * MIB
    assert (int(fleet.spent()), fleet.api.calls.qsize()) == (PRICE, 1)


@pytest.mark.parametrize("case", ["too large", "not stored", "chunks, not stored", "a model's, not stored"])
def test_an_answer_that_neither_left_nor_is_kept_is_free(fleet: Fleet, shop: Shop, case: str) -> None:
    gate = shop.start(0, f"{MODEL}\n{UNSTORED * ('not stored' in case)}")
    call = Call(fleet, gate, {"stream": False} if "model" in case else None)
    body = bytes(17 * MIB) if case == "too large" else report(300, "message")
    call.start_and_hang_up()
    call.answer(head(None) + chunk(body) + chunk(b"") if "chunks" in case else head(len(body)) + body, None)
    assert (call.charge(), shop.books()[1]) == (0, 0)


@pytest.mark.parametrize("is_chunked", [False, True])
def test_a_broken_answer_that_is_not_kept_costs_the_share_that_left(fleet: Fleet, shop: Shop, is_chunked: bool) -> None:
    call, piece = Call(fleet, shop.start(0)), bytes(MIB)
    connection = call.start()
    parts = [head(None), *[chunk(piece)] * 125, chunk(b"")] if is_chunked else [head(125 * MIB), *[piece] * 125]
    call.answer(*parts[:101])
    with connection.getresponse() as answer:
        answer.read(100 * MIB)
        connection.sock.shutdown(socket.SHUT_WR)
        with suppress(ConnectionResetError):
            while connection.sock.recv(100):
                pass
    call.answer(*parts[101:], None)
    assert (call.charge(), shop.books()[1]) == (200, 200)


# known limit: journal/bugs/gateways/unpaid-work.md
def test_lost_answers_are_free_and_the_same_money_starts_only_eleven(fleet: Fleet) -> None:
    gate, charges = fleet.gate(settings=UNSTORED), []
    for _ in range(11):
        call = Call(fleet, gate)
        call.start_and_hang_up()
        call.answer(head(4) + b"work", None)
        charges.append(call.charge())
    assert charges == [0] * 11
    fleet.kill("gate"), fleet.gate(settings=UNSTORED)
    call = Call(fleet, gate)
    assert (call.order().getresponse().status, fleet.api.calls.qsize()) == (402, 0)
    call.total += PRICE // 10
    connection = call.start()
    call.answer(head(4) + b"work", None)
    assert connection.getresponse().read() == b"work"


class Outage:
    """The database crashes, or one instance is cut off from it until the other has closed its calls."""

    def __init__(self, fleet: Fleet, shop: Shop, fault: str, settings: str = MODEL) -> None:
        self.shop, self.is_crash = shop, fault == "crash"
        self.link = Proxy(address := fleet.address(), shop.database.address)
        self.gate = shop.start(0, settings, shop.database.url().replace(shop.database.address, address))
        shop.start(1, settings)

    def begin(self) -> None:
        if self.is_crash:
            self.shop.database.kill()
        else:
            self.link.mutes_after = 0
            until("the cut", lambda: self.shop.readiness(0)[0] == 503)

    def end(self) -> None:
        if self.is_crash:
            self.shop.database.start()
        until("the call's end", lambda: self.shop.database.sql("SELECT count(instance) FROM meterline.call") == "0")
        self.link.mutes_after = None


def read_word(answer: HTTPResponse) -> bool:
    with suppress(OSError, HTTPException):
        return any(b"word" in line for line in answer)
    return False


@pytest.mark.parametrize("fault", ["crash", "cut"])
def test_what_a_stream_released_in_an_outage_is_charged_afterwards(fleet: Fleet, shop: Shop, fault: str) -> None:
    outage = Outage(fleet, shop, fault)
    call = Call(fleet, outage.gate, {"stream": True})
    call.answer(head(None, "text/event-stream"), event(10))
    require(read_word(answer := call.start().getresponse()))
    outage.begin()
    call.answer(event(300) + event(300, None) + chunk(b"data: [DONE]\n\n") + chunk(b""), None)
    require(read_word(answer) and not read_word(answer))
    outage.end()
    assert within(60, lambda: shop.books()[1] == 300), shop.books()


def test_a_stream_stops_100_tokens_ahead_of_its_store_so_that_a_kill_loses_no_more(fleet: Fleet, shop: Shop) -> None:
    call = Call(fleet, shop.start(0, MODEL), {"stream": True})
    call.answer(head(None, "text/event-stream"))
    answer = call.start().getresponse()
    shop.database.pause()
    call.answer(b"".join(map(event, range(1, 1001))))
    require(all(read_word(answer) for _ in range(100)))
    time.sleep(1)
    shop.kill(0)
    shop.database.resume()
    assert not read_word(answer)


@pytest.mark.parametrize("fault", ["crash", "cut"])
def test_a_large_answer_does_not_begin_in_an_outage(fleet: Fleet, shop: Shop, fault: str) -> None:
    outage = Outage(fleet, shop, fault)
    connection = (call := Call(fleet, outage.gate)).start()
    outage.begin()
    call.answer(head(3 * MIB), bytes(3 * MIB), None)
    assert connection.getresponse().status == 503
    outage.end()
    assert (call.charge(), shop.books()[1]) == (0, 0)


@pytest.mark.parametrize(("fault", "is_killed"), [("crash", False), ("cut", False), ("crash", True)])
def test_a_large_answer_that_an_outage_meets_ends_and_is_charged_unless_its_gateway_dies_too(
    fleet: Fleet, shop: Shop, fault: str, is_killed: bool
) -> None:
    outage = Outage(fleet, shop, fault)
    call = Call(fleet, outage.gate)
    call.answer(head(3 * MIB), bytes(MIB))
    (answer := call.start().getresponse()).read(MIB)
    outage.begin()
    call.answer(bytes(2 * MIB), None)
    assert len(answer.read(2 * MIB)) == 2 * MIB
    if is_killed:
        shop.kill(0)
    elif fault == "crash":
        time.sleep(LONG_OUTAGE_S)
    outage.end()
    assert within(60, lambda: shop.books() == (PRICE, 0 if is_killed else PRICE)), shop.books()


def pause_within_an_answer(fleet: Fleet, shop: Shop, is_spent: bool) -> tuple[Call, str]:
    """Another instance closes the call, and its payer may spend that credit. Also gives the body that came."""
    gate, other = shop.start(0), shop.start(1)
    (call := Call(fleet, gate)).answer(head(None), chunk(b"first"))
    first = (answer := call.start().getresponse()).read(5).decode()
    shop.kill(0, how=signal.SIGSTOP)
    until("the call's end", lambda: shop.database.sql("SELECT count(instance) FROM meterline.call") == "0")
    if is_spent:
        call.api.parts, held = Queue(), call.api.parts
        call.answer(head(4), b"work", None)
        shop.sell(other, 1)
        call.api.parts = held
    shop.kill(0, how=signal.SIGCONT)
    until("the instance", lambda: shop.readiness(0)[0] == 200)
    call.answer(chunk(b"x" * MIB), chunk(b""), None)
    return call, first + rest_of(answer)


def test_an_answer_that_is_charged_after_a_pause_is_kept_for_its_retry(fleet: Fleet, shop: Shop) -> None:
    call, body = pause_within_an_answer(fleet, shop, is_spent=False)
    until("the charge", lambda: shop.books() == (PRICE, PRICE))
    assert within(30, lambda: rest_of(call.retry()) == body)
    assert (len(body), shop.books()) == (5 + MIB, (PRICE, PRICE))


def test_a_gateway_that_was_paused_gives_no_more_of_an_answer_away(fleet: Fleet, shop: Shop, trigger: bool) -> None:
    """Trigger: the payer has spent the closed call's funds, so the one price that it has paid is for another call."""
    _, body = pause_within_an_answer(fleet, shop, is_spent=trigger)
    until("one charge", lambda: shop.books() == (PRICE, PRICE))
    assert (length := len(body)) == (5 if trigger else 5 + MIB), length


@pytest.mark.xfail(reason="known bug: journal/bugs/stores/some-calls-are-not-handed-back.md")
@pytest.mark.parametrize("case", ["not kept", "large"])
def test_no_answer_waits_10_s_at_an_instance_with_no_store(fleet: Fleet, shop: Shop, trigger: bool, case: str) -> None:
    """Without its trigger, the answer is small and is kept."""
    settings, size = (UNSTORED, 4) if case == "not kept" else ("", MIB)
    outage = Outage(fleet, shop, "cut", settings * trigger)
    connection = (call := Call(fleet, outage.gate)).start()
    outage.begin()
    call.answer(head(size := size if trigger else 4) + bytes(size), None)
    assert select([connection.sock], [], [], 10)[0]
