"""What the paying proxy makes of answers that break off, lead elsewhere or are malformed. It needs no cluster."""

import subprocess
import urllib.request

import httpx
import pytest

import test_proxy_guards
from processes import PATIENCE_S, Process
from proxies import API_KEY, code
from receipts import decode, encode

site, proxy = test_proxy_guards.site, test_proxy_guards.proxy
TERMS = {"scheme": "batch-settlement", "network": test_proxy_guards.NETWORK, "asset": "meterline", "payTo": "0"}
PAID, CLOSED = encode({"success": True}), encode({"success": False, "errorReason": "meterline_closed"})
NODE = """
const response = await fetch(process.argv[1], { headers: { "x-api-key": process.argv[2], connection: "close" } });
console.log(response.ok ? await response.text() : response.status);
"""


def sell(site, answer):
    """`answer` is given each paid request, and its order."""

    def handle(request):
        if payment := request.headers["payment-signature"]:
            answer(request, decode(payment)["payload"]["order"])
        else:
            request.reply({}, 402, payment_required=encode({"accepts": [{**TERMS, "amount": "5"}]}))

    site.answer = handle


def break_off(site, start, **headers):
    """Only `/kept` gives its answer again."""

    def answer(request, order):
        if order["seq"] == 1:
            request.protocol_version = "HTTP/1.1"
            request.reply(start, content_length=None, connection="close", payment_response=PAID, **headers)
        elif request.path == "/kept":
            request.reply(b"work", payment_response=PAID)
        else:
            request.reply({}, 410, payment_response=CLOSED)

    sell(site, answer)


def test_the_end_of_a_connection_is_never_the_end_of_a_paid_answer(proxy, site):
    break_off(site, b"wo")
    proxy.start()
    assert proxy.get("/kept").text == "work"
    with pytest.raises(httpx.TransportError):
        proxy.get("/lost")


def test_node_learns_of_a_break_although_its_connection_is_to_close(proxy, site):
    break_off(site, b"2\r\nwo\r\n", transfer_encoding="chunked")
    proxy.start()
    for path, expected in ("/kept", "work"), ("/lost", "502"):
        command = ["node", "--input-type=module", "--eval", NODE, proxy.url + path, API_KEY]
        assert subprocess.check_output(command, text=True, timeout=PATIENCE_S).strip() == expected


def test_node_learns_of_a_break_in_a_stream_that_is_not_a_models(proxy, site):
    break_off(site, b"2\r\nwo\r\n", transfer_encoding="chunked", content_type="text/event-stream")
    proxy.start()
    for path, expected in ("/kept", (0, "work")), ("/lost", (1, "")):
        command = ["node", "--input-type=module", "--eval", NODE, proxy.url + path, API_KEY]
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
        assert (done.returncode, done.stdout.strip()) == expected


def test_node_learns_of_a_kill_of_the_proxy_during_a_stream(proxy, site):
    def answer(request, _):
        request.protocol_version = "HTTP/1.1"
        headers = {"transfer_encoding": "chunked", "content_type": "text/event-stream"}
        request.reply(b"2\r\nwo\r\n", content_length=None, payment_response=PAID, **headers)
        node.stderr.readline()
        proxy.kill()

    sell(site, answer)
    proxy.start()
    script = NODE.replace("console.log", "console.error();\nconsole.log")
    command = ["node", "--input-type=module", "--eval", script, proxy.url, API_KEY]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as node:
        assert node.wait(PATIENCE_S) == 1


def test_no_redirect_takes_an_api_key_to_another_origin(proxy, site):
    host = site.url.replace("http://127.0.0.1", "localhost")
    site.answer = lambda request: request.reply({}, 307, location=request.headers["x-to"])
    proxy.start()

    def locations(target, **key):
        headers = proxy.http.get("/", headers={"x-to": target, **(key or {"x-api-key": API_KEY})}).headers
        return headers.get("location"), headers.get("meterline-location")

    for target in f"http://{host}/a", f"//{host}/a", f"/\\{host}/a", f"{site.url}//{host}":
        assert locations(target) == (None, target)
        assert locations(target, authorization=f"Bearer {API_KEY}") == (None, target)
    for target in site.url, site.url.upper(), site.url.removeprefix("http:"):
        assert locations(f"{target}?a") == ("/?a", None)
    for target in "/a?b=c:d", "a/b:c", "?a":
        assert locations(target) == (target, None)


def test_a_redirect_takes_no_key_from_a_client_that_keeps_authorization(proxy, site):
    elsewhere, keys = site.url.replace("127.0.0.1", "localhost"), []

    def answer(request):
        keys.append(request.headers.get("authorization"))
        request.reply({}, 307 if len(keys) == 1 else 200, location=elsewhere, uri=elsewhere)

    site.answer = answer
    proxy.start()
    asked = urllib.request.Request(str(proxy.http.base_url), headers={"authorization": f"Bearer {API_KEY}"})
    with pytest.raises(urllib.request.HTTPError) as stopped:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(asked, timeout=PATIENCE_S)
    with stopped.value as response:
        assert (keys, response.status, response.headers["meterline-location"]) == ([None], 307, elsewhere)


@pytest.mark.parametrize("malformed", [{"payer": "0x1"}, {"transaction": None}, {"extra": {"now": "soon"}}])
def test_one_malformed_field_does_not_hide_a_charge(proxy, site, malformed):
    sell(site, lambda request, _: request.reply(b"work", payment_response=encode({"success": True, **malformed})))
    process = proxy.start()
    assert proxy.get("/paid").text == "work"
    process.stop()
    assert [int(it["charged"]) for it in proxy.payments()["calls"]] == [5]


def test_a_refund_is_asked_for_at_the_path_of_an_mcp_call(proxy, site):
    asked = []

    def answer(request, order):
        asked.append((request.command, request.path))
        refund = {
            "success": False,
            "errorReason": "meterline_inquiry",
            "extra": {"refund": dict(pending="1", paid="0")},
        }
        request.reply({}, payment_response=encode(refund) if order["limit"] == "0" else PAID)

    sell(site, answer)
    proxy.processes.append(process := Process(proxy.folder / "proxy.log", *proxy.command(), "--refund-on-stop"))
    call = {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "search"}}
    assert httpx.post(f"{process.url}/mcp", json=call, headers={"x-api-key": API_KEY}, timeout=PATIENCE_S).is_success
    process.child.terminate()
    assert (process.child.wait(PATIENCE_S), asked[-1]) == (0, ("POST", "/mcp?meterline-refund"))


def charges(proxy):
    proxy.processes[-1].stop()
    return [(int(it["charged"]), it["known"]) for it in proxy.payments()["calls"]]


@pytest.mark.parametrize("is_gateways_own", [False, True])
def test_an_error_page_in_place_of_a_paid_answer_counts_against_its_key(proxy, site, is_gateways_own):
    page = {"error": {"type": "payment_error", "code": "no_route"}} if is_gateways_own else b"Not found"
    sell(site, lambda request, _: request.reply(page, 404))
    proxy.api_keys.write_text(f"{API_KEY} budget=5")
    proxy.start()
    assert [proxy.get("/paid").status_code for _ in range(2)] == [404, 404 if is_gateways_own else 402]
    assert charges(proxy) == ([] if is_gateways_own else [(5, False)])


@pytest.mark.parametrize("length", [4, 1 << 20])
@pytest.mark.parametrize("charged", [0, 5])
def test_an_answer_that_broke_off_counts_only_if_it_may_be_charged(proxy, site, length, charged):
    def answer(request, order):
        if order["seq"] == 1:
            return request.reply(b"wo", content_length=length, payment_response=PAID)
        extra = {"bill": {"charged": str(charged), "credit": "0"}}
        request.reply({}, 410, payment_response=encode({**decode(CLOSED), "extra": extra}))

    sell(site, answer)
    proxy.start()
    with pytest.raises(httpx.HTTPError):
        proxy.get("/paid").raise_for_status()
    assert charges(proxy) == ([(5, False)] if charged else [])


@pytest.mark.parametrize("hangs_up", [False, True])
def test_a_bill_in_the_head_is_not_final_until_the_answer_is_whole(proxy, site, hangs_up):
    def answer(request, order):
        if order["seq"] > 1:
            return request.reply({}, 410, payment_response=CLOSED)
        billed = encode({"success": True, "extra": {"bill": {"charged": "3", "credit": "2"}}})
        request.reply(b"wo", content_length=1 << 20, payment_response=billed)
        if hangs_up:
            request.rfile.read()

    sell(site, answer)
    proxy.start()
    with proxy.http.stream("GET", "/paid", headers={"x-api-key": API_KEY}) as response:
        if not hangs_up:
            pytest.raises(httpx.TransportError, response.read)
    assert charges(proxy) == [(3, False)]


def test_a_retry_after_a_kill_of_the_proxy_is_the_same_call(proxy, site):
    calls = []

    def answer(request, order):
        calls.append(order["call"])
        proxy.processes[0].child.kill() if len(calls) == 1 else request.reply(b"work", payment_response=PAID)

    sell(site, answer)
    proxy.start()
    with pytest.raises(httpx.TransportError):
        proxy.get("/paid", **{"idempotency-key": "1"})
    proxy.kill()
    proxy.start()
    assert (proxy.get("/paid", **{"idempotency-key": "1"}).text, len(set(calls))) == ("work", 1)


def test_a_call_that_was_free_until_its_retry_is_listed(proxy, site):
    bills = iter([{"charged": "0", "credit": "5"}] * 2 + [{"charged": "5", "credit": "0"}])

    def answer(request, _):
        request.reply(b"work", payment_response=encode({"success": True, "extra": {"bill": next(bills)}}))

    sell(site, answer)
    proxy.start()
    assert [proxy.get("/paid", **{"idempotency-key": it}).text for it in "122"] == ["work"] * 3
    assert sum(charged for charged, _ in charges(proxy)) == 5


def test_an_idempotency_key_gives_no_user_anothers_answer(proxy, site):
    sell(site, lambda request, order: request.reply(order["call"].encode(), payment_response=PAID))
    proxy.start()
    first, other, again = (proxy.get("/paid", **{"idempotency-key": "1", "cookie": it}).text for it in "aba")
    assert first == again != other


def test_a_retry_with_other_headers_is_never_a_second_call(proxy, site):
    calls = []

    def answer(request, order):
        calls.append(order["call"])
        request.reply(b"work", payment_response=PAID)

    def send(**headers):
        return proxy.get("/paid", **{"idempotency-key": "1"}, **headers)

    sell(site, answer)
    proxy.start()
    for name in "x-datadog-parent-id", "x-b3-spanid", "uber-trace-id", "x-cloud-trace-context":
        assert send(**{name: name}).text == "work"
    orders = len(calls)
    for name in "x-tenant", "cookie":
        refused = send(**{name: "other"})
        assert (refused.status_code, refused.json()["error"]["code"]) == (402, "idempotency_key_reused")
    assert (len(calls), send().text, len(set(calls))) == (orders, "work", 1)


def test_a_folder_keeps_to_the_first_ledger_that_took_a_payment(proxy, site):
    network, totals = TERMS["network"], []

    def answer(request):
        if not (payment := request.headers["payment-signature"]):
            terms = {**TERMS, "network": network, "amount": "5"}
            return request.reply({}, 402, payment_required=encode({"accepts": [terms]}))
        totals.append(total := decode(payment)["payload"]["voucher"]["total"])
        extra = {"total": total, "standing": total, "need": "5"}
        settlement = {"success": total == "5", "errorReason": "meterline_short", "extra": extra}
        request.reply(b"work", 200 if total == "5" else 402, payment_response=encode(settlement))

    site.answer = answer
    proxy.start()
    assert proxy.get("/paid").is_success
    network = "mline:" + "1" * 16
    assert code(proxy.get("/other")) == (402, "unsupported_terms")
    proxy.kill()
    proxy.start()
    assert (code(proxy.get("/paid")), totals) == ((402, "unsupported_terms"), ["0", "5"])


# known limit: journal/bugs/wallets/budget-is-renewed-with-its-records.md
def test_a_new_folder_grants_an_api_key_one_more_budget(proxy, site):
    sell(site, lambda request, _: request.reply(b"work", payment_response=PAID))
    proxy.api_keys.write_text(f"{API_KEY} budget=5")
    proxy.start()
    assert proxy.get("/paid").text == "work"
    proxy.kill()
    proxy.start(state=proxy.state.with_suffix(".elsewhere"))
    assert [proxy.get("/paid").status_code for _ in range(2)] == [200, 402]
