"""No secret reaches a message or a file's name, whichever setting or argument it was typed into."""

import pytest

WORD = "the-secret-word"
URL = f"postgres://shop:{WORD}@127.0.0.1:1/shop"
KEY = "5ec2e7" * 10 + "abcd"
GATE = {
    "listen": '"127.0.0.1:0"',
    "upstream": '"http://127.0.0.1:1"',
    "network_file": '"none.toml"',
    "key_file": '"none.key"',
    "folder": '"data"',
    "route": '[{ path = "/a", per_request = 1 }]',
}


def leaks(fleet, line):
    said = fleet.run(line, seconds=30)
    assert said.code in (1, 2), said
    shown = [said.out, said.err, *map(str, fleet.folder.rglob("*"))]
    return [it for it in shown if WORD in it or KEY in it]


def test_a_mistake_in_a_gateways_file_shows_no_secret(fleet):
    mistakes = [(name, f'"{URL}"') for name in [*GATE, "server", "cap", "stor", "api_key_file"]]
    mistakes += [("store", URL), ("store", f'"{URL}'), ("store", f'["{URL}"]'), ("origins", f'["{URL}"]')]
    mistakes += [("key_file", f'"{KEY}"'), ("drain_s", f'"{WORD}"'), ("server", f'"{WORD}"')]
    mistakes += [("upstream_headers", it % WORD) for it in ('"%s"', "{ a = %s }", '{ "key: %s" = "" }')]
    mistakes += [(KEY, "1"), ("upstream_headers", f'"{WORD}.abc"'), ("folder", f'"shop:{WORD}@db"')]
    for name, value in mistakes:
        (fleet.folder / "gate.toml").write_text("".join(f"{a} = {b}\n" for a, b in {**GATE, name: value}.items()))
        assert not leaks(fleet, "gate"), name
    (fleet.folder / "gate.toml").write_text(f"\nstore = {URL}")
    assert "line 2, column 9, in `store`" in fleet.run("gate").err


@pytest.mark.parametrize("text", [KEY, f'store = "{URL}"'], ids=["key", "gateway"])
def test_a_file_of_secrets_that_is_given_for_another_is_not_quoted(fleet, text):
    fleet.network = "wrong"
    (fleet.folder / "wrong").write_text(text)
    nodes = [f"{it} run wrong" for it in ("hub", "ledger", "validator", "relay")]
    for line in "status", "status --json", "gate wrong", "fleet write wrong out", *nodes:
        assert not leaks(fleet, line), line


def test_a_secret_in_the_wrong_argument_is_not_repeated(fleet):
    for line in [
        URL,
        f"books {URL}",
        f"books {WORD}",
        f"books --receipts {URL.removeprefix('postgres://')}",
        f"status --key {KEY} --json",
        f"books --receipts shop:{WORD}@db",
        f"gate --http {KEY}",
        f"status --{KEY}",
        f"facilitator --key a --origin https://shop.example --listen {KEY}",
        f"keys show {KEY}",
        f"keys new {KEY}",
        f"gate {URL}",
        f"deposit {WORD}",
        f"facilitator --key a --origin {URL}",
        f"facilitator --key a --origin https://shop.example --folder {URL}",
    ]:
        assert not leaks(fleet, line), line
