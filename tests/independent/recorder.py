"""Runs a cluster under load and faults, and writes FOLDER/record.jsonl beside the nodes' folders and logs."""

import argparse
import asyncio
import gc
import random
import signal
import time
import traceback
from pathlib import Path
from types import SimpleNamespace

import exits
import storage
import upkeep
from cluster import Cluster
from connection import Record
from faults import LEASE_S, Nemesis, ValidatorNemesis
from load import Load
from relays import RelayNemesis
from stalls import watch_disk, watch_host, watch_self

HERE = Path(__file__).parent
STAGE_S = 120  # for preparing, and for winding up


async def faults(cluster, load, nemeses, validators, seconds):
    """Every group suffers every fault and comes back, while one validator or relay after another fails too."""
    cast = await asyncio.wait_for(load.prepare(), STAGE_S)
    relays = RelayNemesis(
        random.Random(load.rng.random()), load, cluster.owners, cluster.relays, cluster.nodes["relays"]
    )
    await relays.whole()
    enough, deck = asyncio.Event(), validators.minority_faults()
    validators.rng.shuffle(deck)
    cluster.record.write("load began")
    async with asyncio.TaskGroup() as tasks:
        acting = [tasks.create_task(actor) for actor in cast]
        acting.append(tasks.create_task(validators.harry(enough, first=deck)))
        acting.append(tasks.create_task(relays.harry(enough, first=relays.minority_faults())))
        await asyncio.gather(*(nemesis.run(seconds) for nemesis in nemeses))
        cluster.record.write("load ended")
        load.stopping = True
        enough.set()
        async with asyncio.timeout(STAGE_S):
            await asyncio.gather(*acting)
            await load.wind_up()


FAULTS = SimpleNamespace(
    HUBS=[{"replicas": 3}, {"replicas": 5}], VALIDATORS=4, RELAYS=2, TERMS={"lease_s": LEASE_S}, story=faults
)
STORIES = {"faults": FAULTS, "exits": exits, "upkeep": upkeep, "storage": storage}


async def play(cluster, rng, story, seconds):
    ledger, *hubs = cluster.groups
    load = Load(random.Random(rng.random()), cluster.bank, cluster.strangers, ledger, hubs)
    nemeses = [Nemesis(random.Random(rng.random()), group, cluster.nodes[group.name]) for group in cluster.groups]
    validators = ValidatorNemesis(random.Random(rng.random()), hubs, list(cluster.nodes["validators"]))
    await asyncio.gather(*(nemesis.whole() for nemesis in nemeses))
    async with asyncio.TaskGroup() as tasks:
        chores = [watch_disk(cluster.record, cluster.folder), watch_host(cluster.record)]
        chores += [load.watch_blocks(), *(link.run() for link in load.ledger_links)]
        servants = [tasks.create_task(chore) for chore in chores]
        await story(cluster, load, nemeses, validators, seconds)
        # A hub pays a fee for each root, so the balances add up only once no hub runs.
        await asyncio.gather(*(node.end() for hub in hubs for node in cluster.nodes[hub.name]))
        async with asyncio.timeout(STAGE_S):
            await load.ledger.reach(ledger.progress + 2)
            await load.read_books(cluster.funded)
        for servant in servants:
            servant.cancel()


async def main(options):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    rng, record = random.Random(options.seed), Record(options.folder / "record.jsonl")
    story = STORIES[options.story]
    cluster = Cluster(record, options.program, options.folder, rng, story)
    about = dict(story=options.story, seed=options.seed, unix_s=time.time())
    record.write("started", **about, genesis=cluster.genesis, admitted=cluster.groups[0].admitted_addresses)
    try:
        await cluster.start()
        watch_self(record)
        await play(cluster, rng, story.story, options.seconds)
    finally:
        await cluster.end()


def first_cause(error):
    """One line on the first of a group's errors, and on the steps of the story that it came through."""
    while isinstance(error, ExceptionGroup):
        error = error.exceptions[0]
    waiting = error.__cause__ or error  # a timeout's cause is the wait that it cancelled
    frames = [it for it in traceback.extract_tb(waiting.__traceback__) if Path(it.filename).parent == HERE]
    return f"{error!r} in " + ", ".join(f"{it.name} ({Path(it.filename).name}:{it.lineno})" for it in frames)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("story", choices=STORIES)
    parser.add_argument("program", type=Path, help="the meterline program")
    parser.add_argument("folder", type=Path, help="an empty folder")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32), help="picks the keys, load and faults")
    parser.add_argument("--seconds", type=float, default=0, help="deal the faults again and again for this long")
    options = parser.parse_args()
    print(f"recording {options.story} with --seed {options.seed} in {options.folder}", flush=True)
    gc.set_threshold(100_000)  # a search of all the kept receipts for garbage keeps every client waiting
    try:
        asyncio.run(main(options))
    except Exception as error:
        print(f"FAILED to finish {options.story} with --seed {options.seed}:", first_cause(error), flush=True)
        raise
