"""Strangers and dead hubs that try to use up what other payers need."""

import asyncio
import json
import signal
import socket
import threading
import time
from contextlib import ExitStack, contextmanager, suppress

import httpx
import pytest

from parties import CHAT, Payer, ask, read_stream
from processes import PATIENCE_S, memory_kib, until
from props import is_readable, send, serving, status_of
from world import PRICE, numbered

CAP = 1_000_000
#: More than the 16,384 undecided payments that all payers of a gateway once shared.
FLOOD = 17_000
CONNECTIONS = 500


def flood(gateway, headers):
    """Sends each payment on a connection of its own, and hangs up unless it is answered soon."""

    async def keep_sending(queue):
        for header in queue:
            reader, writer = await asyncio.open_connection("127.0.0.1", gateway.port)
            writer.write(f"GET /work HTTP/1.1\r\nhost: gateway\r\npayment-signature: {header}\r\n\r\n".encode())
            with suppress(TimeoutError):
                await asyncio.wait_for(reader.readline(), 0.2)
            writer.close()

    async def send_all():
        queue = iter(headers)
        await asyncio.gather(*(keep_sending(queue) for _ in range(CONNECTIONS)))

    asyncio.run(send_all())


@contextmanager
def served_throughout(payer):
    """An honest payer keeps buying during the block and once after it. Not one of its requests may fail."""
    statuses = [payer.buy_work().status_code]
    is_over = threading.Event()

    def keep_buying():
        while not is_over.wait(0.02):
            statuses.append(payer.buy_work().status_code)

    thread = threading.Thread(target=keep_buying)
    thread.start()
    try:
        yield
        assert thread.is_alive()
    finally:
        is_over.set()
        thread.join()
    statuses.append(payer.buy_work().status_code)
    assert set(statuses) == {200}


def assert_open_after_a_restart(gateway, payer):
    assert gateway.is_ready()
    gateway.crash()
    gateway.start()
    assert payer.buy_work().status_code == 200 and gateway.is_ready()


@pytest.mark.parametrize("step", [CAP, CAP // 100], ids=["steps of the cap", "steps that add up to it"])
def test_a_stranger_with_no_money_cannot_shut_a_gateway(world, start_gateway, stand_in, account, step):
    gateway = start_gateway(stand_in, settings=f"cap = {CAP}")
    honest = Payer(gateway, account)
    # It shares the honest payer's hub. The ledger opens no account for less than one unit.
    stranger = Payer(gateway, world.open_accounts([1])[0])
    headers = [stranger.header(gateway.terms, step + number, PRICE) for number in range(FLOOD)]
    with served_throughout(honest):
        flood(gateway, headers)
    assert_open_after_a_restart(gateway, honest)


def test_a_hub_that_is_down_does_not_shut_a_gateway_to_other_hubs(world, start_gateway, stand_in, account):
    gateway = start_gateway(stand_in)
    honest = Payer(gateway, account)
    stranded = [Payer(gateway, it) for it in world.open_accounts([PRICE] * 10, hub=2)]
    assert all(payer.buy_work().status_code == 200 for payer in stranded)
    totals = range(2 * PRICE, (2 + FLOOD // len(stranded)) * PRICE, PRICE)
    headers = [payer.header(gateway.terms, total, PRICE) for total in totals for payer in stranded]
    for replica in range(3):
        world.kill(2, replica, signal.SIGSTOP)
    try:
        with served_throughout(honest):
            flood(gateway, headers)
        assert gateway.metric("till_undecided") > 0
        assert_open_after_a_restart(gateway, honest)
    finally:
        for replica in range(3):
            world.kill(2, replica, signal.SIGCONT)


@pytest.mark.parametrize("holder", ["idle", "half a request", "paid, with a stalled upload"])
def test_connections_that_are_held_open_keep_no_payer_out(world, start_gateway, stand_in, account, tag, holder):
    gateway = start_gateway(stand_in, "vllm", "max_connections = 64")
    honest = Payer(gateway, account)
    hog = Payer(gateway, world.open_accounts([100 * PRICE])[0]) if holder.startswith("paid") else None

    def opening():
        if not hog:
            return "" if holder == "idle" else "GET /work HTTP/1.1\r\n"
        payment = hog.pay(gateway.terms, PRICE)["payment-signature"]
        return f"POST /work?ms=600000 HTTP/1.1\r\nhost: a\r\ncontent-length: 9\r\npayment-signature: {payment}\r\n\r\n"

    with ExitStack() as stack:
        stream = stack.enter_context(honest.begin(ask(f"tag={tag} hold=10 tokens=20", stream=True)))
        for _ in range(100):
            stack.enter_context(socket.create_connection(("127.0.0.1", gateway.port))).sendall(opening().encode())
        # It comes on a new connection, behind all of those, and long before their timeout of 60 s.
        served = httpx.get(f"{gateway.url}/work", headers=honest.pay(gateway.terms, PRICE), timeout=30)
        assert served.status_code == 200
        world.http.get(f"{stand_in}/release", params={"tag": tag})
        assert read_stream(stream, honest.top_up).text == numbered(20), "the oldest connection of all was safe"


def test_a_payer_that_abandons_its_calls_cannot_take_the_places_of_all_calls(world, start_gateway, stand_in, account):
    """An answer that waits for its money is in the store, and keeps no place."""
    gateway = start_gateway(stand_in, settings="max_connections = 64", model="prepay_percent = 0")
    hog = Payer(gateway, world.open_accounts([1_000_000])[0])
    hauls = [hog.call(ask(""), on_need=lambda need: None) for _ in range(100)]
    honest = Payer(gateway, account)
    assert honest.offer(ask("")).status_code == 402
    assert honest.call(ask("", max_tokens=10), on_need=honest.top_up).status == 200
    assert [haul.status for haul in hauls] == [402] * 100
    assert all(haul.due for haul in hauls)


@pytest.fixture(scope="module")
def gang(world):
    """Enough accounts to take all of 64 places, even if each gets only the few that are kept for it."""
    return world.open_accounts([1_000_000] * 12)


@pytest.mark.parametrize("held", ["unpaid answers", "unpaid streams", "trickled uploads", "unread answers"])
def test_many_signers_together_cannot_keep_every_place(start_gateway, stand_in, account, gang, held):
    gateway = start_gateway(stand_in, "vllm", "max_connections = 64", "prepay_percent = 0")
    hogs = [Payer(gateway, it) for it in gang]
    offers = {it: hogs[0].offer(ask("", stream=it)).json() for it in (False, True)}

    def request(hog):
        if held == "trickled uploads":
            payment = hog.pay(gateway.terms, PRICE)["payment-signature"]
            return f"POST /work?ms=600000 HTTP/1.1\r\ncontent-length: 9999\r\npayment-signature: {payment}\r\n\r\n"
        if held == "unread answers":
            payment = hog.pay(gateway.terms, PRICE)["payment-signature"]
            return f"GET /work?mib=16 HTTP/1.1\r\npayment-signature: {payment}\r\n\r\n"
        is_stream = held == "unpaid streams"
        offer, body = offers[is_stream], json.dumps(ask("", stream=is_stream))
        first = offer["call"]["first"]
        payment = hog.pay({**offer["accepts"][0], "amount": first}, int(first))["payment-signature"]
        return f"POST {CHAT} HTTP/1.1\r\ncontent-length: {len(body)}\r\npayment-signature: {payment}\r\n\r\n{body}"

    with ExitStack() as stack:
        connections = []
        for number in range(64):
            connections.append(stack.enter_context(socket.create_connection(("127.0.0.1", gateway.port))))
            connections[-1].sendall(request(hogs[number % len(hogs)]).encode())
            until(lambda paid=number + 1: gateway.metric("till_payments_total", "paid") == paid, "a receipt")
        is_over = threading.Event()
        stack.callback(is_over.set)

        def trickle():
            while held == "trickled uploads" and not is_over.wait(0.2):
                for connection in connections:
                    with suppress(OSError):
                        connection.send(b" ")

        threading.Thread(target=trickle).start()
        # The gateway used to wait a minute for each of them. Now the first give way after two seconds.
        time.sleep(5)
        honest = Payer(gateway, account)
        honest.http = stack.enter_context(httpx.Client(timeout=30))
        assert honest.call(ask("", max_tokens=10), on_need=honest.top_up).status == 200


def test_stalled_uploads_neither_fill_the_memory_nor_keep_large_prompts_out(start_gateway, stand_in, account):
    gateway = start_gateway(stand_in)
    size = 4_000_000
    request = f"POST {CHAT} HTTP/1.1\r\nhost: gateway\r\ncontent-length: {size + 1}\r\n\r\n".encode() + b" " * size
    with ExitStack() as stack:
        uploads = []
        for _ in range(250):
            uploads.append(stack.enter_context(socket.create_connection(("127.0.0.1", gateway.port), PATIENCE_S)))
            with suppress(ConnectionError):
                uploads[-1].sendall(request)
        assert uploads[0].recv(12) == b"HTTP/1.1 503"
        assert Payer(gateway, account).call(ask("word " * 200_000, max_tokens=1)).status == 200
        peak_kb = memory_kib(gateway.process.child.pid, "VmHWM")
        assert peak_kb * 1024 < len(uploads) * size * 0.7
    assert httpx.get(f"{gateway.url}/work").status_code == 402


def test_prompts_that_the_server_has_not_read_are_within_a_budget(world, start_gateway, account):
    """The server reads the first 20 and holds their answers back, and then reads no more. 256 MiB hold 16 prompts."""
    calls, is_over = [], threading.Event()

    def answer(handler):
        calls.append(len(calls) < 20 and len(handler.read_body()))
        is_over.wait(10 * PATIENCE_S)

    with serving(answer) as server:
        gateway = start_gateway(server, settings="max_prompt_bytes = 16_777_216", model="context = 8192")
        payer, body = Payer(gateway, account), json.dumps(ask("x" * 16_000_000, max_tokens=1))
        offer = payer.offer(body).json()
        terms = {**offer["accepts"][0], "amount": offer["call"]["first"]}
        for number in range(40):
            headers = {"content-length": len(body), **payer.pay(terms, int(terms["amount"]))}
            with send(gateway, f"POST {CHAT}", headers, body.encode()) as call:
                until(lambda number=number, call=call: len(calls) > number or is_readable(call), "the call")
                if is_readable(call):
                    assert status_of(call) == 503
        is_over.set()
        assert len(calls) == 20 + 16
