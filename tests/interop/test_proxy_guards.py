"""What the paying proxy refuses, and what it lets a site see. The sites here are mocks, and need no cluster."""

import shutil
import subprocess
import threading
from collections.abc import Iterator
from http.server import ThreadingHTTPServer
from pathlib import Path

import httpx
import pytest

from market import Handler
from processes import Process
from proxies import API_KEY, Proxy, code, forget, write_secret
from receipts import decode, encode
from world import HERE, PRICE, PROGRAM

NETWORK, SIGNER = "mline:" + "0" * 16, "07" * 32


class Site(ThreadingHTTPServer):
    """`/paid` gives the next of `answers` and breaks off, but for the last. Any other path redirects there."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.requests: list[Handler] = []
        self.answers = [b"work"]

    def answer(self, request: Handler) -> None:
        self.requests.append(request)
        if request.path != "/paid":
            request.reply({}, 307, location=f"{self.url}/paid", access_control_allow_origin="*")
        elif "payment-signature" not in request.headers:
            terms = {"scheme": "batch-settlement", "network": NETWORK, "asset": "meterline"}
            request.reply({}, 402, payment_required=encode({"accepts": [{**terms, "amount": "1", "payTo": "0"}]}))
        else:
            length = len(self.answers[-1])
            request.reply(self.answers.pop(0), content_length=length, payment_response=encode({"success": True}))


@pytest.fixture
def site() -> Iterator[Site]:
    with Site() as site:
        threading.Thread(target=site.serve_forever, args=[0.01], daemon=True).start()
        yield site
        site.shutdown()


@pytest.fixture
def liar(tmp_path: Path) -> Iterator[str]:
    process = Process(tmp_path / "dishonest.log", "node", HERE / "servers/dishonest.js", NETWORK)
    yield process.url
    process.stop()


@pytest.fixture
def proxy(site: Site, tmp_path: Path) -> Iterator[Proxy]:
    proxy = Proxy(tmp_path, to=site.url, key=write_secret(tmp_path / "signer.key", SIGNER.encode()), account="0/0")
    yield proxy
    proxy.kill()


def test_neither_a_stranger_nor_a_web_page_reaches_the_site(proxy: Proxy, site: Site) -> None:
    proxy.start()
    assert code(proxy.http.get("/paid")) == code(proxy.get("/paid", API_KEY[:-1])) == (401, "invalid_api_key")
    for header in [{"origin": "null"}, {"origin": proxy.url}, {"sec-fetch-site": "cross-site"}]:
        assert code(proxy.get("/paid", **header)) == (403, "browser_refused")
    assert code(proxy.get("/paid", host="rebound.example")) == (403, "wrong_host")
    assert site.requests == []


def test_the_site_never_sees_an_api_key(proxy: Proxy, site: Site) -> None:
    proxy.start()
    assert code(proxy.get(f"/paid?key={API_KEY}")) == (400, "invalid_request")
    headers = {"x-api-key": API_KEY, "authorization": "Bearer other", "x-copy": f"key={API_KEY}", "x-kept": "1"}
    response = proxy.http.get("/moved", headers=headers, follow_redirects=True)
    assert response.text == "work" and "access-control-allow-origin" not in response.history[0].headers
    assert len(site.requests) == 3
    for request in site.requests:
        assert request.headers["x-kept"] == "1"
        assert not any(secret in str(request.headers) for secret in (API_KEY, "Bearer", SIGNER))


def test_an_answer_that_breaks_off_is_completed_or_cut(proxy: Proxy, site: Site) -> None:
    proxy.start()
    whole = bytes(range(256)) * 4096
    site.answers = [whole[:300_001], whole]
    assert proxy.get("/paid").content == whole
    assert len({decode(it.headers["payment-signature"])["payload"]["order"]["call"] for it in site.requests[1:]}) == 1
    site.answers = [whole[1:300_001], whole]
    with pytest.raises(httpx.TransportError):
        proxy.get("/paid")


def test_a_site_that_keeps_each_voucher_gains_no_more_than_the_budget(proxy: Proxy, liar: str) -> None:
    for _ in range(3):
        proxy.start(to=liar, budget=3 * PRICE)
        assert code(proxy.get("/short")) == (402, "budget_spent")
        proxy.kill()
    assert max(httpx.get(f"{liar}/seen").json()) == 3 * PRICE


@pytest.mark.parametrize("stream", [False, True])
def test_a_false_bill_fails_its_call_and_stops_payments(proxy: Proxy, liar: str, stream: bool) -> None:
    body = {"model": "counter", "messages": [], "stream": stream}
    for trick in ["wrong-sum", "long-output", "long-input", "no-bill"]:
        proxy.start(to=liar, state=proxy.state.with_suffix(f".{trick}"))
        path, headers, text, is_cut = f"/{trick}/v1/chat/completions", {"x-api-key": API_KEY}, "", False
        try:
            with proxy.http.stream("POST", path, json=body, headers=headers) as response:
                for piece in response.iter_text():
                    text += piece
        except httpx.TransportError:
            is_cut = True
        assert "false_bill" in text and "[DONE]" not in text and is_cut == stream, trick
        assert code(proxy.get("/impostor")) == (402, "false_bill")
        proxy.kill()


def test_a_false_bill_outlasts_a_restart_until_its_own_call_is_forgiven(proxy: Proxy, liar: str) -> None:
    def restart_and_call(**options: object) -> str:
        proxy.kill()
        proxy.start(to=liar, **options)
        body, headers = {"model": "counter", "messages": []}, {"x-api-key": API_KEY}
        response = proxy.http.post("/wrong-sum/v1/chat/completions", json=body, headers=headers)
        assert code(response) == (402, "false_bill")
        return response.text

    assert "paid no more" not in restart_and_call()
    assert "paid no more, since it sent a false bill for call 1" in restart_and_call()
    assert "paid no more" not in restart_and_call(forgive=1)
    assert "paid no more, since it sent a false bill for call 2" in restart_and_call(forgive=1)


def test_bad_files_get_a_clear_error(proxy: Proxy) -> None:
    assert "signer's key" in proxy.refusal_to_start(api_key_file=proxy.options["key"])
    assert "0.05usd" in proxy.refusal_to_start(budget="0.05")
    proxy.api_keys.unlink()
    proxy.start()
    assert proxy.get("/paid", proxy.api_keys.read_text().strip()).text == "work"
    assert "another proxy is using it" in proxy.refusal_to_start(listen=0)
    proxy.kill()
    [log] = proxy.state.glob("*.log")
    log.write_bytes(log.read_bytes()[:60])
    assert "it is damaged" in proxy.refusal_to_start()
    proxy.api_keys.chmod(0o644)
    assert "chmod 600" in proxy.refusal_to_start()


def test_neither_an_old_nor_an_emptied_folder_renews_the_budget(proxy: Proxy, site: Site) -> None:
    old, newest = proxy.state.with_suffix(".old"), proxy.state.with_suffix(".newest")
    site.answers *= 4

    def adopt(folder: Path) -> str:
        return subprocess.run([PROGRAM, "adopt-state", "--state", folder], capture_output=True, text=True).stderr

    proxy.api_keys.write_text(f"{API_KEY} budget=2")
    proxy.start()
    assert proxy.get("/paid").text == "work"
    proxy.processes[-1].stop()
    shutil.copytree(proxy.state, old)
    proxy.start()
    twin = Proxy(old, **proxy.options)
    try:
        twin.start(listen=twin.url, state=old)
        assert proxy.get("/paid").text == "work"
        assert code(twin.get("/paid")) == (503, "state_unavailable")
    finally:
        twin.kill()
    proxy.kill()
    assert "it is an old copy" in proxy.refusal_to_start(state=old) and "it is an old copy" in adopt(old)
    proxy.state.rename(newest)
    assert "emptied" in proxy.refusal_to_start()
    shutil.copytree(old, proxy.state, dirs_exist_ok=True)
    assert "it is an old copy" in proxy.refusal_to_start()

    # The newest files work under any name. On another machine they need their owner's word.
    proxy.start(state=newest)
    proxy.kill()
    forget(newest)
    assert "meterline adopt-state" in proxy.refusal_to_start()
    assert adopt(newest) == ""
    proxy.start()
    assert code(proxy.get("/paid")) == (402, "budget_spent")
