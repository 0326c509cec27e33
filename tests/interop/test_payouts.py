"""Runs last, and closes the books of all the tests before it."""

import re
from concurrent.futures import ThreadPoolExecutor

from processes import until
from world import HERE, scrape


def test_what_each_provider_is_finally_paid_equals_its_receipts(world, account, accounts, tag):
    agent = world.agents["x402-typescript"].begin(account)
    assert all(result.served for result in agent.get(*(f"{urls[0]}/work?tag={tag}" for urls in world.servers.values())))

    earned = world.receipts.earnings()
    with ThreadPoolExecutor(8) as threads:
        charged = dict(zip(world.accounts, threads.map(world.charged, world.accounts), strict=True))
    tests = {it: test.name for test, it in accounts.items()}
    unreceipted = {it: total - world.receipts.spent(it) for it, total in charged.items()}
    assert not {tests.get(it, it.id): amount for it, amount in unreceipted.items() if amount}
    assert sum(charged.values()) == earned.total()
    # Nobody runs `meterline claim`: the gates and facilitators do that by themselves.
    for provider, key in enumerate(world.provider_keys):

        def balance(payee=world.payee_keys[provider], key=key):
            """The payers' credit stays in the float, or has gone back from there."""
            while True:
                before = world.run("float", "--key", key)
                paid = world.run("status", "--key", payee)["balance"]
                if world.run("float", "--key", key) == before:
                    return paid + before["held"] + before["refunded"]

        until(lambda due=earned[provider]: balance() >= due, f"provider {provider} to be paid {earned[provider]}")
        assert world.run("claim", "--wait", "--key", key)["paid"] == 0
        assert balance() == earned[provider] > 0

    exported = set()
    for provider, kind in enumerate(["gate", "facilitator"]):
        sheets = [scrape(world.monitors[f"{kind}-{index}"]) for index in range(2)]
        assert sum(sheet["meterline_till_received_total",] for sheet in sheets) == earned[provider]
        exported |= {name for sheet in sheets for name, *_ in sheet}
    assert set(re.findall(r"meterline_\w+", (HERE / "../../deploy/provider-alerts.yml").read_text())) <= exported
