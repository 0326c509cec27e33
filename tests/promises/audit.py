"""The end of a run. It lets payments be decided, reads everyone's books, and takes all money out of the hubs."""

import asyncio
import os
import random
import time
from collections import Counter
from functools import partial

import httpx2
from meterline import Signer, new_call_id
from meterline.messages import encode_header

import ledger
from agents import PATIENCE, Payer, decode, tokens_in
from cluster import BALANCE, HEALING_S, PAYMENT_TIMEOUT_S, PROVIDERS, until
from history import History, by, is_served, read
from record import note

LAST_SEQ, REPEATS, LISTED = 2**31, 200, 64


class Audit:
    def __init__(self, cluster, payers, receivers, has_frozen):
        self.cluster, self.payers, self.receivers, self.has_frozen = cluster, payers, receivers, has_frozen
        self.http, self.turns, self.terms = httpx2.AsyncClient(timeout=PATIENCE, verify=False), asyncio.Semaphore(8), {}

    async def run(self):
        # A deposit whose outcome was unknown may have opened an account since.
        await asyncio.gather(*(payer.find_account() for payer in self.payers if not payer.account))
        payers = [payer for payer in self.payers if payer.account]
        self.accounts = {payer: [payer.account] for payer in payers}
        await asyncio.gather(
            *(self.await_decisions(self.cluster.nodes[name]) for names in PROVIDERS.values() for name in names),
            *map(self.pay_once_more, payers),
            asyncio.sleep(PAYMENT_TIMEOUT_S + 2),  # calls that still wait for money hold their funds until then
        )
        await self.ask_about_calls(History(read(os.environ["RECORD"])))
        await asyncio.gather(*(self.take_credit_back(it, at) for it in payers for at in it.gateways))
        await asyncio.gather(*(self.read_credit(payer, at) for payer in payers for at in payer.gateways))
        await asyncio.gather(*map(self.read_books, PROVIDERS))
        await asyncio.gather(*map(self.take_out, payers))
        status = await self.cluster.must("status")
        await self.read_ledger(max(it["status"]["newest"]["height"] for it in status["ledger"]["replicas"]))
        await self.let_a_day_pass([it for it in payers if "shared" in it.gateways])
        await self.http.aclose()
        note("ended", pools=[hub["pool"] for hub in status["hubs"]])

    def is_frozen(self, account):
        return account.startswith("1/") and self.has_frozen

    async def await_decisions(self, gateway):
        async def has_decided():
            return await gateway.metric("till_undecided") == 0

        if not await until(has_decided, HEALING_S):
            note("undecided", gateway=gateway.name, count=await gateway.metric("till_undecided"))

    async def pay_once_more(self, payer):
        """Every gateway must serve each of its payers, from a new account at hub 0 if the old one is frozen."""

        async def is_answered(client, gateway):
            return (await payer.call(client, gateway, "probe"))["status"] == 200

        payer.role = "probe"
        if self.is_frozen(payer.account):
            payer.hub = 0
            assert await payer.open(1_000), "an account could not be opened"
            self.accounts[payer].append(payer.account)
        else:
            await payer.money("deposit", 1_000)
        async with payer.new_wallet() as client:
            for gateway in payer.gateways:
                if not await until(partial(is_answered, client, gateway), HEALING_S):
                    note("stuck", what=f"{gateway} did not serve {payer.account} after the faults")

    async def order(self, key, account, gateway, path="/work", method="GET", limit=0, **fields):
        """Sends an order that pays nothing, by default an inquiry. Returns its settlement and the body."""
        url = self.cluster.urls[gateway]
        async with self.turns:
            if gateway not in self.terms:
                self.terms[gateway] = decode((await self.http.get(f"{url}/work")).headers["payment-required"])
            terms = self.terms[gateway]["accepts"][0]
            network, provider = bytes.fromhex(terms["network"].split(":")[1]), int(terms["payTo"])
            payload = Signer.from_file(self.cluster.key(key), account).order(network, provider, 0, url, limit, **fields)
            header = encode_header(dict(x402Version=2, accepted=terms, payload=payload))
            response = await self.http.request(method, url + path, headers={"payment-signature": header})
        return decode(response.headers["payment-response"]), response.text

    async def inquire(self, *about, **fields):
        settlement, _ = await self.order(*about, **fields)
        assert settlement["errorReason"] == "meterline_inquiry", f"with no fault, {about} was told {settlement}"
        return settlement["extra"]

    async def ask_about_calls(self, h):
        """Learns the charge of each call that was worked for and not answered, and repeats some that were."""
        calls = [it for it in h.calls if h.work[it.call] and it.kind != "fail" and not h.is_in_lost_store(it)]
        unserved = [it for it in calls if not is_served(it)]
        # A wallet that ended could not say that it had no answer. The check of A10 holds the others to that.
        ended = {id for it in h.payments for id in it.extra.get("ended", [])}
        unlisted = (it for it in unserved if h.by_call[it.call][-1].id not in ended)
        for (account, gateway), lost in by(unlisted, lambda it: (it.account, it.gateway)).items():
            for first in range(0, len(lost), LISTED):
                ids = [h.by_call[it.call][-1].id for it in lost[first : first + LISTED]]
                await self.inquire(h.accounts[account].payer, account, gateway, unanswered=ids)
        kept = [it for it in calls if is_served(it) and it.kind != "stream"]
        chosen = unserved + random.Random(h.run.seed).sample(kept, min(REPEATS, len(kept)))
        await asyncio.gather(*(self.ask_about(h, it) for it in chosen if it.gateway != "facilitator"))

    async def ask_about(self, h, call):
        last = h.by_call[call.call][-1]
        about = h.accounts[call.account].payer, call.account, call.gateway, f"{call.route}?meterline-call={last.id}"
        answer, text = await self.order(*about, "POST", last.limit, call=last.id, seq=LAST_SEQ)
        charged = answer["amount"] if answer["success"] else answer.get("extra", {}).get("bill", {}).get("charged")
        is_whole = text == call.call or tokens_in(text) == call.tokens
        note(
            "asked", call=call.call, charged=charged and int(charged), is_whole=is_whole, code=answer.get("errorReason")
        )

    async def take_credit_back(self, payer: Payer, gateway: str) -> None:
        """Asks once more, and waits until no transfer is under way or could begin."""

        async def has_ended() -> bool:
            listed = (await self.cluster.must("refunds", *self.cluster.as_provider(gateway)))["refunds"]
            return not any(it["account"] for it in listed if it["signer"] == self.cluster.public_keys[payer.key])

        if payer.asks_for_refunds:
            assert await payer.ask_for_refund(gateway) in (0, 3), f"with no fault, {gateway} refused a refund"
            if not await until(has_ended, HEALING_S):
                note("stuck", what=f"{gateway} did not refund {payer.account} after the faults")
            await payer.ask_for_refund(gateway)

    async def read_credit(self, payer, gateway):
        extra = await self.inquire(payer.key, payer.account, gateway)
        note("credit", payer=payer.key, gateway=gateway, credit=int(extra["credit"]))

    async def let_a_day_pass(self, payers: list[Payer]) -> None:
        """Puts one store's clock forward, past the pledges made under the faults. All money is counted by now."""

        async def read_pledge(payer: Payer, hours: int) -> bool:
            call = new_call_id(int(time.time() + 3600 * hours) * 1000)
            said, _ = await self.order(payer.key, payer.account, "shared", call=call)
            if said["errorReason"] != "meterline_inquiry":
                return False
            credit, standing, total = (int(said["extra"][it]) for it in ("credit", "standing", "total"))
            note("pledge", payer=payer.key, hours=hours, credit=credit, pledged=standing + credit - total)
            return True

        for hours in 0, 23, 25:
            await asyncio.to_thread(self.cluster.database.put_clock_ahead, "shared", hours)
            answers = await asyncio.gather(*(until(partial(read_pledge, it, hours), HEALING_S) for it in payers))
            if not all(answers):
                note("stuck", what=f"shared answered no inquiry with its clock {hours} hours ahead")

    async def balance(self, key):
        return (await self.cluster.must("status", "--key", self.cluster.key(key)))["balance"]

    async def paid_out(self, provider: str) -> tuple[int, dict[str, int]]:
        """What the payee has, the float holds and its refunds have taken, at one moment. And that float."""
        read = partial(self.cluster.must, "float", "--key", self.cluster.key(provider))
        while True:
            before, payee, it = await read(), await self.balance(f"{provider}-payee"), await read()
            if before == it:
                return payee + it["held"] + it["refunded"], it

    async def are_windows_closed(self):
        return all(hub["window_closed"] for hub in (await self.cluster.must("status"))["hubs"] if hub["frozen"])

    async def claim(self, provider, *flags):
        """While a lost store could present receipts, `claim` must pay all the same, and may name that store."""
        may_doubt = provider in self.cluster.lost_folders and not await self.are_windows_closed()
        code, said = await self.cluster.cli("claim", *flags, *self.cluster.as_provider(provider))
        missed = [(it["hub"], "was forgotten" in it["error"]) for it in said.get("missed", [])]
        doubts = may_doubt and code == 1 and missed == [(1, True)]
        assert code == 0 or doubts, f"with no fault, `claim` of {provider} ended with {code}: {said}"
        return said["paid"]

    async def read_books(self, provider):
        cluster, own, lines = self.cluster, self.cluster.as_provider(provider), []

        async def is_at_rest():
            lines[:] = (await cluster.cli("statement", *own))[1].get("lines", [])
            return lines and all(line["claimable"] == 0 and line["receipted"] <= line["paid"] for line in lines)

        await until(is_at_rest, HEALING_S if cluster.balances[provider] == BALANCE else 0)
        unasked, _ = await self.paid_out(provider)
        claims = [await self.claim(provider, "--wait"), await self.claim(provider)]
        await until(is_at_rest, 10)
        paid, kept = await self.paid_out(provider)
        note("provider", provider=provider, float=kept, paid_unasked=unasked, claims=claims, paid=paid, lines=lines)
        if gateways := PROVIDERS[provider]:
            owed = [await cluster.nodes[name].metric("till_owed") for name in gateways]
            note("sales", provider=provider, **await cluster.must("sales", *own), owed=owed, is_lost=False)

    async def take_out(self, payer):
        for account in self.accounts[payer]:
            payer.account, command = account, "exit" if self.is_frozen(account) else "withdraw"
            for provider in payer.providers:
                proof = await self.cluster.must("proof", account, "--key", self.cluster.key(provider))
                note("leaf", account=account, provider=provider, total=proof["total"])
            for _ in range(2):  # the second must pay nothing
                await payer.money(command, "--account", account, patience=2 * HEALING_S)
        said = await self.cluster.must("status", "--key", self.cluster.key(payer.key))
        note("payer", payer=payer.key, balance=said["balance"], accounts=said["accounts"])

    async def read_ledger(self, height):
        network, keys = self.cluster.folder / "network.toml", self.cluster.public_keys
        transactions = await ledger.transactions(network, height)
        for _, effect, at in transactions:
            if effect["is"] == "RootPosted":
                note("root_posted", at=at, hub=effect["hub"], epoch=effect["epoch"])
            elif effect["is"] == "Presented":
                note("receipts_paid", at=at, provider=effect["provider"], paid=effect["paid"])
            elif effect["is"] == "Repaid":
                account = "{hub}/{index}".format(**effect["account"])
                about = dict(provider=list(PROVIDERS)[effect["provider"]], account=account, amount=effect["amount"])
                note("repaid", at=at, to=next(name for name, key in keys.items() if key == effect["to"]), **about)
        effects = by(transactions, lambda it: it[0])
        for name, key in keys.items():
            note("sent", key=name, effects=Counter(effect["is"] for _, effect, _ in effects[key]))
        names = ["sender", *self.receivers]
        for name, balance in zip(names, await ledger.balances(network, height, map(keys.get, names)), strict=True):
            note("holding", key=name, balance=balance)
        for payer, (account, *_) in self.accounts.items():
            for provider in payer.providers * self.is_frozen(account):
                total = await ledger.presented(network, height, account, list(PROVIDERS).index(provider))
                note("presented", account=account, provider=provider, total=total)
