"""An instance outlasts trouble in logging in to its database."""

import socket
import threading
from contextlib import suppress

from fleet import until
from servers import PASSWORD


def test_a_new_password_in_the_file_is_used_at_the_next_login(fleet, shop):
    fleet.launch()
    file = fleet.folder / "passwords"
    file.touch(0o600), file.write_text(f"*:*:*:shop:{PASSWORD}\n")
    gate = shop.start(0, url=f"{shop.database.url(None)}?passfile={file}")
    shop.database.sql("ALTER USER shop PASSWORD 'second'"), file.write_text("*:*:*:shop:second\n")
    shop.database.kill(), shop.database.start()
    until("a sale", lambda: shop.buy(gate, 1)[0] == 200)


def test_a_starting_instance_waits_for_a_server_that_breaks_off_its_handshakes(fleet, shop):
    fleet.launch()
    address, handshakes = fleet.address(), []
    host, port = address.split(":")

    def agree_to_tls_and_hang_up():
        with suppress(OSError):
            while True:
                with server.accept()[0] as link, suppress(OSError):
                    link.recv(8), link.sendall(b"S")
                    handshakes.append(link.recv(1))

    with socket.create_server((host, int(port))) as server:
        threading.Thread(target=agree_to_tls_and_hang_up, daemon=True).start()
        shop.spawn(0, url=f"postgres://shop@{address}/shop?sslmode=require")
        until("several tries", lambda: shop.has_ended(0) or len(handshakes) >= 4)
        assert not shop.has_ended(0), shop.log(0)
        server.shutdown(socket.SHUT_RDWR)
