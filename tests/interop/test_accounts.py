"""One owner opens many accounts, and keeps them topped up."""

from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from market import Market
from processes import until
from world import PROGRAM

COUNT, DEPOSIT, OPENING_COST, FEE, BALANCE = 200, 1000, 201_000, 1000, 100_000_000


def test_a_run_that_is_killed_and_repeated_opens_and_tops_up_once(market: Market, tmp_path: Path) -> None:
    market.new_key("owner.key", BALANCE)
    keys = [market.run("keys", "new", "signer.key")["public"]]
    keys += [Ed25519PrivateKey.generate().public_key().public_bytes_raw().hex() for _ in range(COUNT - 1)]
    (tmp_path / "keys.csv").write_text("name;key\r\n" + "".join(f"agent;{key}\r\n" for key in keys), "utf-16")

    def kill_while_sending(state: str, *command: str | Path) -> None:
        file = market.folder / f"owner.{state}"
        process = market.spawn(state, PROGRAM, *command).child
        until(lambda: process.poll() is not None or (file.exists() and file.stat().st_size), "its transactions")
        process.kill()
        process.wait()

    command = ["accounts", "open", tmp_path / "keys.csv", f"--deposit={DEPOSIT}", "--key=owner.key"]
    kill_while_sending("opening", *command)
    accounts = market.run(*command)["accounts"]
    assert [it["signer"] for it in accounts] == keys
    assert market.run(*command) == {"opened": 0, "accounts": accounts}

    def spend(amount: int) -> None:
        pay = ["pay", amount, "--to=0", "--key=signer.key", "--provider-key=.meterline/provider.key"]
        market.run(*pay, "--account", accounts[0]["account"])

    command = ["accounts", "top-up", "--below=1500", "--to=2000", "--limit=2700", "--key=owner.key"]
    kill_while_sending("topping-up", *command)
    market.run(*command)
    spend(900)
    assert until(lambda: market.run(*command)["amount"], "a root with the payment") == 700
    cost = COUNT * (OPENING_COST + 2000 + FEE) + 700 + FEE
    assert market.run("status", "--key=owner.key")["balance"] == BALANCE - cost
