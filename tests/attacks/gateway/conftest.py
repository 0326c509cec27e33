"""One cluster serves all the attacks. Each attack has a gateway and accounts of its own, so its sums are exact."""

import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from parties import Gateway
from world import HERE, PROGRAM, World

DEPOSIT = 10_000_000


@pytest.fixture(scope="session")
def world(tmp_path_factory):
    world = World(tmp_path_factory.mktemp("world"))
    print(f"The logs are in {world.folder}")
    try:
        world.start_cluster()
        # The spare key alone has too little for so many accounts.
        spare = world.run("keys", "show", ".meterline/spare.key")["public"]
        world.run("transfer", 990_000_000, "--to", spare, "--key", ".meterline/payer.key")
        yield world
    finally:
        world.stop()


@pytest.fixture(scope="session")
def stand_in(world):
    """A model server that batches tokens, hides reasoning and crashes when its prompt says so."""
    world.upstream = world.spawn("upstream", "node", HERE / "servers/upstream.js").url
    return world.upstream


@pytest.fixture(scope="session")
def llama(world):
    server = world.spawn("llama-server", sys.executable, HERE / "servers/llama_cpp.py", "tiny.gguf")
    # llama.cpp now and then drops a connection that is reused, and the recorder reuses none.
    address = server.prints(r"ready at (\S+)\s")[1]
    return world.spawn("llama-recorder", "node", HERE / "servers/recorder.js", address).url


def needing(fixture, session):
    return [test for test in session.items if fixture in test.fixturenames]


@pytest.fixture(scope="session")
def accounts(world, request):
    """They are all opened at once, since each takes two blocks."""
    tests = needing("account", request.session)
    return dict(zip(tests, world.open_accounts([DEPOSIT] * len(tests)), strict=True))


@pytest.fixture(scope="session")
def provider_keys(world, request):
    def register(number):
        key = f"attacked-{number}.key"
        world.new_provider(key)
        return key

    tests = needing("start_gateway", request.session)
    with ThreadPoolExecutor(64) as threads:
        keys = list(threads.map(register, range(len(tests))))
    # A store takes a block to be named on the ledger, so they are all made at once.
    options = ["--origin=http://unused", "--listen=127.0.0.1:0"]
    makers = [
        world.spawn(f"{key}-store", PROGRAM, "facilitator", "--key", key, "--folder", Path(key).stem, *options)
        for key in keys
    ]
    for maker in makers:
        maker.prints("listening on")
        maker.stop()
    return dict(zip(tests, keys, strict=True))


@pytest.fixture
def account(accounts, request):
    return accounts[request.node]


@pytest.fixture
def start_gateway(world, provider_keys, request):
    """Starts the test's one gateway, for a provider that nobody has paid yet."""
    started = []

    def start(upstream, server="generic", settings="", model=""):
        started.append(Gateway(world, provider_keys[request.node], upstream, server, settings, model))
        return started[-1].start()

    yield start
    for gateway in started:
        # If it were told to stop, it would wait for the calls that an attack has left open.
        gateway.crash()


@pytest.fixture
def tag():
    return uuid.uuid4().hex
