"""A story in which roots must keep their distance, and demands overflow their lane while their hub keeps failing over.

The other stories set `root_gap` to 0, to have a root in every block, and never fill that lane.
"""

import asyncio
import itertools

from archive import Leaves
from attacks import Attacker
from books_disputes import DEMANDS_PER_BLOCK, GRACE
from borsh import a
from exits import PATIENCE_S, acting, streamers
from load import PROVIDERS, RICH
from protocol import root_id
from protocol_disputes import PAGE_KEYS

HUB_REPLICAS = (3,)
TERMS = dict(root_gap=1, finality=3, answer=19, lease_s=48, bond=1000, page_fee=7)


async def hasty_hub(load):
    """The load plays it. It offers a root in every block, at first two, and then a demand holds its third."""
    key, ledger = load.key(), load.ledger
    await ledger.execute(load.bank, a("Transfer", to=key.public, amount=TERMS["bond"]))
    executed = await ledger.execute(key, a("RegisterHub", addresses=["nowhere:1"], bond=TERMS["bond"]))
    hub = executed["outcome"]["value"]["hub"]
    root = dict(ledger=ledger.group.ledger, hub=hub, epoch=1, previous="00" * 32, seen=executed["height"])
    root.update(Leaves({}, {}).nodes())
    while root["epoch"] <= 5:
        after = {**root, "epoch": root["epoch"] + 1, "previous": root_id(root)}
        actions = [(key, a("PostRoot", root=each)) for each in (root, after)[: 1 + (root["epoch"] < 3)]]
        if root["epoch"] == 4:
            demand = {"hub": hub, "epoch": 3, "subject": a("Accounts", start=0)}
            actions.append((load.bank, a("Demand", demand=demand, pages=1)))
        first, *_ = await asyncio.gather(*itertools.starmap(ledger.execute, actions))
        if first["outcome"].get("error") == a("Frozen"):
            return
        root = after if first["outcome"]["is"] == "Ok" else root


async def flood(load, hub):
    """Offers more demands than two blocks take, once each. Returns the block that follows."""
    ledger = load.ledger
    epoch = (await ledger.ask(a("Hub", hub=hub.hub), at_least=ledger.height + 1))["newest"]["root"]["epoch"]
    pages = (a("Accounts", start=PAGE_KEYS * page) for page in range(2, 2 * DEMANDS_PER_BLOCK + 50))
    actions = (a("Demand", demand={"hub": hub.hub, "epoch": epoch, "subject": page}, pages=1) for page in pages)
    await asyncio.gather(*(ledger.call("Submit", transaction=ledger.sign(load.bank, action)) for action in actions))
    return ledger.height + 1


async def story(cluster, load, nemeses, seconds):
    (hub,), enough = load.hubs, asyncio.Event()
    async with asyncio.timeout(PATIENCE_S), asyncio.TaskGroup() as tasks:
        hasty = tasks.create_task(hasty_hub(load))
        opening = asyncio.gather(*(load.open_account(hub, each) for each in (RICH, RICH, 1000)))
        await asyncio.gather(*(load.register_provider() for _ in range(PROVIDERS)))
        whale, trader, _ = payers = await opening
        load.record.write("load began")
        attacker = Attacker(load, hub, payers)
        async with acting(load, lambda load: [*streamers(whale)(load), load.twins(trader, 0), attacker.demands(load)]):
            tasks.create_task(nemeses[1].harry(enough))
            await hasty  # by when the attacker, who waits for a final root, has begun
            height = await flood(load, hub)
            # Not before: a refusal that is lost in a failover would give grace that no client knows of.
            tasks.create_task(nemeses[0].harry(enough))
            await load.ledger.ask(a("Hubs"), at_least=height + GRACE + 5)
            enough.set()
            load.record.write("load ended")
        await load.resolve_doubts([hub])
        await asyncio.gather(*(load.withdraw(payer, 2 * RICH) for payer in payers))
        await asyncio.gather(*map(load.claim, load.providers))
    await load.read_books(others=cluster.keys[1:])
