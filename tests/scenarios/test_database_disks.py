"""Two gateways sell while their database's disk is slow, and then loses power."""

import os
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from threading import Event

import httpx2

import servers
from disks import mount
from file_systems import SLOW_SYNCS, Ext4, preloading
from fleet import PRICE, until, within
from meterline import PayingTransport, Wallet
from test_failover import Service, make_call


def test_every_unit_is_work_or_credit_after_slow_syncs_and_power_cuts_at_the_database(fleet, shop, monkeypatch):
    """The database's own default is to lose commits, and only the gateways' sessions change that."""
    database = shop.database
    database.kill()
    database.configure("synchronous_commit = off\nwal_writer_delay = 10s\nrecovery_init_sync_method = syncfs")
    environment = servers.environment() | {"LD_PRELOAD": preloading(SLOW_SYNCS, database.folder)["LD_PRELOAD"]}
    monkeypatch.setattr(servers, "environment", lambda: environment)
    disk = Ext4(database.data, "256M")
    mount("-o", "loop", disk.image, disk.path)
    try:
        os.chmod(database.own(database.data), 0o700)
        disk.sync()
        database.start()
        sell_through_power_cuts(fleet, shop, disk)
    finally:
        database.kill()
        disk.unmount()


def sell_through_power_cuts(fleet, shop, disk):
    fleet.launch()
    fleet.do(f"deposit {10**8} --hub 0 --key payer.key")
    shop.serve(Service).worked = worked = []
    gates, calls, is_over = [shop.start(n) for n in range(2)], [], Event()

    def agent(number):
        wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**8)
        with httpx2.Client(transport=PayingTransport(wallet), timeout=90) as client:
            for turn in count():
                calls.append(make_call(client, gates[number], f"call-{number}-{turn}.", "0/0", "fixed"))
                if is_over.wait(0.05):
                    return

    def sales(number):
        return sum(it.is_whole and it.name.startswith(f"call-{number}-") for it in calls)

    def await_sales(more):
        enough = [sales(number) + more for number in range(2)]
        until("sales at both gateways", lambda: all(sales(number) >= enough[number] for number in range(2)))

    with ThreadPoolExecutor() as threads:
        agents = [threads.submit(agent, number) for number in range(2)]
        try:
            for delay_ms in "0", "300":
                (disk.path / "sync-delay-ms").write_text(delay_ms)
                await_sales(2)
                shop.database.pause()
                disk.shut_down()
                shop.database.kill()
                disk.unmount()
                disk.mount()
                (disk.path / "sync-delay-ms").write_text("0")
                shop.database.start()
                await_sales(5)
        finally:
            is_over.set()
        for it in agents:
            it.result()

    assert len(set(worked)) == len(worked), "a call was worked for twice"
    assert not any(map(shop.has_ended, range(2)))
    assert within(60, lambda: shop.books()[0] == int(fleet.spent())), (shop.books(), fleet.spent())
    assert within(60, lambda: shop.books()[1] == PRICE * sum(it.is_whole for it in calls)), (shop.books(), len(calls))
