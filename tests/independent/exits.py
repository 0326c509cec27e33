"""A story in which two hubs are lost and everyone gets out, while a third is attacked and must come to no harm.

Hub 0 dies for good. Hub 1 is honest, and keeps failing over. Hub 2 loses the ledger, and serves on while its owner
freezes it. A thief has the hot key of a fourth.
"""

import asyncio
import contextlib
import copy

from attacks import Attacker
from borsh import a
from client import LOST, SILENCE_S, hear
from faults import HEALING_S, reach_ledger
from load import PROVIDERS, RICH
from protocol import OddKey
from rescue import Rescue
from stalls import patience
from thief import Thief
from zip215 import KINDS

# Hub 0 has two validators to itself, so that it alone can lose its quorum.
HUBS = [dict(replicas=3, validators=range(2, 6)), dict(replicas=3), dict(replicas=1)]
VALIDATORS = 6
RELAYS = 1
TERMS = dict(lease_s=48, silence=24, backlog=1, presentation=25)
ALL_PROVIDERS = KINDS + 1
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


async def pay_oddly(load, payer, total):
    """Pays 22 providers, each with another kind of valid signature."""
    await asyncio.gather(*(load.pay_once(payer, provider, total) for provider in range(KINDS)))


async def dead_hub(cluster, load, nemesis, payers, odd, seconds):
    hub, (whale, trader, poor, leaver, idler) = nemesis.group, payers

    async def root_odd_signatures():
        await pay_oddly(load, odd, 4)
        await load.posted_root(hub, seen=load.ledger.height + 1)
        await asyncio.gather(*(load.ask_back(odd, 1) for _ in range(KINDS)))  # and each kind on a transaction

    async def top_up_and_spend_it_all():
        await load.ledger.execute(load.bank, a("Deposit", account=idler.account, amount=777))
        await load.pay_once(idler, PROVIDERS, 1000 + 777)

    async def open_and_spend():
        await load.pay_once(await load.open_account(hub, 500), 1, load.rng.randint(1, 499))

    async def withdraw_and_spend():
        await load.ask_back(leaver, 100)
        await load.pay_once(leaver, 2, 60)

    async with acting(load, streamers(whale), cut_short=True):
        async with acting(load, lambda load: [load.twins(trader, 0), load.spendthrift(poor)]):
            asyncio.get_running_loop().call_later(max(FAULTS_S, seconds), (enough := asyncio.Event()).set)
            await asyncio.gather(nemesis.harry(enough), leave_some_released(load, leaver), root_odd_signatures())
        # Without a quorum it posts no root, but still reads the ledger. So no root will show any of what follows.
        await nemesis.crash(cluster.nodes["validators"][4:])
        await load.ledger.reach(load.ledger.height + 1)
        await asyncio.gather(top_up_and_spend_it_all(), open_and_spend(), withdraw_and_spend(), pay_oddly(load, odd, 9))
        load.record.write("doomed", hub=hub.hub, alive=False, cause="Silence")
        await nemesis.crash(nemesis.nodes)
    await load.ledger.execute(load.bank, a("Deposit", account=trader.account, amount=55))
    rescue = Rescue(load, hub)
    await rescue.freeze_when_silent()
    await asyncio.gather(rescue.get_everyone_out(), comeback(load, nemesis, whale))


async def leave_some_released(load, payer):
    """Collects one withdrawal, and leaves another in a root."""
    await load.pay_once(payer, 2, 10)
    await load.withdraw(payer, 300)
    await load.posted_root(payer.hub, seen=await load.ask_back(payer, 200))


async def cut_off_hub(cluster, load, nemesis, payers):
    hub, (whale, *_) = nemesis.group, payers
    rescue = Rescue(load, hub)
    async with acting(load, streamers(whale), cut_short=True):
        await load.posted_root(hub, seen=load.ledger.height + 2)
        load.record.write("doomed", hub=hub.hub, alive=True, cause="Owner")
        reach_ledger(nemesis.nodes, False)
        lease = asyncio.create_task(asyncio.sleep(TERMS["lease_s"] + 2))
        await asyncio.sleep(TERMS["lease_s"] / 2)  # so that the lease ends well within the window for presenting
        await load.ledger.execute(cluster.owners[hub.hub], a("Freeze", hub=hub.hub))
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
    requests = [
        a("Submit", submissions=[hub.stamp(each)]) for each in (newest, load.hand_over(newest["voucher"]), fresh)
    ]
    requests.append(a("Ask", id=0, query=a("Pair", index=pair[0], provider=0)))

    async def knock(replica, request):
        with contextlib.suppress(*LOST), contextlib.closing(load.link(hub, 0, replica)) as link:
            async with patience(SILENCE_S):
                await link.greet(await hub.connect(replica, link.key))
            link.connection.send(request)
            return await hear(link.connection)

    async def is_refused_as_frozen():
        knocks = (knock(replica, request) for replica in range(len(hub.addresses)) for request in requests)
        _, *replies = await asyncio.gather(asyncio.sleep(SILENCE_S), *knocks)
        return any(a("Refused", refusal=a("Frozen")) in reply.get("answers", ()) for reply in replies if reply)

    for reached in (False, True):
        reach_ledger(nemesis.nodes, reached)
        load.record.write("came back", hub=hub.hub, reaches_ledger=reached)
        said_so = any([await is_refused_as_frozen() for _ in range(5)])
    # The ledger has faults of its own meanwhile, so the hub may not have read of its freeze yet.
    async with asyncio.timeout(HEALING_S):
        while not said_so:
            said_so = await is_refused_as_frozen()


async def attacked_hub(load, nemesis, payers, enough):
    hub, (whale, _, poor, *_) = nemesis.group, payers

    def cast(troupe):
        honest = [*streamers(whale)(troupe), troupe.spendthrift(poor), troupe.proof_reader(whale)]
        return [*honest, Attacker(load, hub).slanders(troupe)]

    async with acting(load, cast):
        await nemesis.harry(enough, first=[nemesis.kill, nemesis.deafen, *nemesis.minority_faults(), nemesis.deafen])
        load.record.write("load ended")
    await load.cash_out(hub)


async def story(cluster, load, nemeses, validators, seconds):
    ledger, dead, attacked, cut_off = nemeses
    # A lost hub refills nobody. So the same two validators lose their stores each time, and never a quorum.
    validators.nodes = validators.nodes[:4]
    validators.forgetful = validators.nodes[:2]
    deposits = [RICH, RICH, 100, 1000, 1000]
    async with asyncio.timeout(PATIENCE_S + seconds), asyncio.TaskGroup() as tasks:
        opening = [asyncio.gather(*(load.open_account(hub, each) for each in deposits)) for hub in load.hubs]
        opening_odd = tasks.create_task(load.open_account(dead.group, 1000, OddKey))
        await asyncio.gather(*(load.register_provider() for _ in range(ALL_PROVIDERS)))
        odd, *payers = await asyncio.gather(opening_odd, *opening)
        load.record.write("load began")
        enough = asyncio.Event()
        tasks.create_task(ledger.harry(enough))
        tasks.create_task(validators.harry(enough))
        tasks.create_task(dead_hub(cluster, load, dead, payers[0], odd, seconds))
        tasks.create_task(attacked_hub(load, attacked, payers[1], enough))
        tasks.create_task(cut_off_hub(cluster, load, cut_off, payers[2]))
        tasks.create_task(Thief(load, cluster.validators[:4]).steal())
        await Rescue(load, dead.group).frozen()
        enough.set()
