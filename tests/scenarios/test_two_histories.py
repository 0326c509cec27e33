"""No replica gives up an entry that it knows to be committed, also where its restart barrier cannot tell."""

import signal
import struct
import zlib

from disks import records_of
from fleet import until, within
from test_newest_disks import keep_machine
from test_replaced_disks import HUB, adopt, awaits_operator, data
from test_restored_machines import LONG_EPOCH_MS, snapshot


def restart(fleet, nodes):
    fleet.kill(*nodes)
    fleet.start(*nodes)
    until("the hub", lambda: all(map(fleet.is_ready, nodes)))


def leave_on(fleet, node):
    """Like `keep_machine`, for one that also keeps its memory."""
    memory = {it: it.read_bytes() for it in records_of(data(fleet, node), "/dev/shm")}
    put_disk_back = keep_machine(fleet, node)

    def put_back():
        put_disk_back()
        for record, content in memory.items():
            record.write_bytes(content)

    return put_back


def test_a_restored_replica_that_kept_running_and_machines_that_were_left_on_spare_each_other(fleet):
    fleet.launch(replicas=3, epoch_ms=LONG_EPOCH_MS)
    restore = snapshot(fleet, HUB)
    fleet.accept(90)
    fleet.kill(*HUB)
    left_on = {node: leave_on(fleet, node) for node in HUB}
    restore(unnoticed=True)
    for _ in range(4):  # Each election makes the old log seem later.
        restart(fleet, HUB)

    def leads(node):
        return f"leader=Some({node[-1]})" in fleet.log(node).rpartition("replica status")[2]

    (running,) = until("a leader", lambda: list(filter(leads, HUB)))
    returned = [node for node in HUB if node != running]
    fleet.kill(running, how=signal.SIGSTOP)
    for node in returned:
        left_on[node]()
    fleet.start(*returned)
    adopt(fleet, returned[0])  # The restored hub has left its anchor.
    until("the returned machines", lambda: all(map(fleet.is_ready, returned)))
    fleet.kill(running, how=signal.SIGCONT)
    assert within(30, lambda: awaits_operator(fleet, [running]))
    assert "hold different histories" in fleet.log(running)
    assert not within(2, lambda: any(fleet.processes[node].poll() is not None for node in HUB))
    assert within(30, lambda: all(map(fleet.is_ready, returned)))
    fleet.accept(10)
    assert int(fleet.spent()) == 100

    fleet.kill(running)
    data(fleet, running).rename(fleet.folder / "set-aside")
    fleet.start(running)
    assert within(60, lambda: all(map(fleet.is_ready, HUB)))


def drop_lineage(manifest):
    """Leaves a checkpoint as releases up to 0.2.0 wrote it. The founding's run has 18 bytes, and each other 30."""
    body = manifest.read_bytes()[8:]
    sizes = ((runs, 4 + 18 + 30 * (runs - 1)) for runs in range(2, 100))
    body = body[: -next(size for runs, size in sizes if body[-size:].startswith(struct.pack("<I", runs) + bytes(18)))]
    checksum = zlib.crc32(struct.pack("<QQ", 14, len(body)) + body)
    manifest.write_bytes(struct.pack("<II", len(body), checksum) + body)


def test_a_disk_from_before_all_that_its_leader_remembers_is_kept_when_it_is_replaced(fleet):
    fleet.launch(replicas=3, epoch_ms=LONG_EPOCH_MS)
    first, *others = HUB
    restore = snapshot(fleet, HUB)
    fleet.accept(90)
    note = (data(fleet, first) / "milestone").read_bytes
    before = note()
    fleet.accept(10)
    until("a later milestone", lambda: note() != before)
    fleet.kill(*HUB)
    logs = {it.name: it.read_bytes().rstrip(b"\0") for it in data(fleet, first).glob("log-*")}
    index = struct.unpack_from("<Q", note(), 17)[0]
    put_back = keep_machine(fleet, first)
    restore(unnoticed=True)
    for node in others:
        with open(fleet.folder / "out" / node / "node.toml", "a") as file:
            file.write("\n[replica.tuning]\ncheckpoint_floor_bytes = 4096\n")

    def is_far_ahead(node):
        manifest = data(fleet, node) / "checkpoint"
        return manifest.exists() and struct.unpack_from("<Q", manifest.read_bytes(), 18)[0] > index + 8

    while not all(map(is_far_ahead, others)):
        restart(fleet, HUB)
    fleet.kill(*HUB)
    for node in others:
        drop_lineage(data(fleet, node) / "checkpoint")
    put_back()
    fleet.start(*others)
    until("the restored hub", lambda: all(map(fleet.is_ready, others)))
    fleet.start(first)
    until("its catching up", lambda: fleet.is_ready(first))
    kept = {it.name.split("-", 3)[3]: it.read_bytes() for it in data(fleet, first).glob("kept-at-*-log-*")}
    assert all(kept.get(name, b"").startswith(content) for name, content in logs.items() if len(content) > 100)
    assert "are kept as kept-at-" in fleet.log(first)
