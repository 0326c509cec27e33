"""Whose word holds a rebooted group back, and for how long."""

import datetime
import re
import select
import shutil
import signal
import socket
import ssl
import struct
import threading
from contextlib import contextmanager, suppress

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from disks import records_of
from fleet import PORTS, VALIDATORS, require, until, within
from test_replaced_disks import HUB, adopt, awaits_operator, data
from test_restored_machines import LONG_EPOCH_MS, ONE, is_comparing, lose_memory, snapshot

LEDGER = ["ledger-0"]


def serves(fleet, nodes):
    until("a decision", lambda: awaits_operator(fleet, nodes) or any(map(fleet.is_ready, nodes)))
    return any(map(fleet.is_ready, nodes))


def restart(fleet, *nodes):
    fleet.kill(*nodes)
    fleet.start(*nodes)


def reboot(fleet, nodes):
    fleet.kill(*nodes)
    lose_memory(fleet, nodes)
    fleet.start(*nodes)


def tls_of_hub_1(fleet):
    text = (fleet.folder / "out/hub1-0/hub.key").read_text()
    secret = re.search(r"(?m)(?:secret\W+|^)([0-9a-f]{64})", text)[1]
    key, now = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(secret)), datetime.datetime.now(datetime.UTC)
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "hub")])
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, now, now + datetime.timedelta(1))
    pem = fleet.folder / "liar.pem"
    private = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    pem.write_bytes(private + certificate.sign(key, None).public_bytes(Encoding.PEM))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(pem)
    return context


def overstate(frames, has_lied):
    """Raises `next_block` in each status among these frames of a hub."""
    at = 0
    while at + 12 < len(frames):
        if frames[at + 4] == 3 and frames[at + 9 : at + 11] == b"\1\0":
            leader = at + 12
            waiting_for = leader + frames[leader] + 2
            next_block = waiting_for + 4 + struct.unpack_from("<I", frames, waiting_for)[0] + 28
            struct.pack_into("<Q", frames, next_block, 10**12)
            has_lied.set()
        at += 4 + struct.unpack_from("<I", frames, at)[0]
    return frames


def endpoint(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


@contextmanager
def lying_hub(fleet):
    """Hub 1's owner lists a proxy that overstates how far its hub has read."""
    fleet.launch(hubs=2)
    fleet.accept(10)
    server, client, has_lied = tls_of_hub_1(fleet), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), threading.Event()
    client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
    address, real = fleet.address(), endpoint(fleet.hubs[1][0][0]["clients"])

    def talk(plain):
        with (
            suppress(OSError),
            server.wrap_socket(plain, server_side=True) as caller,
            client.wrap_socket(socket.create_connection(real)) as hub,
        ):
            while True:
                for side in select.select([caller, hub], [], [])[0]:
                    side.setblocking(False)
                    with suppress(ssl.SSLWantReadError):
                        if not (read := bytearray(side.recv(65536))):
                            return
                        hub.sendall(read) if side is caller else caller.sendall(overstate(read, has_lied))

    def accept():
        with suppress(OSError):
            while True:
                threading.Thread(target=talk, args=listener.accept()[:1], daemon=True).start()

    with socket.create_server(endpoint(address)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        until("the fleet", lambda: all(map(fleet.is_ready, ["hub1-0", *VALIDATORS])))
        fleet.do(f"hub set-addresses {address} {fleet.as_owner(1)}")
        has_lied.clear()
        yield
        require(has_lied.is_set(), "the ledger asked the hub")


def test_validators_overrule_a_hub_that_calls_a_sound_ledger_old(fleet):
    with lying_hub(fleet):
        reboot(fleet, LEDGER)
        assert within(30, lambda: fleet.is_ready(*LEDGER))


@pytest.mark.xfail(reason="known bug: journal/bugs/ledger/one-hub-holds-the-ledger.md")
def test_a_hub_cannot_hold_back_a_ledger_that_reaches_no_validators(fleet, trigger):
    """Trigger: the validators are down."""
    with lying_hub(fleet):
        fleet.kill(*VALIDATORS * trigger)
        reboot(fleet, LEDGER)
        assert serves(fleet, LEDGER)


def restore_the_ledger(fleet, nodes):
    fleet.launch()
    restore = snapshot(fleet, nodes)
    fleet.accept(10)
    fleet.claim()
    fleet.reach(fleet.height() + 2)
    restore()


def test_validators_hold_back_a_restored_ledger_whose_hub_cannot(fleet):
    restore_the_ledger(fleet, LEDGER)
    fleet.kill(*ONE)
    fleet.start(*LEDGER)
    assert not serves(fleet, LEDGER)


def test_a_restart_does_not_end_a_contradiction_and_an_operator_does(fleet):
    restore_the_ledger(fleet, LEDGER)
    fleet.start(*LEDGER)
    require(not serves(fleet, LEDGER), "the hub objects")
    fleet.kill(*ONE, *VALIDATORS)
    restart(fleet, *LEDGER)
    assert not serves(fleet, LEDGER)
    adopt(fleet, *LEDGER)
    assert within(30, lambda: fleet.is_ready(*LEDGER) and not any(data(fleet, *LEDGER).glob("hub-read-*")))


def test_a_replica_that_hears_no_hub_does_not_overrule_peers_that_did(fleet):
    write_file = fleet.write_file

    def write_three_ledgers():
        fleet.ledger += [fleet.site(*PORTS["ledger"]) for _ in range(3 - len(fleet.ledger))]
        write_file()

    fleet.write_file = write_three_ledgers
    *early, late = nodes = [f"ledger-{index}" for index in range(3)]
    restore_the_ledger(fleet, nodes)
    fleet.start(*nodes)
    require(not serves(fleet, nodes), "the hub objects")
    fleet.kill(*ONE, *VALIDATORS, late)
    for note in data(fleet, late).glob("hub-read-*"):
        note.unlink()
    fleet.start(late)
    assert not serves(fleet, [late])
    assert not within(3, lambda: any(map(fleet.is_ready, [*early, late])))


def roots_signed(fleet, validator):
    return fleet.metrics(validator).get('validator_roots_signed_total{hub="0"}', 0)


def test_a_restored_hub_waits_for_validators_that_start_with_the_ledger(fleet):
    fleet.launch(epoch_ms=LONG_EPOCH_MS)
    restore = snapshot(fleet, ONE)
    fleet.accept(90)
    signed = {it: roots_signed(fleet, it) for it in VALIDATORS}
    fleet.kill(*LEDGER)
    config = fleet.folder / "out/hub0-0/node.toml"
    settings = config.read_text()
    config.write_text(re.sub(r"(?m)^epoch_ms = .*", "epoch_ms = 500", settings))
    restart(fleet, *ONE)
    until("a root that cannot land", lambda: sum(roots_signed(fleet, it) > signed[it] for it in VALIDATORS) >= 3)
    config.write_text(settings)
    restart(fleet, *VALIDATORS)
    restore()
    fleet.start(*ONE)
    until("the hub's wait", lambda: is_comparing(fleet, ONE))
    fleet.kill(*VALIDATORS, how=signal.SIGSTOP)
    fleet.start(*LEDGER)
    until("the ledger", lambda: fleet.is_ready(*LEDGER))
    has_served = within(4, lambda: fleet.is_ready(*ONE))
    fleet.kill(*VALIDATORS, how=signal.SIGCONT)
    assert not has_served
    assert not serves(fleet, ONE)


def test_validators_that_have_crashed_still_speak_for_a_rebooted_hub(fleet):
    fleet.launch(epoch_ms=LONG_EPOCH_MS)
    fleet.accept(10)
    restart(fleet, *VALIDATORS)
    until("their doubt", lambda: all(fleet.metrics(it).get('validator_faulty{hub="0"}') for it in VALIDATORS))
    fleet.kill(*LEDGER)
    reboot(fleet, ONE)
    assert within(30, lambda: fleet.is_ready(*ONE))


def test_a_follower_refuses_a_wrong_hot_key_while_the_ledger_is_away(fleet):
    fleet.launch(replicas=3)
    until("the hub", lambda: all(map(fleet.is_ready, HUB)))
    within(10, lambda: any(data(fleet, *ONE).glob("hot-key-*")))
    fleet.kill(*LEDGER, *ONE)
    shutil.copy(fleet.folder / "other.key", fleet.folder / "out/hub0-0/hub.key")
    fleet.start(*ONE)
    assert within(30, lambda: "`key_file` holds" in fleet.log(*ONE))


def test_a_validator_that_moves_away_and_back_counts_as_faulty(fleet):
    fleet.launch(epoch_ms=6000)
    fleet.accept(10)
    moved, faulty = VALIDATORS[0], 'validator_faulty{hub="0"}'
    until("the validator", lambda: fleet.is_ready(moved))
    fleet.kill(*VALIDATORS[2:], moved, how=signal.SIGTERM)
    folder = fleet.folder / fleet.folders[moved]
    left = shutil.copytree(folder, fleet.folder / "left")
    first_machine = {it: it.read_bytes() for it in records_of(data(fleet, moved), "/var/tmp")}
    for record in first_machine:
        record.write_bytes(b"")
    fleet.start(moved)
    until("a signature", lambda: roots_signed(fleet, moved))
    fleet.kill(*ONE, moved)
    shutil.rmtree(folder)
    left.rename(folder)
    for record, content in first_machine.items():
        record.write_bytes(content)
    fleet.start(moved)
    assert within(10, lambda: fleet.metrics(moved).get(faulty))
