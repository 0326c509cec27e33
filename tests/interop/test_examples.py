"""The programs in examples/, as they are. They have a provider and an account outside the other tests' books."""

import os
import subprocess
import sys

import pytest

from processes import PATIENCE_S, reserve_port
from world import EXAMPLES, GATE, PROGRAM


def command(example):
    return [sys.executable if example.endswith(".py") else "node", EXAMPLES / example]


@pytest.fixture(scope="module")
def providers(world):
    world.new_provider("examples.key")
    store = world.databases.new("examples")
    config = GATE.format(upstream=world.upstream, key="examples.key", store=store)
    (world.folder / "examples.toml").write_text(config.replace("/work", "/search"))
    gate = world.spawn("examples-gate", PROGRAM, "gate", "examples.toml").url
    options = ["--key=examples.key", f"--store={store}", "--listen=127.0.0.1:0"]
    ports = {"express": reserve_port(), "fastapi": reserve_port()}
    options += [f"--origin=http://127.0.0.1:{port}" for port in ports.values()]
    facilitator = world.spawn("examples-facilitator", PROGRAM, "facilitator", *options).url

    def serve(name, example):
        env = {**os.environ, "FACILITATOR": facilitator, "PORT": ports[name]}
        return world.spawn(f"examples-{name}", *command(example), env=env).url

    return {
        "gate": gate,
        "express": serve("express", "middleware/express.js"),
        "fastapi": serve("fastapi", "middleware/fastapi_app.py"),
    }


@pytest.mark.parametrize(
    "example, provider, expected, times",
    [
        ("stream.py", "gate", "é", 250),
        ("stream.js", "gate", "é", 250),
        ("search.py", "express", '200 {"asked"', 5),
        ("search.js", "fastapi", '200 {"asked"', 5),
    ],
)
def test_an_example_runs(world, providers, example, provider, expected, times):
    env = {**os.environ, "PROVIDER": providers[provider]}
    output = subprocess.check_output(command(f"agents/{example}"), cwd=world.folder, env=env, timeout=PATIENCE_S)
    assert output.decode().count(expected) == times


@pytest.mark.parametrize("example", ["stream.py", "stream.js"])
def test_an_example_says_why_it_stopped(world, providers, example):
    env = {**os.environ, "PROVIDER": providers["gate"], "PER_RUN": "50"}
    run = command(f"agents/{example}")
    done = subprocess.run(run, cwd=world.folder, env=env, timeout=PATIENCE_S, capture_output=True, text=True)
    assert done.returncode == 1 and done.stderr.strip().endswith("(budget_spent)"), done.stderr


@pytest.mark.parametrize("provider", ["express", "fastapi"])
def test_an_example_service_names_a_price_only_for_what_it_serves(world, providers, provider):
    """Express serves every spelling of a path, and FastAPI only one."""
    other_spellings = 402 if provider == "express" else 404
    for line, status in [("GET /search", 402), ("GET /search/", other_spellings), ("POST /search", 404)]:
        method, path = line.split()
        assert world.http.request(method, providers[provider] + path).status_code == status, line
