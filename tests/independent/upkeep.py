"""A story of what operators meet: validators that are away or replaced, sick leaders, and a hub that fills and retires.

Hub 0 suffers no fault of its own, so it shows what the validators' faults cost. Hub 1 suffers, and is then retired.
"""

import asyncio
import contextlib

from borsh import a
from client import HubLink
from exits import PATIENCE_S, acting, streamers
from load import PROVIDERS, RICH
from protocol_ledger import attest, consent_message, replacement_message
from rescue import Rescue

RELAYS = 1
TERMS = dict(lease_s=48, silence=24, backlog=1, presentation=25, opening_pairs=PROVIDERS)
FULL_AT, ALL_PROVIDERS = 20, 18
HUBS = [dict(replicas=3), dict(replicas=3, max_pairs=FULL_AT)]
VALIDATORS = 5  # the last one replaces the one before it at hub 0


def cast(whale, trader):
    def actors(load):
        large_frames = load.streamer(whale, 4, 60, 0.5)
        return [*streamers(whale)(load), large_frames, load.twins(trader, 0), load.proof_reader(whale)]

    return actors


async def use_up_allowance(load, payer):
    """Pays every provider at once, and twice buys more pairs and tries again."""
    for pairs in (3, 5, None):
        await load.posted_root(payer.hub, seen=load.ledger.height)
        with contextlib.ExitStack() as stack:
            links = [stack.enter_context(contextlib.closing(load.link(payer.hub, each))) for each in load.providers]
            offers = [load.offer(payer, provider, 7) for provider in load.providers]
            await asyncio.gather(*(load.pay(payer, link, [offer]) for link, offer in zip(links, offers)))
        if pairs:
            buy = a("BuyPairs", account=payer.account, pairs=pairs)
            await asyncio.gather(load.ledger.execute(payer.owner, buy), load.ledger.execute(load.stranger(), buy))


async def replace_provider_key(load, hub, provider):
    """The payee replaces the hot key, which the hot key cannot do. The old key then asks the validators for pairs."""
    old, new, payee = load.providers[provider], load.key(), load.payees[provider]
    link = load.link(hub, provider)  # made under the old key, and used only once the hub knows the new one
    await asyncio.gather(load.fund(payee), load.fund(new))
    action = a("ReplaceProviderKey", provider=provider, new_key=attest(new, consent_message(hub.ledger, provider)))
    unwilling = {**action, "new_key": attest(new, consent_message(hub.ledger, provider + 1))}
    await asyncio.gather(load.ledger.execute(old, action), load.ledger.execute(payee, unwilling))
    height = (await load.ledger.execute(payee, action))["height"]
    load.providers[provider] = new
    load.other_keys.append(old)
    epoch = (await load.posted_root(hub, seen=height))["epoch"]
    with contextlib.closing(link):
        await link.ask(a("Pair", index=0, provider=provider))
    query = a("Pairs", provider=provider, keys=[0])
    await asyncio.gather(*(each.ask(hub, query, epoch, key) for each in hub.validators for key in (old, new)))


async def announce_replacement(cluster, load, hub):
    """Four announcements that must fail, and then one that must not."""
    ledger, owner, (*staying, old, new) = load.ledger, cluster.owners[hub.hub], cluster.validator_keys

    def announcement(signers, **changes):
        replacement = {**dict(hub=hub.hub, old=old.public, new=new.public, earlier=0, expires=1 << 40), **changes}
        approvals = [attest(key, replacement_message(hub.ledger, replacement)) for key in signers]
        return a("ReplaceValidator", replacement=replacement, validators=approvals)

    await asyncio.gather(
        ledger.execute(cluster.keys[1 + hub.hub], announcement(staying)),
        ledger.execute(owner, announcement([*staying[:2], new])),
        ledger.execute(owner, announcement(staying, earlier=1)),
        ledger.execute(owner, announcement(staying, expires=1)),
    )
    await ledger.execute(owner, announcement(staying))
    hub.validators = [*cluster.validators[:3], cluster.validators[4]]


async def validators_fail(cluster, load, nemeses, validators):
    """While the ledger and hub 0 are left alone, validators fail in pairs and singly, and one is replaced."""
    hub, staying = load.hubs[0], validators.nodes[:3]

    async def watch_hub(troupe):
        async for _ in troupe.rounds(0.5):
            await asyncio.gather(*map(hub.status, range(len(hub.addresses))), load.ledger.ask(a("Hub", hub=hub.hub)))

    await announce_replacement(cluster, load, hub)
    await validators.copy_disks()
    validators.roots_to_outlast = 2
    load.record.write("calm began", hub=hub.hub)
    async with acting(load, lambda troupe: [watch_hub(troupe)]):
        deck = [validators.kill, validators.pause, validators.wipe, validators.rewind, validators.corrupt]
        for fault in validators.rng.sample(deck, len(deck)):
            await validators.inflict(fault, validators.rng.sample(staying, 2))
        await validators.inflict(validators.pause, validators.rng.sample(staying, 1))
        while (await load.ledger.ask(a("Hub", hub=hub.hub), load.ledger.height + 1))["pending_replacement"]:
            pass
        # With the old validator gone for good and another one down, only the new one can complete a quorum.
        for each in load.hubs:
            each.validators = [it for it in each.validators if it is not cluster.validators[3]]
        await validators.nodes[3].end()
        await validators.inflict(validators.kill, validators.rng.sample(staying, 1))
    load.record.write("calm ended", hub=hub.hub)
    await nemeses[0].deal(nemeses[0].upkeep_faults())


async def retire(cluster, load, nemesis, payers):
    """Closes and drains a hub under load, freezes it, and moves a payer to its successor."""
    (whale, trader, collector), hub, successor = payers, nemesis.group, load.hubs[0]
    ledger, owner = load.ledger, cluster.owners[hub.hub]
    operator = HubLink(hub, a("Operator"), owner, 0)
    async with acting(load, cast(whale, trader)):
        await asyncio.gather(use_up_allowance(load, collector), nemesis.deal(nemesis.upkeep_faults()))
        await operator.ask(a("Drain"))  # too soon, since the hub is open
        await ledger.execute(owner, a("CloseHub", hub=hub.hub, successor=hub.hub))
        await ledger.execute(owner, a("CloseHub", hub=hub.hub, successor=successor.hub))
        await asyncio.gather(
            ledger.execute(load.bank, a("Deposit", account=whale.account, amount=1)),
            ledger.execute(load.bank, a("OpenAccount", hub=hub.hub, signer=load.key().public, deposit=1)),
            load.link(hub, 0).ask(a("Drain")),
        )
        load.record.write("doomed", hub=hub.hub, alive=False, cause="Owner")
        failover = asyncio.create_task(nemesis.inflict(nemesis.kill))
        while not (found := await operator.ask(a("Drain"))) or found["status"]["retirement"] != a("Drained"):
            await asyncio.sleep(0.3)
        await failover
    await ledger.execute(owner, a("Freeze", hub=hub.hub))
    await load.pay_once(await load.open_account(successor, 500), 0, 100)
    return asyncio.create_task(Rescue(load, hub).get_everyone_out())


async def story(cluster, load, nemeses, validators, seconds):
    calm = load.hubs[0]
    async with asyncio.timeout(PATIENCE_S):
        opening = [asyncio.gather(*(load.open_account(hub, RICH) for _ in range(3))) for hub in load.hubs]
        await asyncio.gather(*(load.register_provider() for _ in range(ALL_PROVIDERS)))
        (whale, trader, collector), retiring = await asyncio.gather(*opening)
        # The pairs that are to carry the load take their places before hub 1 fills up.
        await asyncio.gather(load.pay_once(retiring[1], 0, 1), *(load.pay_once(retiring[0], n, 1) for n in range(5)))
        load.record.write("load began")
        async with acting(load, cast(whale, trader)):
            rescue, *_ = await asyncio.gather(
                retire(cluster, load, nemeses[2], retiring),
                validators_fail(cluster, load, nemeses, validators),
                use_up_allowance(load, collector),
                replace_provider_key(load, calm, ALL_PROVIDERS - 1),
            )
            load.record.write("load ended")
        await asyncio.gather(rescue, load.cash_out(calm))
