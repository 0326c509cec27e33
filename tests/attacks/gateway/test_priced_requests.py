"""Honest payers of routes that are priced by the request: uploads, broken answers, redirects and credit."""

import asyncio
import io
import socket
import subprocess
import threading
import time
from contextlib import ExitStack

import httpx
import httpx2
import pytest
import requests
from x402 import x402ClientSync

from meterline import async_paying_client, paying_client
from meterline.x402 import ANY_LEDGER, ClientScheme
from parties import Payer, charged, wallet_of
from processes import PATIENCE_S, until
from props import add_routes, is_readable, paused_hub, send, serving, status_of
from receipts import decode
from world import HERE, PRICE


def test_the_body_of_a_get_is_not_dropped(start_gateway, account):
    """Some search APIs take their query there, and a client that streams a body sends it in chunks."""

    def answer(handler):
        is_chunked = handler.headers["transfer-encoding"]
        query = handler.rfile.read(int(handler.rfile.readline(), 16)) if is_chunked else handler.read_body()
        handler.begin()
        handler.wfile.write(query)

    with serving(answer) as api:
        gateway = start_gateway(api)
        payer = Payer(gateway, account)
        for body in [b"tea", iter([b"tea"])]:
            headers = payer.pay(gateway.terms, PRICE)
            assert payer.http.request("GET", f"{gateway.url}/work", content=body, headers=headers).text == "tea"


def test_a_cost_with_a_fraction_of_a_unit_is_not_taken_for_the_most(start_gateway, account):
    def answer(handler):
        handler.begin(content_length="0", x_cost=handler.path.split("?")[1])

    with serving(answer) as api:
        gateway = add_routes(start_gateway(api), '{ path = "/render", most = "$0.05", cost_header = "x-cost" }')
        client = paying_client(wallet_of(account))
        for cost in ["$0.000123", "$0.0001225"]:
            settlement = decode(client.get(f"{gateway.url}/render?{cost}").headers["payment-response"])
            assert int(settlement["extra"]["bill"]["charged"]) <= 123, cost


UPLOAD = """
import { payingFetch, Wallet } from "meterline";
const [key, account, url, size] = process.argv.slice(1);
const paying = payingFetch(Wallet.fromKeyFile(key, { account, perRun: 1_000_000 }));
for (let number = 0; number < 10; number++) {
  const upload = paying(`${url}/${number}`, { method: "POST", body: Buffer.alloc(Number(size)) });
  console.log(await upload.then((response) => response.status, (error) => error.cause?.code));
}
"""


def upload_with_node(account, url, size):
    command = ["node", "--input-type=module", "--eval", UPLOAD, account.key, account.id, url, str(size)]
    return subprocess.run(command, cwd=HERE, capture_output=True, text=True, timeout=PATIENCE_S).stdout.split()


def upload_with_asyncio(account, url, size):
    async def upload(client, number):
        try:
            return str((await client.post(f"{url}/{number}", content=bytes(size))).status_code)
        except httpx2.TransportError as error:
            return repr(error)

    async def upload_all():
        client = async_paying_client(wallet_of(account))
        return [await upload(client, number) for number in range(10)]

    return asyncio.run(upload_all())


@pytest.mark.parametrize("upload", [upload_with_node, upload_with_asyncio])
def test_a_large_upload_is_told_its_price(start_gateway, account, upload):
    def answer(handler):
        handler.read_body()
        handler.begin(content_length="0")

    with serving(answer) as api:
        gateway = add_routes(start_gateway(api), '{ path = "/files/*", per_request = 250 }')
        for size in [1000, 20_000_000]:
            assert upload(account, f"{gateway.url}/files", size) == ["200"] * 10, f"{size} bytes"


@pytest.mark.parametrize("breaker", [None, "the API", "a kill"])
def test_only_a_whole_answer_looks_whole_over_http_1_0(start_gateway, account, breaker):
    """That is how nginx speaks to the gateway, unless it is told otherwise."""
    has_half = threading.Event()

    def answer(handler):
        handler.wfile.write(b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n4\r\nhalf\r\n")
        has_half.wait(PATIENCE_S)
        if not breaker:
            handler.wfile.write(b"0\r\n\r\n")

    with serving(answer) as api:
        gateway = start_gateway(api)
        payment = Payer(gateway, account).pay(gateway.terms, PRICE)["payment-signature"]
        with socket.create_connection(("127.0.0.1", gateway.port), PATIENCE_S) as call:
            call.sendall(f"GET /work HTTP/1.0\r\npayment-signature: {payment}\r\n\r\n".encode())
            until(lambda: call.recv(9999, socket.MSG_PEEK).endswith(b"half"), "the first half")
            call.recv(9999)
            if breaker == "a kill":
                gateway.crash()
            has_half.set()
            with pytest.raises(ConnectionResetError) if breaker else ExitStack():
                assert call.recv(1) == b""


@pytest.mark.parametrize("sent", [b"", b"HTTP/1.1 200 OK\r\ncontent-length: 4\r\n\r\nwo"], ids=["nothing", "half"])
def test_a_payer_that_gives_up_on_a_hung_api_pays_only_if_that_goes_on_to_answer(start_gateway, account, sent):
    whole = b"HTTP/1.1 200 OK\r\ncontent-length: 4\r\n\r\nwork"
    has_hung, has_gone, has_ended = (threading.Semaphore(0) for _ in range(3))

    def answer(handler):
        handler.wfile.write(sent)
        has_hung.release()
        has_gone.acquire(timeout=PATIENCE_S)
        if handler.path.endswith("recovers"):
            handler.wfile.write(whole.removeprefix(sent))
        has_ended.release()

    with serving(answer) as api:
        gateway = start_gateway(api)
        payer = Payer(gateway, account)
        for ending in ["dies", "recovers"]:
            with send(gateway, f"GET /work?{ending}", payer.pay(gateway.terms, PRICE)):
                assert has_hung.acquire(timeout=PATIENCE_S)
                time.sleep(0.2)
            time.sleep(0.5)
            assert charged(gateway) == 0
            has_gone.release()
            assert has_ended.acquire(timeout=PATIENCE_S)
        until(lambda: charged(gateway), "the charge")
        assert charged(gateway) == PRICE


def test_a_payer_that_hangs_up_during_its_payment_has_credit(world, start_gateway, stand_in, account, tag):
    """It gives up while its hub is paused. Its hang-up waits behind its body, which is all sent."""
    gateway = start_gateway(stand_in)
    payer = Payer(gateway, account)
    assert payer.buy_work().status_code == 200
    uploads = [({"content-length": it, **payer.pay(gateway.terms, PRICE)}, bytes(it)) for it in [1, 30_000, 1_000_000]]
    with paused_hub(world):
        calls = [send(gateway, f"POST /work?tag={tag}", *upload) for upload in uploads]
        until(lambda: gateway.metric("till_undecided") == 3, "the payments to leave")
        for call in calls:
            with call:
                # The gateway closes its side once it has seen the hang-up.
                call.shutdown(socket.SHUT_WR)
                assert call.recv(1) == b""
    until(lambda: gateway.metric("till_received_total") == 4 * PRICE, "the receipts")
    time.sleep(0.5)
    assert (gateway.metric("till_owed"), world.work(tag)["calls"]) == (3 * PRICE, 0)


def test_the_adapter_for_requests_pays_for_any_kind_of_body_and_gives_the_whole_answer(start_gateway, account):
    def answer(handler):
        body = handler.read_body()
        handler.begin(set_cookie="kind=green")
        handler.wfile.write(body)

    scheme = ClientScheme(wallet_of(account))
    with serving(answer) as api, requests.Session() as session:
        url = f"{start_gateway(api).url}/work"
        session.mount("http://", scheme.adapter(x402ClientSync().register(ANY_LEDGER, scheme)))
        for body in [b"tea", io.BytesIO(b"tea"), iter([b"t", b"ea"])]:
            assert session.post(url, data=body, timeout=30).text == "tea"
        assert session.post(url, data=b"tea", stream=True).raw.read() == b"tea"
        assert session.cookies["kind"] == "green"


def test_a_payer_whose_deposit_is_spent_can_use_its_credit(world, start_gateway, stand_in):
    gateway = start_gateway(stand_in)
    client = paying_client(wallet_of(world.open_accounts([PRICE])[0]))
    client.get(f"{gateway.url}/work?status=500")
    response = client.get(f"{gateway.url}/work")
    assert response.status_code == 200, response.text


def test_an_answer_that_comes_before_its_requests_body_says_that_the_connection_closes(start_gateway, stand_in):
    """Otherwise a wallet may send its paid request into that connection just as it closes."""
    with send(start_gateway(stand_in), "POST /work", {"content-length": 9}) as call:
        assert b"\r\nconnection: close\r\n" in call.makefile("rb").read()


def test_a_redirect_is_free_if_its_own_method_is_priced_there(start_gateway, account):
    with serving(lambda handler: handler.begin(status=307, location="/items", content_length="0")) as api:
        routes = '{ method = "GET", path = "/items", per_request = 0 }, { path = "/items", per_request = 250 }'
        gateway = add_routes(start_gateway(api), routes)
        payer = Payer(gateway, account)
        for method, due in ("PUT", 0), ("POST", 0), ("GET", PRICE):
            answer = payer.http.request(method, f"{gateway.url}/work", headers=payer.pay(gateway.terms, PRICE))
            assert (answer.status_code, charged(gateway)) == (307, due), method


def test_a_payer_that_gives_up_on_an_api_that_hangs_partway_has_credit(start_gateway, account):
    is_dropped = threading.Event()

    def answer(handler):
        handler.begin(content_length="8")
        handler.wfile.write(b"half")
        handler.rfile.read()
        is_dropped.set()

    with serving(answer) as api:
        gateway = start_gateway(api, settings="upstream_timeout_s = 3")
        with send(gateway, "GET /work", Payer(gateway, account).pay(gateway.terms, PRICE)) as call:
            until(lambda: call.recv(9999, socket.MSG_PEEK).endswith(b"half"), "half of the answer")
        assert is_dropped.wait(PATIENCE_S)
        assert gateway.metric("till_owed") == PRICE


def test_a_connection_of_http_1_0_ends_in_good_order_after_a_whole_answer(start_gateway, account):
    """If it were kept alive, it would be reset later, and a slow reader would lose the answer's end."""

    def answer(handler):
        handler.begin(content_length="4")
        handler.wfile.write(b"work")

    with serving(answer) as api:
        gateway = start_gateway(api)
        payment = Payer(gateway, account).pay(gateway.terms, PRICE)["payment-signature"]
        with socket.create_connection(("127.0.0.1", gateway.port), PATIENCE_S) as call:
            call.sendall(
                f"GET /work HTTP/1.0\r\nconnection: keep-alive\r\npayment-signature: {payment}\r\n\r\n".encode()
            )
            assert call.makefile("rb").read().endswith(b"work")


@pytest.mark.parametrize(
    "settings, body", [("", b"body"), ("upstream_drains_bodies = true", b"body"), ("", b"GET /work HTTP/1.1")]
)
def test_a_crash_is_credit_at_a_server_that_drops_chunking_when_told_to_close(start_gateway, account, settings, body):
    def answer(handler):
        handler.read_body()
        is_chunked = handler.headers["connection"] != "close"
        rest = b"transfer-encoding: chunked\r\n\r\n4\r\nhalf\r\n" if is_chunked else b"\r\nhalf"
        handler.wfile.write(b"HTTP/1.1 200 OK\r\n" + rest)

    with serving(answer) as api:
        gateway = add_routes(start_gateway(api, settings=settings), f'{{ path = "/plain", per_request = {PRICE} }}')
        payer = Payer(gateway, account)
        headers = payer.pay(gateway.terms, PRICE)
        with pytest.raises(httpx.HTTPStatusError if b"HTTP/" in body else httpx.TransportError):
            payer.http.post(f"{gateway.url}/plain", content=body, headers=headers).raise_for_status()
        assert charged(gateway) == 0


def test_a_payer_cannot_make_a_sound_answer_with_no_framing_look_broken(start_gateway, account):
    """The API sends back the request's body, and closes."""
    document = b'{"rows": ["GET /work", "]}"]}'

    def answer(handler):
        handler.begin()
        handler.wfile.write(handler.read_body())

    with serving(answer) as api:
        gateway = start_gateway(api)
        payer = Payer(gateway, account)

        def echo(body):
            return payer.http.post(f"{gateway.url}/work", content=body, headers=payer.pay(gateway.terms, PRICE)).content

        assert (echo(document), charged(gateway)) == (document, PRICE)
        assert (echo(document[:-3]), charged(gateway)) == (document[:-3], 2 * PRICE)


FETCH = """
const [url, payment, uploads] = process.argv.slice(1);
const endless = new ReadableStream({ start: (body) => body.enqueue(new Uint8Array(1)) });
const upload = uploads ? { method: "POST", body: endless, duplex: "half" } : {};
const response = await fetch(url, { headers: { "payment-signature": payment }, ...upload });
console.log(response.status);
console.log(await response.text().catch(() => "broken"));
process.exit();
"""


@pytest.mark.parametrize("cause", ["a stop", "an unread upload"])
def test_node_sees_the_break_in_an_answer_on_a_connection_that_will_close(start_gateway, account, cause):
    """Its `fetch` takes any end for the final chunk if the head says `Connection: close`."""
    has_head = threading.Event()

    def answer(handler):
        if cause == "a stop":
            gateway.process.child.terminate()
            until(refuses_connections, "the signal")
        handler.wfile.write(b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n4\r\nhalf\r\n")
        has_head.wait(PATIENCE_S)

    def refuses_connections():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", gateway.port))

    with serving(answer) as api:
        gateway = start_gateway(api)
        payment = Payer(gateway, account).pay(gateway.terms, PRICE)["payment-signature"]
        arguments = [f"{gateway.url}/work", payment, "" if cause == "a stop" else "uploads"]
        command = ["node", "--input-type=module", "--eval", FETCH, *arguments]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as node:
            status = node.stdout.readline()
            has_head.set()
            assert (status, node.stdout.read()) == ("200\n", "broken\n")


def test_a_provider_can_charge_a_steady_upload_that_never_ends(start_gateway, account):
    """The API names a cost in its 408 on one route. On the other the gateway's deadline comes first."""

    def answer(handler):
        if handler.path == "/named":
            handler.rfile.read(1 << 16)
            handler.begin(status=408, content_length="0", x_cost=str(PRICE))
        handler.rfile.read()

    with serving(answer) as api:
        route = f'{{ path = "/named", most = {PRICE}, cost_header = "x-cost" }}'
        gateway = add_routes(start_gateway(api, settings="upstream_timeout_s = 5"), route)
        payer = Payer(gateway, account)
        for path, expected in [("/named", (408, PRICE)), ("/work", (400, 2 * PRICE))]:
            with send(gateway, f"POST {path}", {"content-length": 1 << 30, **payer.pay(gateway.terms, PRICE)}) as call:
                while not is_readable(call):
                    call.sendall(bytes(2 << 10))
                    time.sleep(0.02)
                assert (status_of(call), charged(gateway)) == expected


def test_a_steady_upload_that_meets_the_apis_deadline_is_credit(start_gateway, account):
    """The payer sends until it is answered, at far more than the least rate."""

    def answer(handler):
        handler.rfile.read(1 << 20)
        handler.begin(status=408, content_length="0")
        handler.rfile.read()

    with serving(answer) as api:
        gateway = start_gateway(api)
        headers = {"content-length": 1 << 30, **Payer(gateway, account).pay(gateway.terms, PRICE)}
        with send(gateway, "POST /work", headers) as call:
            while not is_readable(call):
                call.sendall(bytes(32 << 10))
                time.sleep(0.02)
            assert (status_of(call), charged(gateway)) == (408, 0)
