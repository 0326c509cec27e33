"""Providers that sell models, and the tests' own reckoning of what each call should cost.

A provider is a load balancer in round robin, two gateways, a recorder and a model server, in that order. No figure
here comes from a bill: the usage is read from the recorder, and the money from the hub and the gateways' credit.
"""

import json
import sys
from collections import Counter

from processes import reserve_port
from world import HERE, PROGRAM

#: In units for a million tokens. No two are alike, and none divides a million, so that every mistake shows.
PRICES = {"input": 3_100_007, "cached": 310_003, "written": 3_875_009, "output": 15_300_011}
FEE = 13
MAX_OUTPUT = 1200
INSTANCES = ["a", "b"]
GATEWAY = """
listen = "127.0.0.1:0"
origins = ["{origin}"]
upstream = "{upstream}"
server = "{server}"
network_file = ".meterline/network.toml"
key_file = "{name}.key"
store = "{store}"
route = [{{ path = "/health", per_request = 1 }}]

[[model]]
name = "tiny"
input = "$3.100007 / 1M"
cached = "$0.310003 / 1M"
written = {written}
output = {output}
fee = {fee}
context = 4096
max_output = {max_output}
{more}
"""


def ways(agent, styles):
    """The stock clients' ways of calling a model that this agent has. agents/clients.py explains their names."""
    packages = ["openai chat", "openai responses", "anthropic messages"]
    frameworks = ["langchain", "vercel"] if agent.endswith("typescript") else ["langchain"]
    packages += [f"{framework} {api}" for framework in frameworks for api in ("chat", "responses", "messages")]
    names = [f"{package} {style}" for package in packages for style in styles]
    return [name for name in names if not (name.startswith("langchain") and name.endswith("helper"))]


def price(usage):
    millionths = sum(PRICES[kind] * count for kind, count in usage.items())
    return FEE + (millionths + 999_999) // 1_000_000


def reported_usage(path, answer):
    """The four disjoint counts in a model server's answer. A later report replaces an earlier one, field by field."""
    events = [line.removeprefix("data: ") for line in answer.splitlines() if line.startswith("data: {")]
    report = {}
    for body in map(json.loads, events or [answer]):
        report |= body.get("response", body.get("message", body)).get("usage") or {}
    if path == "/v1/messages":
        return {
            "input": report["input_tokens"],
            "cached": report.get("cache_read_input_tokens", 0),
            "written": report.get("cache_creation_input_tokens", 0),
            "output": report["output_tokens"],
        }
    prompt, output = ("input", "output") if path == "/v1/responses" else ("prompt", "completion")
    details = Counter(report.get(f"{prompt}_tokens_details"))
    return {
        "input": report[f"{prompt}_tokens"] - details["cached_tokens"] - details["cache_write_tokens"],
        "cached": details["cached_tokens"],
        "written": details["cache_write_tokens"],
        "output": report.get(f"{output}_tokens", 0),
    }


class ModelProvider:
    def __init__(self, world, name, server, upstream, more=""):
        self.world = world
        self.recorder = world.spawn(f"{name}-recorder", "node", HERE / "servers/recorder.js", upstream).url
        port = reserve_port()
        self.url = f"http://127.0.0.1:{port}"
        world.new_provider(f"{name}.key")
        settings = {"name": name, "server": server, "upstream": self.recorder, "origin": self.url, "more": more}
        settings |= {"fee": FEE, "max_output": MAX_OUTPUT, **PRICES}
        self.gateways = []
        config = GATEWAY.format(store=world.databases.new(name), **settings)
        for instance in INSTANCES:
            (world.folder / f"{name}-{instance}.toml").write_text(config)
            self.gateways.append(world.spawn(f"{name}-{instance}", PROGRAM, "gate", f"{name}-{instance}.toml").url)
        world.spawn(f"{name}-balancer", "node", HERE / "servers/balancer.js", port, *self.gateways).prints("listening")

    @classmethod
    def llama_cpp(cls, world):
        server = world.spawn("llama-server", sys.executable, HERE / "servers/llama_cpp.py", "tiny.gguf")
        return cls(world, "llama", "llama.cpp", server.prints(r"ready at (\S+)\s")[1])

    @classmethod
    def stand_in(cls, world):
        """It reports usage only at a stream's end. With 8 tokens in each event, it makes at most 8,000 a second."""
        return cls(world, "stand-in", "generic", world.upstream, more="tokens_per_s = 10000")

    def call(self, way, prompt, **options):
        return {"way": way, "url": self.url, "model": "tiny", "prompt": prompt, **options}

    def reports(self, account):
        """The usage that the server has reported for each of this account's calls."""
        calls = self.world.http.get(f"{self.recorder}/recorded", params={"payer": account.id}).json()
        return [reported_usage(**call) for call in calls]

    def books(self, account):
        """What the account has been charged for model calls, and its credit. It must pay no other provider."""
        credit = self.world.credit(account, f"{self.url}/health")
        return self.world.charged(account) - credit, credit
