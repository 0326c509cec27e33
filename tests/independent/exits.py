"""A story in which two hubs are lost and everyone gets out, while a third is attacked and must come to no harm.

Hub 0 dies for good. Hub 1 is honest, and keeps failing over. Hub 2 loses the ledger, serves on, and misses a demand.
"""

import asyncio
import contextlib
import copy
import os

from attacks import Attacker
from borsh import a
from client import LOST, SILENCE_S, hear
from faults import reach_ledger
from liars import LIES, Liar
from load import PROVIDERS, RICH
from rescue import Rescue

HUB_REPLICAS = (3, 3, 1)
# An answer may wait out one helpless leader. The lease is longer still, so hub 2 returns receipts after its freeze.
TERMS = dict(finality=3, answer=19, lease_s=48, silence=24, backlog=1, presentation=25, bond=1000, page_fee=7)
ALL_PROVIDERS = 23  # so that a listing takes three pages
FAULTS_S, PATIENCE_S = 20, 400


@contextlib.asynccontextmanager
async def acting(load, cast, cut_short=False):
    """Runs `cast(load)` until the block ends, and then lets each actor finish its round, unless it is cut short."""
    troupe = copy.copy(load)  # all is shared but `stopping`
    async with asyncio.TaskGroup() as tasks:
        actors = [tasks.create_task(actor) for actor in cast(troupe)]
        yield
        troupe.stopping = True
        for actor in actors if cut_short else ():
            actor.cancel()


def streamers(whale):
    return lambda load: [load.streamer(whale, provider, 8, 0.15 + 0.1 * provider) for provider in range(4)]


async def pay_once(load, payer, provider, total):
    """Pays, as soon as the hub has read the block that makes it possible."""
    with contextlib.closing(load.link(payer.hub)) as link:
        submission = load.offer(payer, provider, total)
        while (await load.pay(payer, link, [submission]))[0]["is"] != "Receipted":
            await asyncio.sleep(0.3)


async def ask_back(load, payer, amount):
    request = a("RequestWithdrawal", account=payer.account, amount=amount)
    return (await load.ledger.execute(payer.owner, request))["height"]


async def dead_hub(load, nemesis, payers, seconds):
    hub, (whale, trader, poor, leaver, idler) = nemesis.group, payers

    async def top_up_and_spend_it_all():
        await load.ledger.execute(load.bank, a("Deposit", account=idler.account, amount=777))
        await pay_once(load, idler, PROVIDERS, 1000 + 777)

    async def open_and_spend():
        await pay_once(load, await load.open_account(hub, 500), 1, load.rng.randint(1, 499))

    async def withdraw_and_spend():
        await ask_back(load, leaver, 100)
        await pay_once(load, leaver, 2, 60)

    async with acting(load, streamers(whale), cut_short=True):
        async with acting(load, lambda load: [load.twins(trader, 0), load.spendthrift(poor)]):
            asyncio.get_running_loop().call_later(max(FAULTS_S, seconds), (enough := asyncio.Event()).set)
            await asyncio.gather(nemesis.harry(enough), leave_some_released(load, leaver))
        # With no archive it posts no root, but still reads the ledger. So no root will show any of what follows.
        nemesis.point_archive(nemesis.nodes, os.devnull)
        await load.ledger.ask(a("Hubs"), at_least=load.ledger.height + 1)
        await asyncio.gather(top_up_and_spend_it_all(), open_and_spend(), withdraw_and_spend())
        await load.resolve_doubts([hub])
        load.record.write("doomed", hub=hub.hub, alive=False)
        await nemesis.crash(nemesis.nodes)
    nemesis.point_archive(nemesis.nodes, hub.archive.folder)
    await load.ledger.execute(load.bank, a("Deposit", account=trader.account, amount=55))
    rescue = Rescue(load, hub)
    await rescue.freeze_when_silent()
    await asyncio.gather(rescue.get_everyone_out(), comeback(load, nemesis, whale))


async def leave_some_released(load, payer):
    """Collects one withdrawal, and leaves another in a final root."""
    await pay_once(load, payer, 2, 10)
    await load.withdraw(payer, 300)
    await load.final_root(payer.hub, seen=await ask_back(load, payer, 200))


async def cut_off_hub(load, nemesis, payers):
    hub, (whale, *_) = nemesis.group, payers
    rescue = Rescue(load, hub)
    async with acting(load, streamers(whale), cut_short=True):
        await load.final_root(hub, seen=load.ledger.height + 2)
        load.record.write("doomed", hub=hub.hub, alive=True)
        reach_ledger(nemesis.nodes, False)
        lease = asyncio.create_task(asyncio.sleep(TERMS["lease_s"] + 2))
        await rescue.freeze_by_demand()
        await rescue.present_all()
        await lease
    await asyncio.gather(rescue.get_everyone_out(), comeback(load, nemesis, whale))


async def comeback(load, nemesis, payer):
    """A frozen hub starts again, at first with no word from the ledger, and each replica is asked for receipts."""
    hub, pair = nemesis.group, (payer.account["index"], 0)
    await nemesis.crash(nemesis.nodes)
    reach_ledger(nemesis.nodes, False)
    for node in nemesis.nodes:
        await node.start()
    newest, _ = hub.evidence(pair, max(hub.kept[pair]))
    fresh = load.offer(payer, 0, newest["voucher"]["total"] + 10_000)
    requests = [a("Submit", submissions=[each]) for each in (newest, load.hand_over(newest["voucher"]), fresh)]
    requests.append(a("Ask", id=0, query=a("Pair", index=pair[0], provider=0)))

    async def knock(replica, request):
        with contextlib.suppress(*LOST), contextlib.closing(load.link(hub, 0, replica)) as link:
            connection = await link.connect()
            connection.send(request)
            await hear(connection)

    for reached in (False, True):
        reach_ledger(nemesis.nodes, reached)
        load.record.write("came back", hub=hub.hub, reaches_ledger=reached)
        for _ in range(5):
            knocks = (knock(replica, request) for replica in range(len(hub.addresses)) for request in requests)
            await asyncio.gather(asyncio.sleep(SILENCE_S), *knocks)


async def attacked_hub(load, nemesis, payers, enough):
    hub, (whale, trader, poor, *_) = nemesis.group, payers
    attacker = Attacker(load, hub, payers)

    def cast(load):
        attacks = attacker.demands, attacker.newcomers, attacker.slanders
        return [*streamers(whale)(load), load.spendthrift(poor), *(attack(load) for attack in attacks)]

    await asyncio.gather(*(pay_once(load, trader, provider, 5) for provider in range(1, ALL_PROVIDERS)))
    async with acting(load, cast):
        # `answer` allows for one helpless leader, so the hub has time to catch up between the two.
        await nemesis.harry(
            enough, first=[nemesis.kill, nemesis.deafen, *nemesis.minority_faults(), nemesis.forbid_writes]
        )
        load.record.write("load ended")
    await load.resolve_doubts([hub])
    await asyncio.gather(*(load.withdraw(payer, 2 * RICH) for payer in load.payers if payer.hub is hub))
    await asyncio.gather(*(load.claim(provider, hubs=[hub]) for provider in load.providers))


async def story(cluster, load, nemeses, seconds):
    ledger, dead, attacked, cut_off = nemeses
    deposits = [RICH, RICH, 100, 1000, 1000]
    async with asyncio.timeout(PATIENCE_S + seconds), asyncio.TaskGroup() as tasks:
        opening = [asyncio.gather(*(load.open_account(hub, each) for each in deposits)) for hub in load.hubs]
        await asyncio.gather(*(load.register_provider() for _ in range(ALL_PROVIDERS)))
        payers = await asyncio.gather(*opening)
        load.record.write("load began")
        enough, liars = asyncio.Event(), [Liar(load, TERMS["bond"]) for _ in LIES]
        tasks.create_task(ledger.harry(enough))
        tasks.create_task(dead_hub(load, dead, payers[0], seconds))
        tasks.create_task(attacked_hub(load, attacked, payers[1], enough))
        tasks.create_task(cut_off_hub(load, cut_off, payers[2]))
        for liar, lie in zip(liars, LIES):
            tasks.create_task(liar.tell(lie))
        await Rescue(load, dead.group).frozen()
        enough.set()
    await load.read_books(others=[*cluster.keys[1:], *(liar.key for liar in liars)])
