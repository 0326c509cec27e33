"""Validators whose stores are in a bucket."""

import os

import pytest

from bucket import Bucket
from fleet import VALIDATORS, until, within


def start_validators(fleet, bucket):
    for node in VALIDATORS:
        fleet.kill(node)
        line = f"validator run {fleet.folders[node]}/node.toml --http {fleet.monitor(node)}"
        fleet.spawn(node, line, env={"PATH": os.environ["PATH"], **bucket.environment})


def launch(fleet, name):
    fleet.launch(hubs=3)
    for node in VALIDATORS:
        settings = fleet.folder / fleet.folders[node] / "node.toml"
        settings.write_text(f'store = "s3://{name}/{node}"\n{settings.read_text()}')
    bucket = Bucket(fleet.address())
    start_validators(fleet, bucket)
    until("the validators", lambda: all(map(fleet.is_ready, VALIDATORS)))
    return bucket


def epochs(fleet, which):
    sheets = map(fleet.metrics, VALIDATORS)
    return [sheet.get(f'validator_{which}_epoch{{hub="{hub}"}}', 0) for sheet in sheets for hub in range(3)]


@pytest.mark.parametrize("name", ["ordinary", "directory--use1-az4--x-s3"])
def test_validators_load_every_root_from_a_bucket_that_lists_in_no_order(fleet, trigger, name):
    """Trigger: the hubs die, and all validators are then restarted, so that only the bucket has the leaves."""
    bucket = launch(fleet, name)
    first = {it for it in list(bucket.objects) if "/anchor-" not in it}
    fleet.accept(10)
    fleet.reach(fleet.height() + 5)
    assert within(60, lambda: first.isdisjoint(list(bucket.objects))), "old checkpoints are never deleted"
    fleet.kill("hub0-0", "hub1-0", "hub2-0")
    fleet.reach(fleet.height() + 3)
    newest = epochs(fleet, "newest")
    until("the last roots", lambda: epochs(fleet, "held") == newest)
    if trigger:
        fleet.kill(*VALIDATORS)
        start_validators(fleet, bucket)
    assert within(30, lambda: epochs(fleet, "held") == newest), (epochs(fleet, "held"), newest)
    assert int(fleet.json("claim --key shop.key")["paid"]) == 10


def test_a_validator_is_unready_while_it_cannot_read_its_bucket(fleet, trigger):
    """Trigger: the right to read is taken away, and given back."""
    bucket = launch(fleet, "ordinary")
    if trigger:
        bucket.is_readable = False
        assert within(30, lambda: all("cannot read" in fleet.look(it, "/readyz")[1] for it in VALIDATORS))
        assert not within(8, lambda: any(map(fleet.is_ready, VALIDATORS)))
        bucket.is_readable = True
    fleet.accept(10)
    fleet.claim()
    assert fleet.balance("payee") == 10
    assert within(30, lambda: all(map(fleet.is_ready, VALIDATORS)))
