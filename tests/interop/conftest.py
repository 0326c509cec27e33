"""One world serves all the tests. Each has an account and a tag of its own, so that its sums are exact."""

import uuid

import pytest

from market import Market
from models import ModelProvider
from world import World

DEPOSIT = 1_000_000


def pytest_configure(config):
    config.addinivalue_line("markers", "deposit(amount): what the test's account starts with")


def pytest_collection_modifyitems(items):
    # It accounts for all that the others paid.
    items.sort(key=lambda item: item.path.name == "test_payouts.py")


def running(world):
    print(f"The logs are in {world.folder}")
    try:
        world.start()
        yield world
    finally:
        world.stop()


@pytest.fixture(scope="session")
def world(tmp_path_factory):
    yield from running(World(tmp_path_factory.mktemp("world")))


@pytest.fixture(scope="module")
def market(tmp_path_factory):
    yield from running(Market(tmp_path_factory.mktemp("market")))


@pytest.fixture(scope="session")
def providers(world):
    return {"llama.cpp": ModelProvider.llama_cpp(world), "stand-in": ModelProvider.stand_in(world)}


@pytest.fixture(scope="session")
def accounts(world, request):
    tests = [test for test in request.session.items if "account" in test.fixturenames]
    marks = [test.get_closest_marker("deposit") for test in tests]
    return dict(zip(tests, world.open_accounts([mark.args[0] if mark else DEPOSIT for mark in marks]), strict=True))


@pytest.fixture
def account(accounts, request):
    return accounts[request.node]


@pytest.fixture
def tag():
    return uuid.uuid4().hex


@pytest.fixture(params=["gate", "express", "fastapi"])
def urls(world, tag, request):
    """The paid route, at each of the provider's two instances."""
    return [f"{server}/work?tag={tag}" for server in world.servers[request.param]]


@pytest.fixture(params=["x402-python", "x402-typescript", "openai-python", "openai-python-async", "openai-typescript"])
def agent(world, account, request):
    return world.agents[request.param].begin(account)


@pytest.fixture(params=["openai-python", "openai-python-async", "openai-typescript"])
def streamer(world, account, request):
    return world.agents[request.param].begin(account)
